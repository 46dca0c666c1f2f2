#pragma once

// A stored hash table from keys to 16-bit values. An entry is a u64: a key in the high 48 bits, and a
// value. The high bits of a key select its bucket, so a range of keys is a range of buckets.

#include "history/manifest.h"

namespace lemark {

// Its low 16 bits are zero.
using SearchKey = uint64_t;
constexpr uint64_t key_value_mask = 0xffff;
// The reference tree has the keys with this bit. The others are only in their segment's table.
constexpr uint64_t tree_key_flag = key_value_mask + 1;

// The entries from `block << block_level` on may have `key`.
struct KeyHit {
  uint64_t block = 0;
  SearchKey key = 0;

  auto operator<=>(const KeyHit&) const = default;
};

SearchKey compute_reference_key(std::string_view member, std::string_view reference);
SearchKey compute_account_key(std::string_view account, std::string_view currency);
// It names the blocks with an entry that `member` submitted, or that credits one of its accounts.
SearchKey compute_member_key(std::string_view member);

// Segments of release 1.0.0 have no member keys. Later ones have these entries, one in the bucket of every
// member key, so that one read tells an absent member from an absent index.
std::vector<uint64_t> list_member_index_markers();
bool has_member_index_marker(std::span<const uint64_t> entries, SearchKey member_key);

// Returns the values of `key` in `entries`.
std::vector<uint16_t> find_key_values(std::span<const uint64_t> entries, SearchKey key);
// Appends to `matches` those of `entries` that are in the sorted `keys`, apart from the bits of `value_mask`.
void append_matching_entries(std::span<const uint64_t> entries, std::span<const uint64_t> keys,
                             uint64_t value_mask, std::vector<uint64_t>& matches);

constexpr size_t get_bucket_index(SearchKey key, size_t bucket_count) {
  return (key >> 48) * bucket_count >> 16;
}

// Appends the table to the end of the index object, and completes the manifest's record of that object.
void append_key_table(std::span<const uint64_t> entries, EncodedSegment& segment);

}  // namespace lemark
