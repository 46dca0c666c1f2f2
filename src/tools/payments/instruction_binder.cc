#include "tools/payments/instruction_binder.h"

namespace lemark {

InstructionBinder::InstructionBinder(Client& client, SentMessages& sent_messages)
    : sent_messages_(sent_messages),
      connection_(sent_messages.acquire_connection()),
      search_(client, sent_messages, *connection_),
      matcher_(sent_messages, *connection_) {}

void InstructionBinder::add_instructions(std::span<const PaymentInstruction> instructions) {
  search_.import_originals(instructions);
  connection_->run_transaction("BEGIN", [&] {
    for (const PaymentInstruction& instruction : instructions) {
      const ResendFlag flag = instruction.identifiers.resend_flag;
      const bool may_be_new = flag == ResendFlag::none || (flag == ResendFlag::possible_duplicate &&
                                                           search_.is_complete(instruction.transfer));
      matcher_.stage_transaction(instruction, compute_payment_identity(instruction.transfer), may_be_new);
    }
  });
}

void InstructionBinder::assign_binding(size_t index, PaymentInstruction& instruction) {
  const std::string& reference = instruction.transfer.reference;
  instruction.binding =
      instruction.identifiers.message_name.empty()
          ? sent_messages_.find_binding(*connection_, reference).value_or(Binding{reference})
          : matcher_.read_binding(index);
}

}  // namespace lemark
