#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace lemark {

// 96 bits of a cryptographic hash of a member and a name. The ledger never removes a key.
// Keys sort by (high, low), and their storage relies on a uniform distribution of `high`.
struct PermanentKey {
  uint64_t high = 0;
  uint32_t low = 0;

  auto operator<=>(const PermanentKey&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.high, self.low); }
};

// Every ISO 20022 payment looks up several flag keys, and few store one. In a set of their own, those lookups
// rarely read the disk.
enum class KeySet : uint8_t {
  names,  // Normalised references, message keys, and the dated TxIds of payments.
  flags,  // The fingerprints of flagged payments, and references that no transfer may reuse.
};
inline constexpr std::array<KeySet, 2> all_key_sets = {KeySet::names, KeySet::flags};

template <typename Value>
struct PerKeySet {
  Value names{};
  Value flags{};

  Value& operator[](KeySet set) { return set == KeySet::names ? names : flags; }
  const Value& operator[](KeySet set) const { return set == KeySet::names ? names : flags; }
  bool operator==(const PerKeySet&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.names, self.flags); }
};

// In any order. A key may occur twice, or be stored already.
using KeyLists = PerKeySet<std::vector<PermanentKey>>;

// The permanent keys of a snapshot, on disk. Immutable and thread-safe.
class StoredKeys {
 public:
  virtual ~StoredKeys() = default;
  // Returns those of `keys` that are in `set`, sorted and distinct.
  // Throws Error(corrupt_data) or Error(io_failure), and never omits a key.
  virtual std::vector<PermanentKey> find_keys(KeySet set, std::span<const PermanentKey> keys) const = 0;
};

}  // namespace lemark
