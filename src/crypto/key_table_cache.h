#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "crypto/ed25519_verifier.h"
#include "crypto/known_keys.h"

namespace lemark {

// The tables of the most used registered keys. Thread-safe.
class KeyTableCache {
 public:
  using SharedTable = std::shared_ptr<const ed25519::KeyTable>;

  // A key without a table is considered for one after this many uses, which cost about twice as much as
  // building it. So a short-lived process builds none.
  static constexpr uint32_t uses_per_admission = 64;
  // All use counts are halved after this many uses, so that a retired key loses its table to an active one.
  static constexpr uint32_t uses_per_decay = 1 << 20;

  using Task = std::function<void()>;

  // `run_task` builds the tables that one call makes due, and may do so on another thread while the cache
  // lives.
  explicit KeyTableCache(
      size_t max_table_count, ed25519::TableSize table_size = ed25519::TableSize::large,
      std::function<void(const Task&)> run_task = [](const Task& task) { task(); })
      : max_table_count_(max_table_count), table_size_(table_size), run_task_(std::move(run_task)) {}

  void register_key(const PublicKey& public_key, KeyUsage usage = KeyUsage::unknown);
  // For each null element of `tables`, counts a use of that check's key, and sets the element if the key has
  // a table. Builds the tables that became due, without blocking other callers.
  void find_tables(std::span<const SignatureCheck> checks, std::span<SharedTable> tables);

 private:
  struct Entry {
    uint32_t use_count = 0;
    bool is_admitted = false;
    SharedTable table;  // Null unless admitted and built.
  };

  bool admit_entry(Entry& entry);

  const size_t max_table_count_;
  const ed25519::TableSize table_size_;
  const std::function<void(const Task&)> run_task_;
  std::mutex mutex_;
  std::map<ed25519::Words, Entry> entries_;  // By public key. Never erased.
  std::vector<Entry*> admitted_entries_;
  uint64_t total_use_count_ = 0;
};

}  // namespace lemark
