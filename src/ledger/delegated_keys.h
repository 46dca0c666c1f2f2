#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "api/member_keys.h"
#include "operations/keyed_table.h"
#include "receipt/batch.h"
#include "receipt/configuration.h"

namespace lemark {

struct LedgerTables;

struct DelegatedKey {
  std::string member;
  PublicKey configuration_key{};
  ListedKey listed;  // Its state is `active` unless it is revoked. See DelegatedKeys::get_state.
};

// The delegated keys at the end of a frame, for the threads that admit connections and batches and for reads.
// It is immutable once shared, so a rollback or a commit only selects another one. Execution never reads it.
class DelegatedKeys {
 public:
  // Returns a copy with the records `key_ids` and the pauses and rotations of `tables`.
  std::shared_ptr<const DelegatedKeys> copy_with_changes(LedgerTables& tables,
                                                         std::span<const RecordKey> key_ids) const;

  // A result is valid while this object is.
  const DelegatedKey* find_key(const PublicKey& public_key) const;
  const DelegatedKey* find_key(std::string_view member, const PublicKey& public_key) const;
  // `configuration_key` is the member's in the latest known configuration, which may be ahead of this frame.
  KeyState get_state(const DelegatedKey& key, const PublicKey& configuration_key) const;
  // Returns Error(permission_denied), with the cause, unless `public_key` can act for `member` in `role`.
  // Whether the member is suspended does not matter.
  std::optional<Error> find_key_error(const MemberRecord& member, const PublicKey& public_key,
                                      KeyRole role) const;
  // Appends that of the key, if it is one of the member's, and that of its administrator.
  void append_certificates(std::string_view member, const PublicKey& public_key,
                           std::vector<KeyCertificate>& certificates) const;
  KeysAnswer list_keys(const MemberRecord& member, LogIndex after_index) const;
  // The keys with the role submit that `earlier` lacks.
  std::vector<PublicKey> list_signing_keys_since(const DelegatedKeys& earlier) const;
  bool is_empty() const { return keys_.empty(); }

 private:
  struct Member {
    LogIndex rotation_index = 0;
    bool is_paused = false;
  };

  absl::flat_hash_map<PublicKey, std::shared_ptr<const DelegatedKey>> keys_;
  std::map<std::string, Member, std::less<>> members_;  // Those with a key.
  uint64_t recovery_id_ = 0;
};
using SharedDelegatedKeys = std::shared_ptr<const DelegatedKeys>;

const SharedDelegatedKeys& get_empty_delegated_keys();

// Returns Error(permission_denied), with the cause, if execution would skip `batch` as unauthorized.
std::optional<Error> find_batch_error(const Configuration& configuration, const DelegatedKeys& keys,
                                      const SignedBatch& batch);

}  // namespace lemark
