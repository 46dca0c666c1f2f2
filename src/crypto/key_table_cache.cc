#include "crypto/key_table_cache.h"

#include <algorithm>

namespace lemark {

void KeyTableCache::register_key(const PublicKey& public_key, KeyUsage usage) {
  const std::scoped_lock lock(mutex_);
  entries_.try_emplace(std::bit_cast<ed25519::Words>(public_key),
                       Entry{.use_count = usage == KeyUsage::long_term ? uses_per_admission - 1 : 0});
}

bool KeyTableCache::admit_entry(Entry& entry) {
  if (admitted_entries_.size() == max_table_count_) {
    const auto least_used = std::ranges::min_element(admitted_entries_, {}, &Entry::use_count);
    // The factor keeps keys of similar frequency from evicting one another.
    if (entry.use_count <= 2 * (*least_used)->use_count) return false;
    (*least_used)->is_admitted = false;
    (*least_used)->table = nullptr;
    admitted_entries_.erase(least_used);
  }
  entry.is_admitted = true;
  admitted_entries_.push_back(&entry);
  return true;
}

void KeyTableCache::find_tables(std::span<const SignatureCheck> checks, std::span<SharedTable> tables) {
  if (std::ranges::count(tables, nullptr) == 0) return;
  std::vector<std::pair<PublicKey, Entry*>> due_entries;
  std::unique_lock lock(mutex_);
  for (size_t index = 0; index < checks.size(); ++index) {
    if (tables[index]) continue;
    const auto found = entries_.find(std::bit_cast<ed25519::Words>(*checks[index].public_key));
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    tables[index] = entry.table;
    if (++entry.use_count % uses_per_admission == 0 && !entry.is_admitted && admit_entry(entry)) {
      due_entries.emplace_back(*checks[index].public_key, &entry);
    }
    if (++total_use_count_ % uses_per_decay == 0) {
      for (auto& [public_key, decayed] : entries_) decayed.use_count /= 2;
    }
  }
  lock.unlock();
  if (due_entries.empty()) return;
  run_task_([this, due_entries = std::move(due_entries)] {
    for (const auto& [public_key, entry] : due_entries) {
      SharedTable table = ed25519::build_key_table(public_key, table_size_);
      const std::scoped_lock table_lock(mutex_);
      if (entry->is_admitted) entry->table = std::move(table);
    }
  });
}

}  // namespace lemark
