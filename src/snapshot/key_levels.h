#pragma once

// The permanent keys of a snapshot form one leveled merge tree per KeySet. The runs of a level have disjoint
// key ranges, so a lookup probes one run per level. New keys enter level 0. A level that exceeds its capacity
// moves keys to the next one, in key order from where it last stopped, and one target run at a time. So the
// work of a snapshot follows its new keys, however many are stored. The tree is a deterministic function of
// the ledger, which lets every replica compute the same digests.

#include "snapshot/sorted_key_run.h"

namespace lemark {

struct KeyLevelLimits {
  uint64_t capacity_key_count;
  uint32_t max_run_key_count;
  uint32_t filter_block_key_count;  // 0 for a level without filters.
};

constexpr size_t key_level_count = 8;
using KeyTreeLimits = std::array<KeyLevelLimits, key_level_count>;

// Part of manifest version 4. journal/permanent-key-store.md derives the values.
constexpr KeyTreeLimits version_4_key_limits = {{{uint64_t{1} << 20, 1U << 18, 16},
                                                 {uint64_t{1} << 23, 1U << 18, 16},
                                                 {uint64_t{1} << 26, 1U << 18, 24},
                                                 {uint64_t{1} << 29, 1U << 18, 32},
                                                 {uint64_t{1} << 32, 1U << 18, 44},
                                                 {uint64_t{1} << 37, 1U << 22, 0},
                                                 {uint64_t{1} << 42, 1U << 22, 0},
                                                 {UINT64_MAX, 1U << 22, 0}}};

struct KeyRunDescriptor {
  KeySet set = KeySet::names;
  uint8_t level = 0;
  // The keys of the piece before `first_key` have moved to the next level, and `key_count` omits them.
  PermanentKey first_key;
  PermanentKey last_key;
  uint32_t key_count = 0;
  KeyPiece piece;

  static auto tie_fields(auto& self) {
    return std::tie(self.set, self.level, self.first_key, self.last_key, self.key_count, self.piece);
  }
};

// For each level, the last key that it has moved to the next one.
using KeyMergeCursors = PerKeySet<std::array<PermanentKey, key_level_count>>;

// A copy shares the runs. Const methods are thread-safe.
class KeyLevels final : public StoredKeys {
 public:
  using RunList = std::vector<std::shared_ptr<const SortedKeyRun>>;

  KeyLevels() = default;
  // `runs` is a result of list_descriptors. Each summary is loaded at its first use, unless `known_runs` has
  // its run.
  KeyLevels(const PieceStore& pieces, std::span<const KeyRunDescriptor> runs, const KeyMergeCursors& cursors,
            const RunList& known_runs = {});

  // After an Error, discard the tree. Only tests and benchmarks pass other `limits`.
  void add_keys(const PieceStore& pieces, const KeyLists& keys,
                const KeyTreeLimits& limits = version_4_key_limits);

  // Both are ordered by set, level and key.
  RunList list_runs() const;
  std::vector<KeyRunDescriptor> list_descriptors() const;
  const KeyMergeCursors& get_cursors() const { return cursors_; }
  std::vector<PermanentKey> find_keys(KeySet set, std::span<const PermanentKey> keys) const override;

 private:
  struct LevelRun : KeyRunDescriptor {
    LevelRun(const KeyRunDescriptor& descriptor, std::shared_ptr<const SortedKeyRun> stored_run)
        : KeyRunDescriptor(descriptor), run(std::move(stored_run)) {}

    uint64_t sum_bounds() const {
      return sum_words(first_key.high, first_key.low, last_key.high, last_key.low);
    }
    void verify_bounds() const { require_intact(checksum == sum_bounds(), "a range of the permanent keys"); }

    std::shared_ptr<const SortedKeyRun> run;
    uint64_t checksum = sum_bounds();
  };
  using Level = std::vector<LevelRun>;  // In key order.
  class Merger;

  // Returns the run whose range has `key`, or nullptr.
  static const SortedKeyRun* locate_run(const Level& level, const PermanentKey& key);
  // Returns a probe for each run whose filter matches one of `keys`, level by level.
  std::vector<SortedKeyRun::Probe> probe_filters(KeySet set, std::span<const PermanentKey> keys) const;
  void visit_runs(const auto& visit_run) const;

  PerKeySet<std::array<Level, key_level_count>> levels_;
  KeyMergeCursors cursors_;
};

}  // namespace lemark
