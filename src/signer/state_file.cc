#include "signer/state_file.h"

#include <spdlog/spdlog.h>

#include <map>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t initial_version = 1;
constexpr uint8_t attachment_version = 2;
constexpr uint64_t initial_file_bytes = 16384;
constexpr uint64_t max_file_bytes = uint64_t{64} << 20;

struct StateRecord {
  uint8_t version = initial_version;
  uint64_t sequence = 0;
  PublicKey public_key{};
  Bytes file_identity;
  std::optional<SignerState> state;
  // These two follow the other fields from attachment_version on.
  uint64_t file_bytes = initial_file_bytes;
  Bytes attachment;

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.sequence, self.public_key, self.file_identity, self.state);
  }
};

struct StoredRecords {
  const StateRecord& get_newest() const { return by_sequence.rbegin()->second; }

  std::string_view loss_reason;  // Empty if the file is the signer's own. Otherwise there are no records.
  std::map<uint64_t, StateRecord> by_sequence;
};

StateRecord decode_record(const std::filesystem::path& path, ByteView copy) {
  const auto version = ByteReader(copy).read_value<uint8_t>();
  if (version != initial_version && version != attachment_version) {
    throw_error(ErrorCode::corrupt_data, "{} has format version {}, expected {} or {}", path.string(),
                version, initial_version, attachment_version);
  }
  ByteReader reader(copy);
  auto record = reader.read_value<StateRecord>();
  if (version == attachment_version) reader.read_fields(record.file_bytes, record.attachment);
  return record;
}

StoredRecords load_records(FileSystem& file_system, const std::filesystem::path& path,
                           const PublicKey& public_key) {
  if (!file_system.has_path(path)) return {"does not exist"};
  const auto file = file_system.open_file(path, OpenMode::read_only);
  if (file->get_size() > max_file_bytes) return {"has the wrong size"};
  StoredRecords records;
  for (const Bytes& copy : RecordRing::read_copies(*file)) {
    const StateRecord record = decode_record(path, copy);
    records.by_sequence.try_emplace(record.sequence, record);
  }
  if (records.by_sequence.empty()) return {"has no record with a valid checksum"};
  const StateRecord& newest = records.get_newest();
  if (newest.file_bytes != file->get_size()) return {"has the wrong size"};
  if (newest.public_key != public_key) return {"belongs to another key"};
  if (newest.file_identity != file->get_identity()) return {"was restored from a copy"};
  return records;
}

// It compares what never decreases. Sequence numbers restart with each process, also of an earlier build.
bool precedes_state(const SignerState& state, const SignerState& later) {
  return state.term < later.term || state.highest_signed < later.highest_signed ||
         (state.term == later.term && state.vote == no_replica && later.vote != no_replica);
}

}  // namespace

std::optional<std::vector<Bytes>> StateFile::load_attachments(FileSystem& file_system,
                                                              const std::filesystem::path& directory,
                                                              const PublicKey& public_key) {
  StoredRecords records = load_records(file_system, get_path(directory), public_key);
  if (!records.loss_reason.empty()) return std::nullopt;
  // A process that has saved no state has no event to back up.
  const StateRecord& newest = records.get_newest();
  const bool has_saved_state = newest.state ? *newest.state != SignerState{} : newest.sequence > 1;
  if (newest.version == initial_version && has_saved_state) return std::nullopt;
  std::vector<Bytes> attachments;
  for (auto& [sequence, record] : records.by_sequence) {
    if (!record.attachment.empty()) attachments.push_back(std::move(record.attachment));
  }
  return attachments;
}

std::optional<SignerState> StateFile::load_state(FileSystem& file_system,
                                                 const std::filesystem::path& directory,
                                                 const PublicKey& public_key) {
  const StoredRecords records = load_records(file_system, get_path(directory), public_key);
  return records.loss_reason.empty() ? records.get_newest().state : std::nullopt;
}

StateFile::StateFile(FileSystem& file_system, const std::filesystem::path& directory,
                     const PublicKey& public_key, const LatestState& latest)
    : file_system_(file_system), path_(get_path(directory)), public_key_(public_key) {
  StoredRecords records = load_records(file_system_, path_, public_key_);
  ByteView attachment;
  if (records.loss_reason.empty()) {
    const StateRecord& newest = records.get_newest();
    initial_state_ = newest.state;
    attachment = newest.attachment;
    if (newest.version == attachment_version) ring_bytes_ = newest.file_bytes;
    if (!newest.state) records.loss_reason = "records a loss that has not been recovered";
    if (newest.state && latest.state && precedes_state(*newest.state, *latest.state)) {
      records.loss_reason = "was rolled back: it lacks a promise that was saved since the boot";
      initial_state_.reset();
    }
  }
  if (!initial_state_) spdlog::warn("signer state is lost: {} {}", path_.string(), records.loss_reason);
  create_file(initial_state_, attachment);
}

StateFile::StateFile(FileSystem& file_system, const std::filesystem::path& directory,
                     const PublicKey& public_key, const SignerState& initial_state)
    : file_system_(file_system),
      path_(get_path(directory)),
      public_key_(public_key),
      initial_state_(initial_state) {
  create_file(initial_state_, {});
}

void StateFile::write_state(const std::optional<SignerState>& state, const StateAttachment& attachment) {
  // After a failure the previous record may be the only durable one, so it must not be overwritten.
  if (has_failed_) throw_error(ErrorCode::io_failure, "an earlier write of the signer state failed");
  has_failed_ = true;
  ++sequence_;
  if (std::exchange(ring_bytes_, attachment.ring_bytes) != attachment.ring_bytes) {
    create_file(state, attachment.content);
  } else {
    ring_->append_record(encode_record(state, attachment.content));
  }
  has_failed_ = false;
}

void StateFile::create_file(const std::optional<SignerState>& state, ByteView attachment) {
  const std::filesystem::path temporary_path = path_.string() + ".tmp";
  if (file_system_.has_path(temporary_path)) file_system_.remove_file(temporary_path);
  const auto file = file_system_.open_file(temporary_path, OpenMode::create_or_truncate);
  file_identity_ = file->get_identity();
  ring_ = std::make_unique<RecordRing>(file, has_attachments() ? ring_bytes_ : initial_file_bytes,
                                       encode_record(state, attachment));
  publish_file(file_system_, temporary_path, path_);
}

Bytes StateFile::encode_record(const std::optional<SignerState>& state, ByteView attachment) const {
  const StateRecord record{has_attachments() ? attachment_version : initial_version, sequence_, public_key_,
                           file_identity_, state};
  return has_attachments() ? encode_fields(record, ring_bytes_, attachment) : encode_fields(record);
}

}  // namespace lemark
