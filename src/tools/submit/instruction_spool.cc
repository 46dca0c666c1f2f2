#include "tools/submit/instruction_spool.h"

#include <unistd.h>
#include <xxhash.h>

#include "common/codec.h"

namespace lemark {
namespace {

BufferedFile open_unlinked_file(const std::filesystem::path& directory) {
  const auto path = directory / fmt::format("spool-{}", getpid());
  BufferedFile file(path, "w+e");
  std::filesystem::remove(path);
  return file;
}

}  // namespace

InstructionSpool::InstructionSpool(const std::filesystem::path& directory)
    : file_(open_unlinked_file(directory)) {}

void InstructionSpool::append_instruction(const PaymentInstruction& instruction) {
  record_.clear();
  ByteWriter(record_).write_fields(instruction.transfer.get_view(), instruction.identifiers);
  // The digest is part of a journal's name, so its input must not change.
  digest_ = XXH3_64bits_withSeed(record_.data(), record_.size(), digest_);
  ByteWriter(record_).write_fields(instruction.message_index, instruction.has_early_expiry);
  file_.write_record(record_);
  ++instruction_count_;
}

PaymentInstruction InstructionSpool::read_instruction() {
  const auto record = file_.read_record();
  if (!record) throw_error(ErrorCode::io_failure, "the spool file is truncated");
  ByteReader reader(*record);
  return {TransferRequest::from_view(reader.read_value<Transfer>()), reader.read_value<MessageIdentifiers>(),
          reader.read_value<uint64_t>(), reader.read_value<bool>()};
}

}  // namespace lemark
