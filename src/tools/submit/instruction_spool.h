#pragma once

#include "io/buffered_file.h"
#include "payments/instruction.h"

namespace lemark {

// The checked instructions of a file, in an unlinked temporary file. What is sent is therefore
// exactly what was checked, and the input is parsed once.
class InstructionSpool {
 public:
  explicit InstructionSpool(const std::filesystem::path& directory);

  // An ISO 20022 transaction must have its keys.
  void append_instruction(const PaymentInstruction& instruction);
  // Ends the appending, and starts the reading.
  void rewind_spool();
  // An ISO 20022 transaction has its identity.
  PaymentInstruction read_instruction();

  size_t get_instruction_count() const { return instruction_count_; }
  // Covers every instruction.
  uint64_t get_digest() const { return digest_; }

 private:
  void read_next_message();

  BufferedFile file_;
  // The reference and the keys of each ISO 20022 transaction, and a separator between two messages. It is
  // read one message ahead of file_.
  BufferedFile key_file_;
  uint64_t message_index_ = 0;  // Of the last instruction that was appended or read.
  std::shared_ptr<const MessageSummary> message_;
  Bytes record_;
  size_t instruction_count_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace lemark
