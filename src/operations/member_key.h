#pragma once

// The records of delegated keys.

#include "operations/open_payment.h"

namespace lemark {

// An execution rule: the keys that a member can add under one configuration key, revoked ones included.
constexpr uint64_t max_delegated_key_count = 1024;

// A delegated key. The record is never erased, so its public key is never added again.
struct MemberKey {
  static constexpr TableNumber table_number = 8;

  RecordKey key;                  // compute_key_id of its public key.
  LogIndex index = 0;             // Of its add_key.
  LogIndex revocation_index = 0;  // Of its first revoke_key, or 0.
  uint64_t compromised_flag = 0;
  PublicKey configuration_key{};  // Its member's at `index`.
  RecordText<32> member;
  std::array<uint8_t, 672> certificate{};  // A KeyCertificate, followed by zeros.

  KeyCertificate decode_certificate() const;
};

// What a key with a daily limit has paid or queued in one currency.
struct DailyUsage {
  static constexpr TableNumber table_number = 9;

  uint64_t key = 0;  // max_key_currency_count * MemberKey::index + the offset of the currency's limits.
  uint64_t day = 0;  // Since 1970, in ledger time.
  uint64_t amount_minor = 0;
};

// A member has one from its first delegated key on.
struct KeyRing {
  static constexpr TableNumber table_number = 10;

  RecordKey key;                // compute_queue_key of the member.
  LogIndex rotation_index = 0;  // The keys that were added before this entry have no rights.
  uint64_t key_count = 0;       // Of the later ones.
  uint64_t recovery_id = 0;     // Its keys are paused unless this is that of the last disaster recovery.
};

// The last disaster recovery. Its table has at most one record.
struct LastRecovery {
  static constexpr TableNumber table_number = 13;

  uint64_t key = 0;
  uint64_t recovery_id = 0;  // The term of its entry.
};

inline uint64_t get_recovery_id(const KeyedTable<LastRecovery>& table) {
  const LastRecovery* recovery = table.find_record(0);
  return recovery != nullptr ? recovery->recovery_id : 0;
}

RecordKey compute_key_id(const PublicKey& public_key);

}  // namespace lemark
