#include "validator/chunk_validator.h"

#include "common/text.h"
#include "io/file_system.h"

namespace lemark {
namespace {

constexpr std::string_view checkpoint_tag = "lemark validator checkpoint v1";

struct CheckpointFile {
  std::string_view tag = checkpoint_tag;
  // The layout of the state follows the specification's variables.
  std::string_view state_layout = model::state_layout_digests.back();
  ByteView state;
  PublicKey public_key{};
  Signature signature{};

  Bytes encode_signed_message() const { return encode_fields(tag, state_layout, compute_sha256({state})); }
  static auto tie_fields(auto& self) {
    return std::tie(self.tag, self.state_layout, self.state, self.public_key, self.signature);
  }
};

uint32_t get_state_version(const CheckpointFile& file) {
  const auto& digests = model::state_layout_digests;
  const auto index = static_cast<uint32_t>(std::ranges::find(digests, file.state_layout) - digests.begin());
  if (file.tag != checkpoint_tag || index == digests.size()) {
    throw_error(ErrorCode::corrupt_data,
                "it has the format {}, layout {}; this program reads {}, layout {} and earlier",
                quote_text(file.tag), quote_text(file.state_layout), quote_text(checkpoint_tag),
                quote_text(digests.back()));
  }
  return index + 1;
}

void verify_checkpoint(const CheckpointFile& file, const TrustedKeys& keys) {
  const bool is_trusted =
      keys.replica_keys.empty() || std::ranges::count(keys.validator_keys, file.public_key) > 0;
  if (!is_trusted || !is_signature_valid(file.public_key, file.encode_signed_message(), file.signature)) {
    throw_error(ErrorCode::corrupt_data, "it has no valid signature by a validator of this ledger");
  }
}

void append_new_key(std::vector<PublicKey>& keys, const PublicKey& key) {
  if (keys.empty() || keys.back() != key) keys.push_back(key);
}

ValidatorOptions enable_rollback_inference(ValidatorOptions options) {
  options.infers_rollbacks = true;
  return options;
}

}  // namespace

class ChunkValidator::Consumer : public TraceConsumer {
 public:
  Consumer(ChunkValidator& owner, ReplicaId replica)
      : owner_(owner),
        replica_(replica),
        previous_position_(owner.get_decoder(replica).get_position()),
        previous_header_(owner.get_decoder(replica).get_header()),
        has_previous_event_(owner.get_decoder(replica).get_incarnation() != 0),
        is_first_file_(previous_position_.file_number == 0) {}

  void consume_header(const TraceFileHeader& header) override {
    const auto& keys = owner_.keys_.replica_keys;
    if (header.replica != replica_) {
      throw_error(ErrorCode::corrupt_data, "the segment belongs to r{}", header.replica);
    }
    if (keys.contains(replica_) && std::ranges::count(keys.at(replica_), header.public_key) == 0) {
      throw_error(ErrorCode::corrupt_data, "the segment's key is not the replica's key in the configuration");
    }
    if (header.previous_end == TraceFileEnd::damaged) {
      throw_error(ErrorCode::corrupt_data,
                  "the replica found its previous segment damaged when it restarted");
    }
    if (header.previous_end == TraceFileEnd::dropped) {
      throw_error(ErrorCode::corrupt_data,
                  "the replica found at its restart that synced records had been removed from its trace");
    }
    if (is_first_file_ && header.previous_end != TraceFileEnd::none) {
      if (owner_.try_accept_pruned_files(header)) return;
      throw_error(
          ErrorCode::corrupt_data,
          "segment {} before it is missing, and no validator checkpoint covers it; see --accept-pruned",
          header.previous_position.file_number);
    }
    // See get_resume_point.
    if (!has_previous_event_ && encode_fields(header) == encode_fields(previous_header_)) return;
    // Only a power loss, which says so, and a restore of the disk remove records that were streamed.
    const bool is_restored = header.previous_position < previous_position_ &&
                             (header.previous_end != TraceFileEnd::bounded ||
                              header.file_number <= previous_position_.file_number);
    // A power loss that takes a whole segment looks like the restore of a branch with higher numbers.
    if (is_restored || header.previous_position.file_number < previous_position_.file_number)
      owner_.validator_.report_rewind(replica_);
    if (is_restored && header.previous_end == TraceFileEnd::rotated)
      return owner_.validator_.report_pruned_events(replica_);
    if (is_restored) return owner_.validator_.report_lost_tail(replica_);
    if (header.previous_end == TraceFileEnd::lost) owner_.validator_.report_lost_tail(replica_);
    if (header.previous_end == TraceFileEnd::bounded) owner_.validator_.report_bounded_tail(replica_);
    if (header.previous_end == TraceFileEnd::unconfirmed) owner_.validator_.report_unconfirmed_tail(replica_);
  }

  void consume_record(const TraceRecord& record) override { owner_.validator_.add_record(replica_, record); }

 private:
  ChunkValidator& owner_;
  ReplicaId replica_;
  TracePosition previous_position_;
  TraceFileHeader previous_header_;
  bool has_previous_event_;  // In the file of previous_header_.
  bool is_first_file_;
};

TrustedKeys collect_trusted_keys(const ConfigurationHistory& history) {
  TrustedKeys keys;
  for (uint64_t number = 0; number <= history.get_latest().number; ++number) {
    const Configuration& configuration = *history.find_configuration(number);
    for (const ReplicaRecord& replica : configuration.replicas)
      append_new_key(keys.replica_keys[replica.id], replica.public_key);
    for (const PartyRecord& party : configuration.validators)
      append_new_key(keys.validator_keys, party.public_key);
  }
  for (const auto& [replica, holder_keys] : keys.replica_keys) {
    if (!history.get_latest().find_replica(replica)) keys.removed_replicas |= to_replica_set(replica);
  }
  return keys;
}

ChunkValidator::ChunkValidator(TrustedKeys keys, ValidatorOptions options)
    : keys_(std::move(keys)), validator_(enable_rollback_inference(std::move(options))) {
  validator_.set_removed_replicas(keys_.removed_replicas);
}

void ChunkValidator::trust_replica_key(ReplicaId replica, const PublicKey& key) {
  append_new_key(keys_.replica_keys[replica], key);
  const TraceDecoder& decoder = get_decoder(replica);
  const bool has_earlier_holder = decoder.get_position().file_number != 0
                                      ? decoder.get_header().public_key != key
                                      : keys_.replica_keys[replica].size() > 1;
  if (has_earlier_holder) start_successor(replica, decoder.get_end() != TraceFileEnd::stopped);
}

void ChunkValidator::start_successor(ReplicaId replica, bool is_tail_lost) {
  get_decoder(replica) = {};
  validator_.start_successor(replica, is_tail_lost);
}

void ChunkValidator::add_pruning_permit(ReplicaId replica, ByteView signed_permit) {
  if (const auto permit = verify_pruning_permit(signed_permit, keys_.validator_keys))
    permits_[replica] = *permit;
}

const PruningPermit* ChunkValidator::find_permit(const TraceFileHeader& header) const {
  const auto entry = permits_.find(header.replica);
  const bool is_covered = entry != permits_.end() && entry->second.replica_key == header.public_key &&
                          header.file_number <= entry->second.file_number;
  return is_covered ? &entry->second : nullptr;
}

bool ChunkValidator::try_accept_pruned_files(const TraceFileHeader& header) {
  if (!accepts_pruned_traces_) {
    const PruningPermit* permit = find_permit(header);
    if (permit == nullptr) return false;
    if (permit->has_violation) {
      validator_.report_missing_checkpoint(
          "a trace was pruned under a later validator checkpoint, which holds a violation; see "
          "--accept-pruned");
    } else if (is_checkpoint_missing_) {
      validator_.report_missing_checkpoint(
          "the start of a trace was pruned, and no validator checkpoint covers it; see --accept-pruned");
    }
  }
  // The files that remain may be of another branch than the checkpoint's.
  validator_.report_rewind(header.replica);
  validator_.report_pruned_events(header.replica);
  return true;
}

bool ChunkValidator::follows_pruned_records(ReplicaId replica, const TraceChunk& chunk) {
  const TraceDecoder& decoder = get_decoder(replica);
  if (!accepts_pruned_traces_ && !permits_.contains(replica)) return false;
  if (!decoder.is_resumed() || chunk.position.offset != 0 || chunk.records.empty()) return false;
  TraceDecoder next_decoder;
  TraceConsumer consumer;
  next_decoder.decode_chunk(chunk, consumer, SealCheck::deferred);
  const TraceFileHeader& header = next_decoder.get_header();
  return header.public_key == decoder.get_header().public_key && header.previous_end != TraceFileEnd::none &&
         header.previous_position > decoder.get_position() &&
         (accepts_pruned_traces_ || find_permit(header) != nullptr);
}

ResumePoint ChunkValidator::get_resume_point(ReplicaId replica) {
  const TraceDecoder& decoder = get_decoder(replica);
  const TracePosition position = decoder.get_position();
  if (!decoder.is_resumed() || position.file_number == 0 || decoder.get_incarnation() != 0)
    return {position, decoder.get_incarnation()};
  // An ID that no process has makes the reader start with the first segment of the process that it finds.
  constexpr uint64_t absent_incarnation = UINT64_MAX;
  const bool is_rotated = decoder.get_header().previous_end == TraceFileEnd::rotated;
  return {{position.file_number, 0},
          is_rotated ? validator_.find_current_incarnation(replica).value_or(absent_incarnation)
                     : absent_incarnation};
}

void ChunkValidator::add_chunk(ReplicaId replica, const TraceChunk& chunk, SealCheck check) {
  if (validator_.is_rejected(replica)) return;
  try {
    if (follows_pruned_records(replica, chunk)) get_decoder(replica) = {};
    Consumer consumer(*this, replica);
    get_decoder(replica).decode_chunk(chunk, consumer, check);
  } catch (const Error& error) {
    validator_.reject_trace(replica, error.what());
  }
}

Bytes ChunkValidator::encode_state() const {
  Bytes state = encode_fields(validator_.encode_state());
  for (const auto& [replica, decoder] : decoders_) ByteWriter(state).write_fields(replica, decoder);
  return state;
}

void ChunkValidator::save_checkpoint(const std::filesystem::path& path, const Bytes& state,
                                     const SigningKey& key) {
  CheckpointFile file{.state = state, .public_key = key.get_public_key()};
  file.signature = key.sign_message(file.encode_signed_message());
  replace_file(get_posix_file_system(), path, encode_fields(file));
}

void ChunkValidator::load_checkpoint(const std::filesystem::path& path) {
  const Bytes content = read_file(get_posix_file_system(), path);
  try {
    const auto file = decode_value<CheckpointFile>(content);
    verify_checkpoint(file, keys_);
    ByteReader reader(file.state);
    validator_.restore_state(reader.read_value<ByteView>(), get_state_version(file));
    while (!reader.get_remaining().empty()) {
      TraceDecoder& decoder = decoders_[reader.read_value<ReplicaId>()];
      reader.read_fields(decoder);
      decoder.mark_resumed();
    }
  } catch (const Error& error) {
    throw_error(ErrorCode::corrupt_data, "cannot use the validator checkpoint {}: {}", path.string(),
                error.what());
  }
}

}  // namespace lemark
