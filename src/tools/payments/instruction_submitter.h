#pragma once

#include "client/client.h"
#include "tools/payments/instruction.h"

namespace lemark {

// Sends the instructions of one file in order. An ISO 20022 payment, or a row whose reference is a UUID,
// executes only if its reference is unused at any age, since a resend has a new created_at.
// Each instruction must have the binding from InstructionBinder.
class InstructionSubmitter {
 public:
  // `client` must outlive the callbacks. The submitter need not. `recovery_salt` is the binder's. After
  // another disaster recovery, an ISO 20022 payment without an entry fails with `unavailable`.
  InstructionSubmitter(Client& client, int64_t recovery_salt);

  // `callback` runs as a callback of Client does, and must not call this method.
  void submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                          Callback<InstructionAnswer> callback);

 private:
  class Pipeline;
  std::shared_ptr<Pipeline> pipeline_;
};

}  // namespace lemark
