#include "signer/volatile_record.h"

#include <sys/stat.h>
#include <unistd.h>

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

// The file has two slots: the saved state, and the pending one.
size_t get_slot_size() { return encode_fields(SignerState{}, Digest{}).size(); }

}  // namespace

VolatileRecord::VolatileRecord(std::shared_ptr<File> file, const SigningKey& key)
    : file_(std::move(file)),
      tag_key_(compute_sha256({to_byte_view("lemark/volatile-record-key/v1"), key.get_seed()})) {}

Digest VolatileRecord::compute_tag(const SignerState& state) const {
  return compute_sha256({tag_key_, encode_fields(state)});
}

std::optional<SignerState> VolatileRecord::load_slot(size_t slot_index) const {
  if (!file_) return std::nullopt;
  Bytes content(get_slot_size());
  file_->read_at(slot_index * content.size(), content);
  ByteReader reader(content);
  const auto state = reader.read_value<SignerState>();
  return reader.read_value<Digest>() == compute_tag(state) ? std::optional(state) : std::nullopt;
}

std::optional<SignerState> VolatileRecord::load_state() const { return load_slot(0); }

bool VolatileRecord::contains_state(const SignerState& state) const {
  return load_slot(0) == state || load_slot(1) == state;
}

// A kill does not tear a write within one page.
void VolatileRecord::store_state(const SignerState& state) {
  const Digest tag = compute_tag(state);
  if (file_) file_->write_at(0, encode_fields(state, tag, state, tag));
}

void VolatileRecord::store_pending_state(const SignerState& state) {
  const Bytes slot = encode_fields(state, compute_tag(state));
  if (file_) file_->write_at(slot.size(), slot);
}

void VolatileRecord::erase_states() {
  if (file_) file_->write_at(0, Bytes(2 * get_slot_size()));
}

std::shared_ptr<File> open_volatile_record_file(const std::filesystem::path& directory,
                                                const PublicKey& public_key) {
  FileSystem& file_system = get_posix_file_system();
  // A snapshot of the volume keeps the directory's identity at any mount point. A copy, whose state is lost
  // anyway, does not. The file outlasts a clean stop, so that of another user must not be in the way.
  const Bytes identity = file_system.open_file(directory, OpenMode::read_only)->get_identity();
  const Digest digest = compute_sha256({encode_fields(public_key, geteuid(), identity)});
  struct stat status {};
  stat(directory.c_str(), &status);
  const std::filesystem::path path =
      fmt::format("/dev/shm/lemark-signer-{}-{}", status.st_ino, to_hex(ByteView(digest).first(16)));
  return file_system.open_file(
      path, file_system.has_path(path) ? OpenMode::read_write : OpenMode::create_or_truncate);
}

void record_new_signer(const std::filesystem::path& directory, const SigningKey& key) {
  if (access("/dev/shm", W_OK) != 0) return;
  VolatileRecord(open_volatile_record_file(directory, key.get_public_key()), key).store_state({});
}

}  // namespace lemark
