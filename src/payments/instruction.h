#pragma once

#include <absl/time/time.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/types.h"
#include "common/clock.h"
#include "payments/message_summary.h"

namespace lemark {

class ExecutedTransfers;
class MemberDirectory;

enum class PaymentFormat : uint8_t { csv, iso20022 };

// What a header says about earlier transmissions: nothing, PssblDplct, or CpyDplct with the code DUPL.
enum class ResendFlag : uint8_t { none, possible_duplicate, duplicate };

// The identifiers that a pacs.002 answer repeats. All are empty for a CSV row.
struct MessageIdentifiers {
  std::string message_id;
  std::string message_name;  // For example "pacs.008.001.08".
  std::string instruction_id;
  std::string end_to_end_id;
  std::string transaction_id;
  std::string uetr;
  ResendFlag resend_flag = ResendFlag::none;

  static auto tie_fields(auto& self) {
    return std::tie(self.message_id, self.message_name, self.instruction_id, self.end_to_end_id,
                    self.transaction_id, self.uetr, self.resend_flag);
  }
};

// One transfer of a payment file.
struct PaymentInstruction {
  TransferRequest transfer;
  MessageIdentifiers identifiers;
  uint64_t message_index = 0;  // Of its ISO 20022 message in the file.
  // XpryDtTm precedes the end of the duplicate window, but not that of a former one, so it can only be a
  // replay.
  bool has_early_expiry = false;
  // Only an ISO 20022 transaction has these two, which must be set before it is submitted.
  TransactionKeys keys;
  std::shared_ptr<const MessageSummary> message;

  bool is_iso20022() const { return !identifiers.message_name.empty(); }
  bool is_flagged() const { return identifiers.resend_flag != ResendFlag::none; }
  PaymentTransaction get_transaction() const { return {transfer.reference, keys, is_flagged()}; }
  // Requires `keys`. Also sets the condition of `transfer`.
  void set_message(std::shared_ptr<const MessageSummary> summary) {
    transfer.condition.is_checked = true;
    transfer.condition.identity = summary->create_identity(get_transaction());
    message = std::move(summary);
  }
  const PaymentIdentity& get_identity() const { return transfer.condition.identity.value(); }
};

struct InstructionAnswer {
  std::optional<Receipt> receipt;
  bool is_replay = false;  // The receipt is that of an earlier submission, and this one has moved no money.
  // Why an instruction without a receipt has not executed.
  bool is_expired = false;
  std::string_view reason_code;
  std::string reason;
  // Set exactly if `receipt` is an opening event, in each answer of InstructionSubmitter.
  std::optional<PaymentState> payment_state;

  static InstructionAnswer from_transfer_answer(const TransferAnswer& answer, bool is_replay) {
    return {.receipt = answer.receipt, .is_replay = is_replay, .payment_state = answer.payment_state};
  }
};

// The normalized references of refused transactions that their sender confirms to be separate payments.
using ConfirmedReferences = std::set<std::string, std::less<>>;

// The instruction is valid only during the call.
using InstructionHandler = std::function<void(const PaymentInstruction&)>;

enum class DateOrder : uint8_t { unspecified, day_first, month_first };

struct PaymentFileOptions {
  std::string member;           // The submitter, which must own every debtor account.
  TransferCondition condition;  // Of each transfer, from parse_queue_options. ISO 20022 elements refine it.
  std::optional<char> decimal_mark;
  DateOrder date_order = DateOrder::unspecified;
  absl::TimeZone time_zone = absl::UTCTimeZone();  // Of times that state no UTC offset.
  std::map<std::string, std::string> bic_aliases;  // From a BIC to a member name.
  // If set, it must be of the file's configuration, and of bic_aliases.
  std::shared_ptr<const MemberDirectory> members;
  uint32_t instant_timeout_seconds = 7;     // From the acceptance of an instant payment to its deadline.
  bool allow_control_sum_mismatch = false;  // Makes it a warning instead of an error.
  std::vector<std::string> ignored_columns;
  std::set<std::string, std::less<>> ignored_elements;  // Names of XML elements and attributes.
  std::string control_sum;  // If set, the sum of all amounts, as a plain decimal number.
  std::optional<size_t> transfer_count;
  Timestamp max_created_at = UINT64_MAX;
  // The shortest duplicate window that the ledger has had, if that is shorter than the current one.
  uint64_t min_duplicate_window_seconds = UINT64_MAX;
  // If set, an instruction that has executed keeps its parties, and passes the checks of times and payloads.
  std::shared_ptr<ExecutedTransfers> executed_transfers;
  // A payment that is due after this time is refused.
  std::function<Timestamp()> get_current_time = get_current_timestamp;
};

}  // namespace lemark
