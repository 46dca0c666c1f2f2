#pragma once

#include <filesystem>
#include <map>

#include "receipt/configuration.h"
#include "trace/trace_decoder.h"
#include "validator/validator.h"

namespace lemark {

// Decodes and authenticates the replicas' traces, feeds a Validator, and saves both as a checkpoint.
class ChunkValidator {
 public:
  // `genesis` pins the keys of its replicas and validators. Other replicas keep the key that they first show.
  ChunkValidator(std::optional<Configuration> genesis, ValidatorOptions options);

  Validator& get_validator() { return validator_; }
  TraceDecoder& get_decoder(ReplicaId replica) { return decoders_[replica]; }
  // A damaged or foreign chunk becomes a violation. The caller replays the history afterwards.
  void add_chunk(ReplicaId replica, const TraceChunk& chunk);

  // Returns the state to pass to save_checkpoint.
  Bytes encode_state() const;
  static void save_checkpoint(const std::filesystem::path& path, const Bytes& state, const SigningKey& key);
  // The object must be new. Throws Error(corrupt_data), also if no validator of the genesis signed the file.
  void load_checkpoint(const std::filesystem::path& path);

 private:
  class Consumer;

  std::optional<Configuration> genesis_;
  Validator validator_;
  std::map<ReplicaId, TraceDecoder> decoders_;
};

inline std::filesystem::path get_checkpoint_path(const std::filesystem::path& state_directory) {
  return state_directory / "checkpoint";
}

}  // namespace lemark
