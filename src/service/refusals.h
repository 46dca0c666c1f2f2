#pragma once

// The refusals that an origin gives both at admission and later.

#include "api/requests.h"
#include "ledger/ledger.h"

namespace lemark {

inline SubmitUpdate create_refusal(Error error) { return {.error = std::move(error), .is_final = true}; }

inline SubmitUpdate create_out_of_order_refusal(size_t transfer_count) {
  SubmitUpdate refusal{.is_final = true};
  for (uint32_t offset = 0; offset < transfer_count; ++offset)
    refusal.skipped_transfers.push_back({offset, SkipReason::out_of_order});
  return refusal;
}

inline Error create_full_disk_error() {
  return {ErrorCode::unavailable, "writes are refused because the replicas' disks are nearly full"};
}

inline std::optional<Error> find_member_error(const Configuration& configuration, const SignedBatch& batch) {
  if (is_batch_authorized(configuration, batch)) return std::nullopt;
  if (batch.rules_version > configuration.rules_version) {
    return Error(ErrorCode::permission_denied,
                 fmt::format("the batch needs rules_version {}, but governors have activated {}",
                             batch.rules_version, configuration.rules_version));
  }
  return Error(
      ErrorCode::permission_denied,
      fmt::format("the batch is not signed by the current key of an active member {}", batch.member));
}

}  // namespace lemark
