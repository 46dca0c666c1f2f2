#pragma once

#include "payments/lost_payments.h"
#include "payments/payment_search.h"

namespace lemark {

// What has happened to an ISO 20022 transaction in this run.
struct TransactionProgress {
  std::shared_ptr<const PaymentInstruction> instruction;
  bool is_sent = false;
  bool is_reference_unused = false;                      // At the last attempt.
  bool has_expired = false;                              // With the created_at of its message.
  std::optional<Error> denial;                           // The member is suspended, so it can only read.
  std::optional<InstructionAnswer> duplicate_entry;      // The AM05 entry that has recorded it.
  std::optional<InstructionAnswer> held_answer;          // That of the hold which this run has committed.
  std::vector<std::shared_ptr<BatchAttempts>> attempts;  // Skipped, but a retry of each can have executed.

  // False until the ledger has had a chance to execute it as a new payment.
  bool requires_lookup() const {
    return is_sent || instruction->is_flagged() || instruction->has_early_expiry;
  }
  // An entry that one of `attempts` has created is no replay.
  InstructionAnswer create_answer(const Receipt& receipt, bool is_replay) const;
};

// Sends the transaction under its own reference, or else as a hold.
struct TransactionSend {
  TransferCondition condition;
  std::string hold_reference;
  InstructionAnswer held_answer;  // It is due once the hold has committed.
};

struct TransactionStep {
  std::variant<TransactionSend, InstructionAnswer, Error> action;
  // It is outdated if a colliding transaction of another message is sent first.
  bool depends_on_collisions = false;
};

// Decides the next step of many transactions from committed history. It blocks, and throws the errors of the
// client.
class ResendResolver {
 public:
  // `client` must outlive the resolver.
  ResendResolver(Client& client, ConfirmedReferences confirmed_references);

  // Returns one step per transaction. Throws Error(unavailable) if the client has adopted a disaster recovery
  // since the construction, after which an index can name another entry.
  std::vector<TransactionStep> decide_steps(const std::vector<const TransactionProgress*>& transactions);

 private:
  // Like decide_steps, but a lost entry that any transaction needs fails them all.
  std::vector<TransactionStep> decide_steps_together(
      const std::vector<const TransactionProgress*>& transactions);
  std::vector<std::optional<Receipt>> look_up_references(
      const std::vector<const TransactionProgress*>& transactions);

  Client& client_;
  const uint64_t recovery_salt_;
  PaymentEntryReader reader_;
  const ConfirmedReferences confirmed_references_;
  PaymentSearch search_;
  LostPayments lost_payments_;
};

// Returns the get_last_recovery_salt of the client's history.
uint64_t get_recovery_salt(const Client& client);

InstructionAnswer create_expired_answer();
// For a transfer whose reference `original` has used.
InstructionAnswer create_other_content_answer(const Receipt& original);

}  // namespace lemark
