#include "history/key_table.h"

#include <numeric>

#include "common/codec.h"
#include "io/checksum.h"

namespace lemark {
namespace {

constexpr size_t bucket_target_entry_count = 1024;
// Of the 16 bits that select a bucket, a member key uses only the first four.
constexpr unsigned member_prefix_shift = 60;
constexpr uint64_t member_key_mask = 0xf000'ffff'fffe'0000;

// No segment has a block with this number.
constexpr uint64_t get_member_index_marker(uint64_t prefix) {
  return prefix << member_prefix_shift | key_value_mask;
}

}  // namespace

// Members choose references freely, so this hash must make collisions expensive to find.
SearchKey compute_reference_key(std::string_view member, std::string_view reference) {
  const Digest digest = compute_sha256({to_byte_view(member), to_byte_view("/"), to_byte_view(reference)});
  return (ByteReader(digest).read_value<uint64_t>() & ~key_value_mask) | tree_key_flag;
}

SearchKey compute_account_key(std::string_view account, std::string_view currency) {
  return compute_checksum(to_byte_view(account), compute_checksum(to_byte_view(currency))) &
         ~(key_value_mask | tree_key_flag);
}

SearchKey compute_member_key(std::string_view member) {
  return compute_checksum(to_byte_view(member)) & member_key_mask;
}

std::vector<uint64_t> list_member_index_markers() {
  std::vector<uint64_t> markers((UINT64_MAX >> member_prefix_shift) + 1);
  for (uint64_t prefix = 0; prefix < markers.size(); ++prefix)
    markers[prefix] = get_member_index_marker(prefix);
  return markers;
}

bool has_member_index_marker(std::span<const uint64_t> entries, SearchKey member_key) {
  return std::ranges::count(entries, get_member_index_marker(member_key >> member_prefix_shift)) > 0;
}

std::vector<uint16_t> find_key_values(std::span<const uint64_t> entries, SearchKey key) {
  std::vector<uint16_t> values;
  for (const uint64_t entry : entries) {
    if ((entry & ~key_value_mask) == key) values.push_back(entry & key_value_mask);
  }
  return values;
}

// A bitmap spares almost all entries the binary search.
void append_matching_entries(std::span<const uint64_t> entries, std::span<const uint64_t> keys,
                             uint64_t value_mask, std::vector<uint64_t>& matches) {
  constexpr uint64_t odd_multiplier = 0x9e37'79b9'7f4a'7c15;
  const unsigned bit_count = std::bit_width(keys.size()) + 6;
  const auto hash_key = [&](uint64_t key) { return key * odd_multiplier >> (64 - bit_count); };
  std::vector<bool> bitmap(size_t{1} << bit_count);
  for (const uint64_t key : keys) bitmap[hash_key(key)] = true;
  for (const uint64_t entry : entries) {
    const uint64_t key = entry & ~value_mask;
    if (bitmap[hash_key(key)] && std::ranges::binary_search(keys, key)) matches.push_back(entry);
  }
}

void append_key_table(std::span<const uint64_t> entries, EncodedSegment& segment) {
  const size_t bucket_count = std::bit_ceil(entries.size() / bucket_target_entry_count + 1);
  Bytes& object = segment.index_object;
  // A counting sort. Each offset moves from the start of its bucket to the end.
  std::vector<size_t> offsets(bucket_count + 1);
  offsets[0] = object.size();
  for (const uint64_t entry : entries) {
    offsets[get_bucket_index(entry, bucket_count) + 1] += sizeof entry;
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  const std::vector<size_t> bucket_offsets = offsets;
  object.resize(offsets.back());
  for (const uint64_t entry : entries) {
    size_t& offset = offsets[get_bucket_index(entry, bucket_count)];
    std::memcpy(&object[offset], &entry, sizeof entry);
    offset += sizeof entry;
  }
  segment.manifest.buckets = make_extents(object, bucket_offsets);
  segment.manifest.index_object = make_extent(object, 0, object.size());
}

}  // namespace lemark
