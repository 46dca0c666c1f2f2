#pragma once

#include "tools/payments/message_matcher.h"
#include "tools/payments/original_search.h"

namespace lemark {

// Decides under which ledger reference each instruction of one file is looked up and sent. The decision is
// on the ledger before anything is sent, so it holds for every later or concurrent run, on any host.
// Methods block, and throw the errors of the client and of SentMessages.
class InstructionBinder {
 public:
  // The arguments must outlive the binder. `records` is `sent_messages` or its fallback.
  InstructionBinder(Client& client, SentMessages& sent_messages, SentMessages& records,
                    LogIndex first_searched_index);

  // Call it for all instructions of an ISO 20022 file, in order, and then call bind_instructions.
  void add_instructions(std::span<const PaymentInstruction> instructions);
  void bind_instructions();
  // Sets the binding of the file's instruction at `index`, which can also be a CSV row.
  void assign_binding(size_t index, PaymentInstruction& instruction);
  // The get_recovery_salt of the ledger that has the markers of the bindings.
  int64_t get_recovery_salt() const { return recovery_guard_.get_salt(); }

 private:
  // Gives the matcher the payments that a flagged resend can have made before an unflagged transaction of the
  // file arrived. Returns false if there is none.
  bool import_earlier_resends();
  // The MessageMatcher::Verifier.
  std::vector<bool> check_attempts(const std::vector<MessageMatcher::Attempt>& attempts);
  // Returns false unless it has changed a ledger reference.
  bool replace_unused_references();
  // Returns false if the member is suspended, and each transaction has an entry under its own reference.
  bool publish_records();

  Client& client_;
  SentMessages& sent_messages_;
  SentMessages& records_;
  SentMessages::Connection connection_;
  RecoveryGuard recovery_guard_;
  MessageLog log_;
  OriginalSearch search_;
  MessageMatcher matcher_;
};

// Returns a binder for which `bind_file` has returned. It calls `bind_file` with another binder after the
// client has adopted a disaster recovery, which can revoke markers, and after the database file has failed.
std::unique_ptr<InstructionBinder> create_binder(Client& client, SentMessages& sent_messages,
                                                 LogIndex first_searched_index,
                                                 const std::function<void(InstructionBinder&)>& bind_file);

}  // namespace lemark
