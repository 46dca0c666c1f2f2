#pragma once

#include "client/client.h"
#include "payments/instruction.h"

namespace lemark {

// Runs a task on a thread that may block.
using TaskRunner = std::function<void(std::function<void()>)>;

// Sends the instructions of one file in order. A new payment takes one round trip. An ISO 20022 transaction
// that execution skips, or that is flagged, waits until all before it have an answer to their latest attempt.
// A round then takes many such transactions in file order, reads what they need in bulk, and answers each
// or sends it again. The instructions are one TransferChain.
class InstructionSubmitter {
 public:
  // `client` must outlive the callbacks and the tasks. The submitter need not. Once the client has adopted
  // another disaster recovery, each transaction that needs a round fails with `unavailable`.
  InstructionSubmitter(Client& client, TaskRunner run_task, ConfirmedReferences confirmed_references);

  // One thread calls this method. `callback` runs as a callback of Client does, or in a task.
  void submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                          Callback<InstructionAnswer> callback);

 private:
  class Queue;

  Client& client_;
  TransferChain chain_;
  std::shared_ptr<Queue> queue_;
};

// Adds the references of a comma-separated `list`. A TxId can contain a comma, so the whole list is one too.
void add_confirmed_references(std::string_view list, ConfirmedReferences& references);

}  // namespace lemark
