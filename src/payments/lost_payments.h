#pragma once

#include "client/client.h"
#include "payments/instruction.h"

namespace lemark {

// The configuration number of the last recovery with a lost range, and the last index of any such range.
struct HistoryLoss {
  uint64_t configuration_number = 0;
  LogIndex last_index = 0;

  // The reference of the entry with which a member completes `reconcile` for this loss.
  std::string format_reconciliation_reference() const;
};

std::optional<HistoryLoss> find_history_loss(const Client& client);

// A search skips the lost ranges, so finding no original does not show that a transaction is new. It counts
// as new only if its member has reconciled those ranges with its own records, and it is dated after them.
// Methods block, and throw the errors of the client.
class LostPayments {
 public:
  // `client` must outlive it.
  explicit LostPayments(Client& client) : client_(client), loss_(find_history_loss(client)) {}

  // For a transaction whose search has found no original. Returns nothing if it counts as new.
  std::optional<InstructionAnswer> find_refusal(const PaymentInstruction& instruction);

 private:
  // Returns the latest created_at that the member's lost payments can have, or UINT64_MAX until it has
  // reconciled them.
  Timestamp fetch_max_created_at() const;

  Client& client_;
  const std::optional<HistoryLoss> loss_;
  std::optional<Timestamp> max_created_at_;
};

// For a transaction whose decision needs an entry that `error` reports as lost.
InstructionAnswer create_lost_entry_answer(const Error& error);
// The same for a row of a CSV file.
InstructionAnswer create_lost_row_answer(const Error& error);

}  // namespace lemark
