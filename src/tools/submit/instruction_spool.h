#pragma once

#include "tools/common/buffered_file.h"
#include "tools/payments/instruction.h"

namespace lemark {

// The checked instructions of a file, in an unlinked temporary file. What is sent is therefore
// exactly what was checked, and the input is parsed once.
class InstructionSpool {
 public:
  explicit InstructionSpool(const std::filesystem::path& directory);

  void append_instruction(const PaymentInstruction& instruction);
  // Ends the appending, and starts the reading.
  void rewind_spool() { file_.seek_to(0); }
  PaymentInstruction read_instruction();

  size_t get_instruction_count() const { return instruction_count_; }
  // Covers every instruction.
  uint64_t get_digest() const { return digest_; }

 private:
  BufferedFile file_;
  Bytes record_;
  size_t instruction_count_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace lemark
