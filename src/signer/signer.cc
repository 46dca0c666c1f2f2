#include "signer/signer.h"

#include "common/error.h"
#include "crypto/key_file.h"
#include "signer/stream_key.h"
#include "signer/volatile_record.h"

namespace lemark {
namespace {

constexpr std::string_view key_file_name = "key.pem";

}  // namespace

struct Signer::State {
  std::shared_ptr<File> locked_key_file;
  SigningKey key;
  VolatileRecord volatile_record;
  StateFile state_file;
  bool is_confirmed = false;
};

void Signer::initialize_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                  const SigningKey& key) {
  for (const auto& path : {directory / key_file_name, StateFile::get_path(directory)}) {
    if (file_system.has_path(path)) {
      throw_error(ErrorCode::invalid_argument, "signer directory is already initialized: {} exists",
                  path.string());
    }
  }
  file_system.create_directories(directory);
  replace_file(file_system, directory / key_file_name, to_byte_view(format_signing_key(key)));
  const StateFile state_file(file_system, directory, key.get_public_key(), SignerState{});
}

SigningKey Signer::load_key(FileSystem& file_system, const std::filesystem::path& directory) {
  return parse_signing_key(to_string_view(read_file(file_system, directory / key_file_name)));
}

void Signer::erase_key(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::filesystem::path key_path = directory / key_file_name;
  if (!file_system.has_path(key_path)) return;
  // Neither a full disk nor a key that an interrupted call has overwritten may prevent the erasure.
  describe_failure([&] { save_stream_key(file_system, directory, load_key(file_system, directory)); });
  const auto key_file = file_system.open_file(key_path, OpenMode::read_write);
  key_file->write_at(0, Bytes(key_file->get_size()));
  key_file->sync_data();
  file_system.remove_file(key_path);
  file_system.sync_directory(directory);
}

Signer::Signer(FileSystem& file_system, const std::filesystem::path& directory,
               std::shared_ptr<File> volatile_file) {
  auto key_file = file_system.open_file(directory / key_file_name, OpenMode::read_only);
  key_file->acquire_lock();
  const SigningKey key = load_key(file_system, directory);
  const bool is_recorded = volatile_file != nullptr;
  const VolatileRecord record(std::move(volatile_file), key);
  const LatestState latest(record.load_state());
  state_ = std::make_unique<State>(State{std::move(key_file), key, record,
                                         StateFile(file_system, directory, key.get_public_key(), latest)});
  const auto& state = get_initial_state();
  state_->is_confirmed = !state || !is_recorded || record.contains_state(*state);
  // A record that has missed saves would confirm a rollback to its own state.
  if (!is_confirmed() && latest.state) state_->volatile_record.erase_states();
  if (state && is_confirmed()) state_->volatile_record.store_state(*state);
}

Signer::~Signer() = default;

const SigningKey& Signer::get_key() const { return state_->key; }
const std::optional<SignerState>& Signer::get_initial_state() const {
  return state_->state_file.get_initial_state();
}
bool Signer::is_confirmed() const { return state_->is_confirmed; }
void Signer::confirm_state(const SignerState& saved_state) {
  state_->volatile_record.store_state(saved_state);
  state_->is_confirmed = true;
}
bool Signer::has_attachments() const { return state_->state_file.has_attachments(); }
void Signer::save_state(const SignerState& state, const StateAttachment& attachment) {
  if (is_confirmed()) state_->volatile_record.store_pending_state(state);
  state_->state_file.write_state(state, attachment);
  if (is_confirmed()) state_->volatile_record.store_state(state);
}
void Signer::discard_state(const StateAttachment& attachment) {
  state_->state_file.write_state(std::nullopt, attachment);
}

}  // namespace lemark
