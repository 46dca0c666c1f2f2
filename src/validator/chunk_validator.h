#pragma once

#include <filesystem>
#include <map>

#include "receipt/configuration_history.h"
#include "trace/pruning_permit.h"
#include "trace/trace_decoder.h"
#include "validator/validator.h"

namespace lemark {

struct TrustedKeys {
  std::map<ReplicaId, std::vector<PublicKey>> replica_keys;  // Of each holder of the ID, in order.
  std::vector<PublicKey> validator_keys;
  ReplicaSet removed_replicas = 0;  // Those of replica_keys that the latest configuration lacks.
};

// The keys of every configuration in `history`.
TrustedKeys collect_trusted_keys(const ConfigurationHistory& history);

// The arguments of find_resume_position.
struct ResumePoint {
  TracePosition position;
  uint64_t incarnation = 0;
};

// Decodes and authenticates the replicas' traces, feeds a Validator, and saves both as a checkpoint.
class ChunkValidator {
 public:
  // A replica without a trusted key keeps the one that it first shows. With no trusted key at all, any may
  // sign a checkpoint.
  ChunkValidator(TrustedKeys keys, ValidatorOptions options);

  // Also calls start_successor if the trace so far has another key, or an earlier holder's trace is absent.
  void trust_replica_key(ReplicaId replica, const PublicKey& key);
  // Declares that the next chunk starts the trace of a new holder of the ID. See Validator::start_successor.
  void start_successor(ReplicaId replica, bool is_tail_lost);

  // A trace whose first files, or those after a checkpoint, are missing is then checked from its next process
  // start on, after a gap.
  void accept_pruned_traces() { accepts_pruned_traces_ = true; }
  // The same for the files that `signed_permit` covers, if a trusted validator has signed it.
  void add_pruning_permit(ReplicaId replica, ByteView signed_permit);
  // Declares that a checkpoint must exist, so that a permit without one shows a violation by nobody.
  void require_checkpoint() { is_checkpoint_missing_ = true; }
  void set_validator_keys(std::vector<PublicKey> keys) { keys_.validator_keys = std::move(keys); }

  Validator& get_validator() { return validator_; }
  TraceDecoder& get_decoder(ReplicaId replica) { return decoders_[replica]; }
  // Where a new reader starts. Only an event shows whether a restore has replaced a segment, so one without
  // an event is read again.
  ResumePoint get_resume_point(ReplicaId replica);
  // A damaged or foreign chunk becomes a violation. The caller replays the history afterwards.
  void add_chunk(ReplicaId replica, const TraceChunk& chunk, SealCheck check = SealCheck::immediate);

  // Returns the state to pass to save_checkpoint.
  Bytes encode_state() const;
  static void save_checkpoint(const std::filesystem::path& path, const Bytes& state, const SigningKey& key);
  // The object must be new. Throws Error(corrupt_data), also if no trusted validator signed the file.
  void load_checkpoint(const std::filesystem::path& path);

 private:
  class Consumer;

  // Returns nullptr unless a permit covers all files before that of `header`.
  const PruningPermit* find_permit(const TraceFileHeader& header) const;
  // Returns whether the files before that of `header` may be missing, and then reports the gap.
  bool try_accept_pruned_files(const TraceFileHeader& header);
  // Whether `chunk` starts a resumed stream, and the records before it are missing and may be.
  bool follows_pruned_records(ReplicaId replica, const TraceChunk& chunk);

  TrustedKeys keys_;
  bool accepts_pruned_traces_ = false;
  bool is_checkpoint_missing_ = false;
  std::map<ReplicaId, PruningPermit> permits_;
  Validator validator_;
  std::map<ReplicaId, TraceDecoder> decoders_;
};

inline std::filesystem::path get_checkpoint_path(const std::filesystem::path& state_directory) {
  return state_directory / "checkpoint";
}

}  // namespace lemark
