#pragma once

#include "crypto/hash.h"
#include "signer/state_file.h"

namespace lemark {

// A copy of the latest saved state, in a file that outlasts the process but not the boot. No snapshot of a
// disk holds it, so it exposes a state file that was rolled back in place.
class VolatileRecord {
 public:
  // Without a `file`, nothing is recorded. `key` authenticates the content.
  VolatileRecord(std::shared_ptr<File> file, const SigningKey& key);

  // Returns nothing if no state was stored since the boot.
  std::optional<SignerState> load_state() const;
  // Call it once `state` is durable, and before anything relies on it.
  void store_state(const SignerState& state);
  // Call it before `state` is written, since a kill can precede store_state.
  void store_pending_state(const SignerState& state);
  // False if `state` was saved without this record, as by an earlier build.
  bool contains_state(const SignerState& state) const;
  void erase_states();

 private:
  std::optional<SignerState> load_slot(size_t slot_index) const;
  Digest compute_tag(const SignerState& state) const;

  std::shared_ptr<File> file_;
  Digest tag_key_;
};

// Opens or creates the file of the signer in `directory`, in /dev/shm. Its name starts with
// "lemark-signer-" and the inode number of `directory`.
std::shared_ptr<File> open_volatile_record_file(const std::filesystem::path& directory,
                                                const PublicKey& public_key);
// Records the initial state that Signer::initialize_directory has just written to `directory`, so that a
// first start in this boot and by this user is confirmed. Does nothing if /dev/shm is not writable.
void record_new_signer(const std::filesystem::path& directory, const SigningKey& key);

}  // namespace lemark
