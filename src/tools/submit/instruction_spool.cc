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

auto tie_derived_fields(auto& instruction) {
  auto& keys = instruction.keys;
  return std::tie(instruction.message_index, instruction.has_early_expiry, instruction.transfer.condition,
                  keys, keys.has_instruction_id, keys.has_end_to_end_id, keys.has_placeholder_message_id,
                  keys.lacks_settlement_date);
}

}  // namespace

InstructionSpool::InstructionSpool(const std::filesystem::path& directory)
    : file_(open_unlinked_file(directory)), key_file_(open_unlinked_file(directory)) {}

void InstructionSpool::append_instruction(const PaymentInstruction& instruction) {
  record_.clear();
  ByteWriter(record_).write_fields(instruction.transfer.get_view(), instruction.identifiers);
  // The digest is part of a journal's name, so its input must not change.
  digest_ = XXH3_64bits_withSeed(record_.data(), record_.size(), digest_);
  const TransactionKeys& keys = instruction.keys;
  if (instruction.is_iso20022()) {
    if (std::exchange(message_index_, instruction.message_index) != instruction.message_index &&
        instruction_count_ > 0)
      key_file_.write_record(encode_fields(false));
    key_file_.write_record(
        encode_fields(true, instruction.transfer.reference, keys, keys.has_instruction_id));
  }
  std::apply([this](const auto&... fields) { ByteWriter(record_).write_fields(fields...); },
             tie_derived_fields(instruction));
  file_.write_record(record_);
  ++instruction_count_;
}

void InstructionSpool::rewind_spool() {
  file_.seek_to(0);
  key_file_.seek_to(0);
  message_.reset();
}

void InstructionSpool::read_next_message() {
  const auto message = std::make_shared<MessageSummary>();
  while (const auto record = key_file_.read_record()) {
    ByteReader reader(*record);
    if (!reader.read_value<bool>()) break;
    const auto reference = reader.read_value<std::string_view>();
    TransactionKeys keys;
    reader.read_fields(keys, keys.has_instruction_id);
    message->add_transaction(reference, keys);
  }
  message->finish_message();
  message_ = message;
}

PaymentInstruction InstructionSpool::read_instruction() {
  const auto record = file_.read_record();
  if (!record) throw_error(ErrorCode::io_failure, "the spool file is truncated");
  ByteReader reader(*record);
  PaymentInstruction instruction{TransferRequest::from_view(reader.read_value<Transfer>()),
                                 reader.read_value<MessageIdentifiers>()};
  std::apply([&reader](auto&... fields) { reader.read_fields(fields...); }, tie_derived_fields(instruction));
  if (!instruction.is_iso20022()) return instruction;
  if (std::exchange(message_index_, instruction.message_index) != instruction.message_index || !message_)
    read_next_message();
  instruction.set_message(message_);
  return instruction;
}

}  // namespace lemark
