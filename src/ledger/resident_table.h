#pragma once

#include <cstddef>

#include "ledger/table_snapshot.h"

namespace lemark {

// A KeyedTable that is wholly in memory, such as the order of each stream.
//
// A change goes into the newest segment of a StateTable, which can undo it. A snapshot point seals that
// segment, and shares it with the builder. Later commits merge it into the other records, a part at a time.
template <typename Record>
class ResidentTable final : public KeyedTable<Record> {
 public:
  using Key = decltype(Record::key);
  // The records that one commit merges, unless a second sealed segment has committed.
  static constexpr size_t max_merge_count = 1024;

  explicit ResidentTable(uint64_t hash_seed) : merged_records_(hash_seed), changes_(hash_seed) {}

  const Record* find_record(const Key& key) const override {
    const uint64_t hash = changes_.hash_key(key);
    const Change* change = changes_.find_record(hash, key);
    if (change == nullptr) return merged_records_.find_record(hash, key);
    return change->erased_flag == 0 ? change : nullptr;
  }
  // The two stages of the cache misses of find_record, for a record that changes often.
  void prefetch_slot(const Key& key, PrefetchList& list) const {
    changes_.get_segment(0).prefetch_slot(changes_.hash_key(key), list);
  }
  void prefetch_record(const Key& key, PrefetchList& list) const {
    changes_.get_segment(0).prefetch_record(changes_.hash_key(key), list);
  }
  void store_record(const Record& record) override { changes_.store_record({record}); }
  void erase_record(const Key& key) override { changes_.store_record({{.key = key}, /*erased_flag=*/1}); }

  Savepoint get_savepoint() const { return changes_.get_savepoint(); }
  void roll_back_to(const Savepoint& savepoint) { changes_.roll_back_to(savepoint); }
  void commit_through(const Savepoint& savepoint) {
    changes_.commit_through(savepoint);
    while (changes_.count_removable_segments() > 1) merge_oldest_segment(SIZE_MAX);
    if (changes_.count_removable_segments() == 1) merge_oldest_segment(max_merge_count);
  }
  void scrub_memory(uint64_t step_number) const {
    merged_records_.scrub_memory(step_number);
    changes_.scrub_memory(step_number);
  }

  // Call it at each snapshot point.
  TableDelta capture_delta() {
    return {Record::table_number, sizeof(Key), sizeof(Record),
            [segment = changes_.seal_segment()] { return segment->encode_records(); }};
  }
  // Adds the records of a snapshot, before any change. Throws Error(invalid_argument) if one is truncated.
  void restore_records(ByteView encoded) {
    decode_records(merged_records_, encoded, [this](uint64_t hash, const Record& record) {
      merged_records_.insert_record(hash, record);
    });
  }

 private:
  struct Change : Record {
    TableDelta::ErasedFlag erased_flag = 0;
  };
  static_assert(offsetof(Record, key) == 0 &&
                sizeof(Change) == sizeof(Record) + sizeof(TableDelta::ErasedFlag));

  // The segment hides the records with its keys, so no lookup observes a partial merge.
  void merge_oldest_segment(size_t max_count) {
    const RecordTable<Change>& segment = changes_.get_segment(changes_.get_segment_count() - 1);
    const size_t change_count = segment.get_records().size();
    for (; merged_count_ < change_count && max_count > 0; ++merged_count_, --max_count) {
      const Change& change = segment.get_verified_record(merged_count_);
      const uint64_t hash = merged_records_.hash_key(change.key);
      if (change.erased_flag == 0) {
        merged_records_.store_record(hash, change);
      } else {
        merged_records_.erase_record(hash, change.key);
      }
    }
    if (merged_count_ < change_count) return;
    changes_.remove_oldest_segment();
    merged_count_ = 0;
  }

  RecordTable<Record> merged_records_;  // Only committed changes reach it.
  StateTable<Change> changes_;
  size_t merged_count_ = 0;  // Of the records of the oldest segment.
};

// A record type with secondary indexes specialises this, with a table that has the methods of ResidentTable.
template <typename Record>
struct TableSelector {
  using Table = ResidentTable<Record>;
};
template <typename Record>
using TableOf = typename TableSelector<Record>::Table;

// One table for each of Records.
template <typename... Records>
class ResidentTableList {
 public:
  static constexpr size_t table_count = sizeof...(Records);

  explicit ResidentTableList(uint64_t hash_seed) : tables_(TableOf<Records>(hash_seed)...) {
    static_assert(((count_tables(Records::table_number) == 1) && ...), "a table_number is used twice");
  }

  template <typename Record>
  TableOf<Record>& get_table() {
    return std::get<TableOf<Record>>(tables_);
  }
  // Returns false if no table has `table_number`.
  bool visit_table(TableNumber table_number, const auto& visit) {
    return ((Records::table_number == table_number && (visit(get_table<Records>()), true)) || ...);
  }
  // `list` is a ResidentTableList, constant or not.
  static void visit_tables(auto& list, const auto& visit) {
    std::apply([&](auto&... tables) { (visit(tables), ...); }, list.tables_);
  }

 private:
  static constexpr size_t count_tables(TableNumber number) {
    return std::ranges::count(std::array{recent_uses_table_number, Records::table_number...}, number);
  }

  std::tuple<TableOf<Records>...> tables_;
};

}  // namespace lemark
