#pragma once

// The keys that execution stores permanently. Thread-safe.

#include "ledger/reference_record.h"
#include "ledger/stored_keys.h"

namespace lemark {

// The key in KeySet::names of the normalised reference whose identity key is `key`.
constexpr PermanentKey to_permanent_key(const RecordKey& key) {
  return {key.high, static_cast<uint32_t>(key.low)};
}
// In KeySet::names. It normalises `reference`.
PermanentKey compute_permanent_reference_key(std::string_view member, std::string_view reference);
// In KeySet::names: the key of the reference of the message's first marker. `message_key` is not 0.
PermanentKey compute_permanent_message_key(std::string_view member, ShortDigest message_key);

// In KeySet::flags once an entry holds the reference that has `reference_key` in KeySet::names.
constexpr PermanentKey to_hold_key(const PermanentKey& reference_key) {
  return {~reference_key.high, reference_key.low};
}

// In KeySet::flags. The lowest bit is Fingerprint::is_weak, so the two keys of a value are adjacent.
PermanentKey compute_flag_key(std::string_view member, const Fingerprint& fingerprint);
constexpr bool is_weak_flag_key(const PermanentKey& key) { return (key.low & 1) != 0; }
// Calls `visit_key` with the flag key of each fingerprint that collides with that of `key`.
void visit_colliding_keys(const PermanentKey& key, const auto& visit_key) {
  visit_key(PermanentKey{key.high, key.low ^ 1});
  if (!is_weak_flag_key(key)) visit_key(key);
}

}  // namespace lemark
