#pragma once

#include <memory>
#include <optional>

#include "signer/state_file.h"

namespace lemark {

// The signer directory: `key.pem` and `state`.
class Signer {
 public:
  // Writes the key and the initial state. Throws if `directory` already has either file. The state is
  // unconfirmed until record_new_signer.
  static void initialize_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                   const SigningKey& key);
  static SigningKey load_key(FileSystem& file_system, const std::filesystem::path& directory);
  // Overwrites and removes the key file, if there is one, and leaves a StreamKey.
  static void erase_key(FileSystem& file_system, const std::filesystem::path& directory);
  // Loads the key and the state, and renews the state file's identity. Throws if there is no key.
  // `volatile_file` is that of its VolatileRecord.
  Signer(FileSystem& file_system, const std::filesystem::path& directory,
         std::shared_ptr<File> volatile_file = nullptr);
  ~Signer();

  const SigningKey& get_key() const;
  // The state at construction. Empty if it is lost: missing, corrupt, restored from a copy, or rolled back.
  const std::optional<SignerState>& get_initial_state() const;

  // False if no volatile record shows that the initial state is the latest, until confirm_state. No save is
  // recorded meanwhile. A lost state counts as confirmed, because the one that replaces it is.
  bool is_confirmed() const;
  // Starts the volatile record with `saved_state`. Requires that no save is in progress.
  void confirm_state(const SignerState& saved_state);

  // Whether the latest save had an attachment, also if an earlier process made it.
  bool has_attachments() const;

  // Both are durable on return. One thread at a time calls them.
  void save_state(const SignerState& state, const StateAttachment& attachment = {});
  // Later starts find the state lost, until the next save_state.
  void discard_state(const StateAttachment& attachment = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
