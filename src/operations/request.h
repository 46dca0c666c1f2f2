#pragma once

// What a member asks the ledger to do.

#include <string_view>
#include <tuple>

#include "common/bytes.h"
#include "common/types.h"

namespace lemark {

constexpr size_t max_reference_bytes = 64;
constexpr size_t max_account_name_bytes = 64;
constexpr uint64_t max_amount_minor = 999'999'999'999'999'999;

// Each is defined by the source file of its name.
enum class Operation : uint8_t {
  transfer = 1,
  open_account = 2,
  close_statement = 3,
  cancel_payment = 4,
  amend_payment = 5,
  resume_payments = 6,
};

// An account is (name, currency). Its name is "<member>" (the settlement account) or "<member>/<label>".
inline std::string_view get_account_owner(std::string_view account_name) {
  return account_name.substr(0, account_name.find('/'));
}

// A request for any Operation. The strings and the payload are views into a buffer that the holder keeps
// alive.
struct Transfer {
  Operation operation = Operation::transfer;
  std::string_view reference;
  Timestamp created_at = 0;
  std::string_view debtor_account;
  std::string_view creditor_account;
  uint64_t amount_minor = 0;
  std::string_view currency;
  ByteView payload;

  static auto tie_fields(auto& self) {
    return std::tie(self.operation, self.reference, self.created_at, self.debtor_account,
                    self.creditor_account, self.amount_minor, self.currency, self.payload);
  }
};

// Throws Error(invalid_argument) unless `text` is 1 to max_bytes printable ASCII characters.
void validate_text_field(std::string_view field_name, std::string_view text, size_t max_bytes);
// Throws Error(invalid_argument) if `request` has a creditor or an amount.
void validate_account_request(const Transfer& request);
// Throws Error(invalid_argument) unless the payload has `expected_bytes`.
void validate_payload_size(const Transfer& request, size_t expected_bytes);

}  // namespace lemark
