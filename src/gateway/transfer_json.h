#pragma once

#include <vector>

#include "client/types.h"

namespace lemark {

constexpr size_t max_request_transfer_count = 10'000;

struct GatewayTransfer {
  TransferRequest transfer;
  bool has_created_at = true;
  std::optional<Error> refusal;          // Of find_new_payment_refusal.
  std::optional<TransferAnswer> replay;  // Of find_replay, if any transfer of the request has a refusal.
};

struct JsonTransfers {
  std::vector<GatewayTransfer> transfers;
  bool is_array = false;
  bool has_payment_message = false;
};

// Parses one transfer object or an array of them. An amount is read from its decimal text, even if it is
// a JSON number. Throws Error(invalid_argument) for any malformed, unknown or repeated field.
JsonTransfers parse_json_transfers(std::string_view body, const Configuration& configuration,
                                   const std::string& member);

}  // namespace lemark
