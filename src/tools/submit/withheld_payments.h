#pragma once

#include "client/client.h"
#include "tools/submit/instruction_spool.h"
#include "tools/submit/receipt_journal.h"

namespace lemark {

// True if the payment of `leaf` was cancelled, or was open and so can have been cancelled since.
bool may_be_cancelled(const Leaf& leaf);

// A disaster recovery can discard both the opening of a payment and its cancellation. The ledger then has
// nothing to pause, and a rerun of the file would pay. So an instruction whose revoked receipt
// may_be_cancelled is not sent until its reference is confirmed, or has an entry, which makes it a replay.
class WithheldPayments {
 public:
  // Reads `journal_path`, the other journals beside it, and their copies from before a recovery. Blocks.
  WithheldPayments(const std::filesystem::path& journal_path, InstructionSpool& spool, Client& client,
                   const ConfirmedReferences& confirmed_references);

  // Returns nothing if the instruction at `index` of the spool may be sent.
  std::optional<InstructionAnswer> find_answer(size_t index) const;

 private:
  struct Payment {
    std::string reference;
    bool is_cancelled = false;
  };

  void remove_used_references(Client& client);

  std::map<size_t, Payment> payments_;  // By the index of the instruction.
};

}  // namespace lemark
