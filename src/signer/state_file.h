#pragma once

#include <optional>

#include "common/types.h"
#include "crypto/signature.h"
#include "io/record_ring.h"

namespace lemark {

// The promises that a replica has made with its key.
struct SignerState {
  Term term{};
  ReplicaId vote = no_replica;
  EntryId mark;            // The checkpoint that the replica must hold before it votes or answers.
  EntryId highest_signed;  // Never lowered.

  bool operator==(const SignerState&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.vote, self.mark, self.highest_signed);
  }
};

// Bytes that become durable atomically with a state.
struct StateAttachment {
  Bytes content;
  // The size that the state file needs for the latest attachments, or 0 for no attachment.
  size_t ring_bytes = 0;
};

// A state that the signer is known to have saved, if there is one.
struct LatestState {
  explicit LatestState(std::optional<SignerState> saved_state = std::nullopt) : state(saved_state) {}

  std::optional<SignerState> state;
};

// The file `state` of a signer directory. It has format version 1 until the first attachment.
class StateFile {
 public:
  static std::filesystem::path get_path(const std::filesystem::path& directory) {
    return directory / "state";
  }
  // Returns the attachments that the previous process's file still holds, oldest first, or nothing if the
  // file is not the signer's own, or that process has saved a state with format version 1.
  static std::optional<std::vector<Bytes>> load_attachments(FileSystem& file_system,
                                                            const std::filesystem::path& directory,
                                                            const PublicKey& public_key);
  // Returns nothing if the file is not the signer's own, or records a loss.
  static std::optional<SignerState> load_state(FileSystem& file_system,
                                               const std::filesystem::path& directory,
                                               const PublicKey& public_key);

  // Loads the state, and atomically replaces the file by a new one, so that earlier copies no longer match.
  // The new file keeps the newest attachment. A state that precedes `latest` is lost.
  StateFile(FileSystem& file_system, const std::filesystem::path& directory, const PublicKey& public_key,
            const LatestState& latest = LatestState());
  // Creates the file of a new signer.
  StateFile(FileSystem& file_system, const std::filesystem::path& directory, const PublicKey& public_key,
            const SignerState& initial_state);

  const std::optional<SignerState>& get_initial_state() const { return initial_state_; }
  bool has_attachments() const { return ring_bytes_ > 0; }
  // Durable on return. An empty `state` records a loss.
  void write_state(const std::optional<SignerState>& state, const StateAttachment& attachment);

 private:
  void create_file(const std::optional<SignerState>& state, ByteView attachment);
  Bytes encode_record(const std::optional<SignerState>& state, ByteView attachment) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  PublicKey public_key_;
  std::optional<SignerState> initial_state_;
  uint64_t ring_bytes_ = 0;  // 0 in format version 1.
  uint64_t sequence_ = 0;
  Bytes file_identity_;
  std::unique_ptr<RecordRing> ring_;
  bool has_failed_ = false;
};

}  // namespace lemark
