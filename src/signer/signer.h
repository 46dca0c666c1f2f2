#pragma once

#include <memory>
#include <optional>

#include "common/types.h"
#include "crypto/signature.h"
#include "io/file_system.h"

namespace lemark {

// The promises that a replica has made with its key.
struct SignerState {
  Term term = 0;
  ReplicaId vote = no_replica;
  EntryId mark;            // The checkpoint that the replica must hold before it votes or answers.
  EntryId highest_signed;  // Never lowered.

  bool operator==(const SignerState&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.vote, self.mark, self.highest_signed);
  }
};

// The signer directory: `key.pem`, and `state` with two checksummed slots that are written alternately.
class Signer {
 public:
  // Writes the key and the initial state. Throws if `directory` already has either file.
  static void initialize_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                   const SigningKey& key);
  // Overwrites and removes the key file, if there is one.
  static void erase_key(FileSystem& file_system, const std::filesystem::path& directory);
  // Loads the key and the state, and renews the state file's identity. Throws if there is no key.
  Signer(FileSystem& file_system, const std::filesystem::path& directory);
  ~Signer();

  const SigningKey& get_key() const;
  // The state at construction. Empty if it is lost: missing, corrupt, or restored from a copy.
  const std::optional<SignerState>& get_initial_state() const;

  // Both are durable on return. One thread at a time calls them.
  void save_state(const SignerState& state);
  // Later starts find the state lost, until the next save_state.
  void discard_state();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
