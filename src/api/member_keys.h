#pragma once

// The list of a member's delegated keys.

#include "operations/key_grant.h"

namespace lemark {

enum class KeyState : uint8_t {
  active = 1,
  paused = 2,  // After a disaster recovery, until the configuration key sends resume_keys.
  revoked = 3,
  compromised = 4,  // Revoked, and its open payments are cancelled.
  superseded = 5,   // Governors have replaced the configuration key under which it was added.
};

inline std::string_view format_key_state(KeyState state) {
  constexpr std::array<std::string_view, 5> names = {"active", "paused", "revoked", "compromised",
                                                     "superseded"};
  return names.at(static_cast<size_t>(state) - 1);
}

constexpr uint32_t max_listed_key_count = 1024;

struct KeysQuery {
  std::string member;
  LogIndex after_index = 0;  // The page starts after the key with this index.
  LogIndex min_commit_index = 0;
};

struct ListedKey {
  KeyCertificate certificate;
  KeyState state = KeyState::active;
  LogIndex index = 0;             // Of its add_key.
  LogIndex revocation_index = 0;  // Of its first revoke_key, or 0.

  bool operator==(const ListedKey&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.certificate, self.state, self.index, self.revocation_index);
  }
};

struct KeysAnswer {
  std::vector<ListedKey> keys;  // In index order.
  bool has_more = false;
  uint64_t recovery_id = 0;  // For add_key and resume_keys.
  LogIndex commit_index = 0;
};

}  // namespace lemark
