#pragma once

#include <numeric>

#include "common/codec.h"
#include "common/memory_corruption.h"
#include "ledger/prefetch.h"
#include "ledger/stored_keys.h"
#include "snapshot/filter_array.h"

namespace lemark {

// A blocked Bloom filter of permanent keys. A key sets one bit in each of the 7 words of a cache line. The
// eighth word is their sum, which every probe checks, so corrupt memory cannot hide a key.
class KeyFilter {
 public:
  static constexpr size_t block_bytes = 64;

  // Appends the filter of `keys`, which is not empty.
  static void append_filter(std::span<const PermanentKey> keys, size_t block_key_count, Bytes& output) {
    std::vector<Block> blocks((keys.size() - 1) / block_key_count + 1);
    for (const PermanentKey& key : keys) {
      Block& block = blocks[locate_block(key, blocks.size())];
#pragma GCC unroll 7
      for (size_t word = 0; word < word_count; ++word) block.words[word] |= select_bit(key, word);
    }
    for (Block& block : blocks) block.checksum = block.compute_checksum();
    ByteWriter(output).write_raw(get_object_bytes(blocks));
  }

  // With an empty `encoded`, the filter matches every key.
  explicit KeyFilter(ByteView encoded = {}) : blocks_(encoded.size() / block_bytes) {
    ByteReader reader(encoded);
    blocks_.visit_chunks(
        [&](std::span<uint8_t> chunk) { std::ranges::copy(reader.read_raw(chunk.size()), chunk.data()); });
  }

  void prefetch_block(const PermanentKey& key) const {
    if (blocks_.size() > 0) prefetch_address(&blocks_[locate_block(key, blocks_.size())]);
  }

  // Throws MemoryCorruption.
  bool matches_key(const PermanentKey& key) const {
    if (blocks_.size() == 0) return true;
    const Block& block = blocks_[locate_block(key, blocks_.size())];
    require_intact(block.checksum == block.compute_checksum(), "a filter of the permanent keys");
    uint64_t missing_bits = 0;
    for (size_t word = 0; word < word_count; ++word)
      missing_bits |= select_bit(key, word) & ~block.words[word];
    return missing_bits == 0;
  }

 private:
  static constexpr size_t word_count = 7;

  struct Block {
    std::array<uint64_t, word_count> words;
    uint64_t checksum;

    // It starts at 1, so that a zeroed block is corrupt.
    uint64_t compute_checksum() const { return std::accumulate(words.begin(), words.end(), uint64_t{1}); }
  };
  static_assert(sizeof(Block) == block_bytes);

  // The keys of a run share their first bits, so both functions use the last ones.
  static size_t locate_block(const PermanentKey& key, size_t block_count) {
    return uint64_t{key.low} * block_count >> 32;
  }
  static uint64_t select_bit(const PermanentKey& key, size_t word) {
    return uint64_t{1} << (key.high >> 6 * word) % 64;
  }

  FilterArray<Block> blocks_;
};

}  // namespace lemark
