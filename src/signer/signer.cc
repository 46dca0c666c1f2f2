#include "signer/signer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"
#include "crypto/key_file.h"
#include "io/checksum.h"

namespace lemark {
namespace {

constexpr std::string_view key_file_name = "key.pem";
constexpr std::string_view state_file_name = "state";
constexpr uint8_t format_version = 1;
constexpr size_t slot_count = 2;
constexpr size_t slot_bytes = 8192;
// A slot holds its record twice. With one copy, damage to the newer slot would be indistinguishable
// from a torn write, and the signer would resume from the older slot's promises. Each copy has its
// own 4 KiB block, because a disk loses whole blocks.
constexpr size_t copy_bytes = slot_bytes / 2;

struct StateRecord {
  uint8_t version = format_version;
  uint64_t sequence = 0;
  PublicKey public_key{};
  Bytes file_identity;
  std::optional<SignerState> state;

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.sequence, self.public_key, self.file_identity, self.state);
  }
};

Bytes encode_slot(const StateRecord& record) {
  const Bytes body = encode_fields(record);
  const Bytes copy = encode_fields(compute_checksum(body), body);
  Bytes slot(slot_bytes);
  std::ranges::copy(copy, slot.data());
  std::ranges::copy(copy, slot.data() + copy_bytes);
  return slot;
}

std::optional<StateRecord> decode_copy(ByteView copy) {
  try {
    ByteReader reader(copy);
    const auto checksum = reader.read_value<uint64_t>();
    const auto body = reader.read_value<ByteView>();
    if (checksum != compute_checksum(body)) return std::nullopt;
    return decode_value<StateRecord>(body);
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<StateRecord> read_newest_record(const File& file) {
  std::optional<StateRecord> newest;
  for (size_t offset = 0; offset < slot_count * slot_bytes; offset += copy_bytes) {
    Bytes copy(copy_bytes);
    file.read_at(offset, copy);
    const auto record = decode_copy(copy);
    if (record && (!newest || record->sequence > newest->sequence)) newest = record;
  }
  return newest;
}

std::optional<SignerState> load_state(FileSystem& file_system, const std::filesystem::path& path,
                                      const PublicKey& public_key) {
  const auto report_loss = [&](std::string_view reason) {
    spdlog::warn("signer state is lost: {} {}", path.string(), reason);
    return std::nullopt;
  };
  if (!file_system.has_path(path)) return report_loss("does not exist");
  const auto file = file_system.open_file(path, OpenMode::read_only);
  if (file->get_size() != slot_count * slot_bytes) return report_loss("has the wrong size");
  const auto record = read_newest_record(*file);
  if (!record) return report_loss("has no slot with a valid checksum");
  if (record->version != format_version) {
    throw_error(ErrorCode::corrupt_data, "{} has format version {}, expected {}", path.string(),
                record->version, format_version);
  }
  if (record->public_key != public_key) return report_loss("belongs to another key");
  if (record->file_identity != file->get_identity()) return report_loss("was restored from a copy");
  if (!record->state) return report_loss("records a loss that has not been recovered");
  return record->state;
}

// The open state file.
class StateFile {
 public:
  // Atomically replaces the state file by a new file, so that earlier copies no longer match.
  StateFile(FileSystem& file_system, const std::filesystem::path& path, const PublicKey& public_key,
            const std::optional<SignerState>& state) {
    const std::filesystem::path temporary_path = path.string() + ".tmp";
    if (file_system.has_path(temporary_path)) file_system.remove_file(temporary_path);
    file_ = file_system.open_file(temporary_path, OpenMode::create_or_truncate);
    record_ = {.public_key = public_key, .file_identity = file_->get_identity(), .state = state};
    // With both slots written, a later sync has no file metadata to flush.
    for (size_t slot = 0; slot < slot_count; ++slot) file_->write_at(slot * slot_bytes, encode_slot(record_));
    file_->sync_data();
    publish_file(file_system, temporary_path, path);
  }

  void write_state(const std::optional<SignerState>& state) {
    // After a failure the other slot is the only durable one, so it must not be overwritten.
    if (has_failed_) throw_error(ErrorCode::io_failure, "an earlier write of the signer state failed");
    has_failed_ = true;
    ++record_.sequence;
    record_.state = state;
    file_->write_at(record_.sequence % slot_count * slot_bytes, encode_slot(record_));
    file_->sync_data();
    has_failed_ = false;
  }

 private:
  std::shared_ptr<File> file_;
  StateRecord record_;
  bool has_failed_ = false;
};

}  // namespace

struct Signer::State {
  std::shared_ptr<File> locked_key_file;
  SigningKey key;
  std::optional<SignerState> initial_state;
  StateFile state_file;
};

void Signer::initialize_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                  const SigningKey& key) {
  for (const std::string_view name : {key_file_name, state_file_name}) {
    if (file_system.has_path(directory / name)) {
      throw_error(ErrorCode::invalid_argument, "signer directory is already initialized: {} exists",
                  (directory / name).string());
    }
  }
  file_system.create_directories(directory);
  replace_file(file_system, directory / key_file_name, to_byte_view(format_signing_key(key)));
  const StateFile state_file(file_system, directory / state_file_name, key.get_public_key(), SignerState{});
}

void Signer::erase_key(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::filesystem::path key_path = directory / key_file_name;
  if (!file_system.has_path(key_path)) return;
  const auto key_file = file_system.open_file(key_path, OpenMode::read_write);
  key_file->write_at(0, Bytes(key_file->get_size()));
  key_file->sync_data();
  file_system.remove_file(key_path);
  file_system.sync_directory(directory);
}

Signer::Signer(FileSystem& file_system, const std::filesystem::path& directory) {
  auto key_file = file_system.open_file(directory / key_file_name, OpenMode::read_only);
  key_file->acquire_lock();
  const SigningKey key = parse_signing_key(to_string_view(read_file(file_system, directory / key_file_name)));
  const auto state_path = directory / state_file_name;
  const auto state = load_state(file_system, state_path, key.get_public_key());
  state_ = std::make_unique<State>(State{std::move(key_file), key, state,
                                         StateFile(file_system, state_path, key.get_public_key(), state)});
}

Signer::~Signer() = default;

const SigningKey& Signer::get_key() const { return state_->key; }
const std::optional<SignerState>& Signer::get_initial_state() const { return state_->initial_state; }
void Signer::save_state(const SignerState& state) { state_->state_file.write_state(state); }
void Signer::discard_state() { state_->state_file.write_state(std::nullopt); }

}  // namespace lemark
