#include "snapshot/key_levels.h"

#include <map>
#include <utility>

#include "common/bucket_sort.h"

namespace lemark {
namespace {

// Per level and new key. Uniform keys need at most half of it. Keys that were chosen for their hash leave a
// level above its capacity for a while, instead of delaying the snapshot.
constexpr uint64_t max_rewritten_key_count = 64;
// The probes of this many keys are in flight together. Each can hold a file open.
constexpr size_t max_concurrent_key_count = 32;

std::vector<PermanentKey> sort_distinct_keys(const std::vector<PermanentKey>& keys) {
  std::vector<PermanentKey> sorted = sort_by_buckets(keys, std::identity(), std::mem_fn(&PermanentKey::high));
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
  return sorted;
}

void visit_probe_groups(auto elements, const auto& visit_group) {
  for (size_t offset = 0; offset < elements.size(); offset += max_concurrent_key_count)
    visit_group(elements.subspan(offset, std::min(max_concurrent_key_count, elements.size() - offset)));
}

}  // namespace

// Changes the levels of one set.
class KeyLevels::Merger {
 public:
  Merger(KeyLevels& tree, KeySet set, const PieceStore& pieces, const KeyTreeLimits& limits)
      : set_(set),
        levels_(tree.levels_[set]),
        cursors_(tree.cursors_[set]),
        pieces_(pieces),
        limits_(limits) {}

  // `keys` is sorted and distinct.
  void add_keys(std::span<const PermanentKey> keys) {
    if (keys.empty()) return;
    rewrite_first_level(keys);
    for (uint8_t level = 0; level + 1U < key_level_count; ++level) {
      uint64_t key_count = count_keys(levels_[level]);
      written_key_count_ = 0;
      while (key_count > limits_[level].capacity_key_count &&
             written_key_count_ < max_rewritten_key_count * keys.size()) {
        key_count -= move_next_keys(level);
      }
    }
  }

 private:
  // A run starts at the cursor, where move_next_keys continues.
  void rewrite_first_level(std::span<const PermanentKey> new_keys) {
    Level& runs = levels_.front();
    const std::vector<PermanentKey> keys = merge_keys(runs, new_keys);
    const auto cursor = std::ranges::upper_bound(keys, cursors_.front());
    runs.clear();
    insert_runs(0, runs.end(), {keys.begin(), cursor});
    insert_runs(0, runs.end(), {cursor, keys.end()});
  }

  // Moves the part of the next run that belongs to one run of the next level. Returns its key count.
  size_t move_next_keys(uint8_t level) {
    Level& sources = levels_[level];
    auto source = std::ranges::upper_bound(sources, cursors_[level], {}, &LevelRun::first_key);
    if (source == sources.end()) source = sources.begin();
    Level& targets = levels_[level + 1];
    auto target = std::ranges::upper_bound(targets, source->first_key, {}, &LevelRun::first_key);
    if (target != targets.begin()) --target;
    const auto next_target = targets.empty() ? target : std::next(target);
    const bool is_partial = next_target != targets.end() && next_target->first_key <= source->last_key;

    // With `is_partial`, the last of these keys is the first that stays.
    std::vector<PermanentKey> keys =
        source->run->read_keys(source->first_key, is_partial ? next_target->first_key : source->last_key);
    if (is_partial) {
      KeyRunDescriptor remainder = *source;
      remainder.first_key = keys.back();
      keys.pop_back();
      remainder.key_count -= keys.size();
      *source = {remainder, source->run};
    } else {
      sources.erase(source);
    }
    cursors_[level] = keys.back();
    const std::vector<PermanentKey> merged = merge_keys({target, next_target}, keys);
    insert_runs(level + 1, targets.erase(target, next_target), merged);
    return keys.size();
  }

  // Returns the union of `new_keys` and the keys of the adjacent `runs`.
  static std::vector<PermanentKey> merge_keys(std::span<const LevelRun> runs,
                                              std::span<const PermanentKey> new_keys) {
    std::vector<PermanentKey> merged;
    merged.reserve(count_keys(runs) + new_keys.size());
    auto next_key = new_keys.begin();
    for (const LevelRun& entry : runs) {
      const std::vector<PermanentKey> old_keys = entry.run->read_keys(entry.first_key, entry.last_key);
      const auto end = std::ranges::upper_bound(new_keys, entry.last_key);
      std::set_union(old_keys.begin(), old_keys.end(), std::exchange(next_key, end), end,
                     std::back_inserter(merged));
    }
    merged.insert(merged.end(), next_key, new_keys.end());
    return merged;
  }

  static uint64_t count_keys(std::span<const LevelRun> runs) {
    uint64_t key_count = 0;
    for (const LevelRun& entry : runs) key_count += entry.key_count;
    return key_count;
  }

  // Writes `sorted_keys` as runs of equal size, and inserts them before `position`.
  void insert_runs(uint8_t level, Level::iterator position, std::span<const PermanentKey> sorted_keys) {
    written_key_count_ += sorted_keys.size();
    const KeyLevelLimits& limits = limits_[level];
    for (size_t run_count = (sorted_keys.size() + limits.max_run_key_count - 1) / limits.max_run_key_count;
         run_count > 0; --run_count) {
      const auto keys = sorted_keys.first(sorted_keys.size() / run_count);
      sorted_keys = sorted_keys.subspan(keys.size());
      const auto run = std::make_shared<const SortedKeyRun>(pieces_, keys, limits.filter_block_key_count);
      const KeyRunDescriptor descriptor{
          set_, level, keys.front(), keys.back(), static_cast<uint32_t>(keys.size()), run->get_piece()};
      position = std::next(levels_[level].emplace(position, descriptor, run));
    }
  }

  const KeySet set_;
  std::array<Level, key_level_count>& levels_;
  std::array<PermanentKey, key_level_count>& cursors_;
  const PieceStore& pieces_;
  const KeyTreeLimits& limits_;
  uint64_t written_key_count_ = 0;
};

KeyLevels::KeyLevels(const PieceStore& pieces, std::span<const KeyRunDescriptor> runs,
                     const KeyMergeCursors& cursors, const RunList& known_runs)
    : cursors_(cursors) {
  std::map<PieceId, std::shared_ptr<const SortedKeyRun>> runs_by_id;
  for (const auto& run : known_runs) runs_by_id[run->get_piece().id] = run;
  for (const KeyRunDescriptor& descriptor : runs) {
    auto& run = runs_by_id[descriptor.piece.id];
    if (!run) run = std::make_shared<const SortedKeyRun>(pieces, descriptor.piece);
    levels_[descriptor.set].at(descriptor.level).emplace_back(descriptor, run);
  }
}

void KeyLevels::add_keys(const PieceStore& pieces, const KeyLists& keys, const KeyTreeLimits& limits) {
  for (const KeySet set : all_key_sets)
    Merger(*this, set, pieces, limits).add_keys(sort_distinct_keys(keys[set]));
}

void KeyLevels::visit_runs(const auto& visit_run) const {
  for (const KeySet set : all_key_sets) {
    for (const Level& level : levels_[set]) std::ranges::for_each(level, visit_run);
  }
}

KeyLevels::RunList KeyLevels::list_runs() const {
  RunList runs;
  visit_runs([&](const LevelRun& entry) { runs.push_back(entry.run); });
  return runs;
}

std::vector<KeyRunDescriptor> KeyLevels::list_descriptors() const {
  std::vector<KeyRunDescriptor> descriptors;
  visit_runs([&](const KeyRunDescriptor& descriptor) { descriptors.push_back(descriptor); });
  return descriptors;
}

// The result depends only on the bounds of the two runs at which the search ends.
const SortedKeyRun* KeyLevels::locate_run(const Level& level, const PermanentKey& key) {
  const auto entry = std::ranges::lower_bound(level, key, {}, &LevelRun::last_key);
  if (entry != level.begin()) std::prev(entry)->verify_bounds();
  if (entry == level.end()) return nullptr;
  entry->verify_bounds();
  return entry->first_key <= key ? entry->run.get() : nullptr;
}

std::vector<SortedKeyRun::Probe> KeyLevels::probe_filters(KeySet set,
                                                          std::span<const PermanentKey> keys) const {
  std::vector<SortedKeyRun::Probe> matches;
  std::vector<SortedKeyRun::Probe> probes;
  for (const Level& level : levels_[set]) {
    if (level.empty()) continue;
    visit_probe_groups(keys, [&](std::span<const PermanentKey> group) {
      probes.clear();
      for (const PermanentKey& key : group) {
        const SortedKeyRun* run = locate_run(level, key);
        if (run == nullptr) continue;
        run->load_filter().prefetch_block(key);
        probes.push_back({run, key});
      }
      std::ranges::copy_if(probes, std::back_inserter(matches), [](const SortedKeyRun::Probe& probe) {
        return probe.run->load_filter().matches_key(probe.key);
      });
    });
  }
  return matches;
}

std::vector<PermanentKey> KeyLevels::find_keys(KeySet set, std::span<const PermanentKey> keys) const {
  std::vector<SortedKeyRun::Probe> probes = probe_filters(set, keys);
  // All payments of a message look up its key. The stable sort makes their probes of one run adjacent.
  std::ranges::stable_sort(probes, {}, &SortedKeyRun::Probe::key);
  probes.erase(std::unique(probes.begin(), probes.end()), probes.end());
  std::vector<PermanentKey> found_keys;
  visit_probe_groups(std::span(probes), [&](std::span<const SortedKeyRun::Probe> group) {
    SortedKeyRun::find_keys(group, found_keys);
  });
  found_keys.erase(std::unique(found_keys.begin(), found_keys.end()), found_keys.end());
  return found_keys;
}

}  // namespace lemark
