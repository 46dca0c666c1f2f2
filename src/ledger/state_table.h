#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "ledger/record_table.h"

namespace lemark {

// A state of a StateTable. The counts include what the table has removed since its creation.
struct Savepoint {
  size_t segment_count = 0;
  size_t record_count = 0;  // In the newest segment.
  size_t replaced_count = 0;

  // Of two states in one history, the later is not less.
  auto operator<=>(const Savepoint&) const = default;
};

template <typename Record>
using SharedSegment = std::shared_ptr<const RecordTable<Record>>;

// Keyed records of the replicated state, with rollback and memory checksums. They are in segments, of which
// only the newest changes, so a snapshot shares the others without a copy. A key has at most one record in
// each segment.
template <typename Record>
class StateTable {
 public:
  using Segment = RecordTable<Record>;
  using Key = typename Segment::Key;

  explicit StateTable(uint64_t hash_seed)
      : hash_seed_(hash_seed), segments_{std::make_shared<Segment>(hash_seed)} {}

  uint64_t hash_key(const Key& key) const { return hash_record_key(key, hash_seed_); }
  void prefetch_slot(uint64_t hash) const {
    for (const auto& segment : segments_) segment->prefetch_slot(hash);
  }
  void prefetch_slot(uint64_t hash, PrefetchList& list) const {
    for (const auto& segment : segments_) segment->prefetch_slot(hash, list);
  }
  bool is_empty() const { return std::ranges::all_of(segments_, &Segment::is_empty); }
  // Returns the newest record of `key`, or nullptr.
  const Record* find_record(uint64_t hash, const Key& key) const {
    return find_newest_match(hash, key, [](const Record&) { return true; });
  }
  // The same among the records whose field `index` is at most `max_index`.
  const Record* find_record(uint64_t hash, const Key& key, LogIndex max_index) const {
    return find_newest_match(hash, key, [&](const Record& record) { return record.index <= max_index; });
  }
  // The same among the records that uncommitted changes have replaced, but the oldest.
  const Record* find_replaced_record(const Key& key, LogIndex max_index) const {
    for (const ReplacedRecord& replaced : replaced_records_) {
      replaced.verify_checksum();
      if (replaced.record.key == key && replaced.record.index <= max_index) return &replaced.record;
    }
    return nullptr;
  }
  [[gnu::flatten]] void store_record(uint64_t hash, const Record& record) {
    if (const auto replaced = segments_.back()->store_record(hash, record)) {
      const size_t segment_count = count_all_segments();
      replaced_records_.push_back(
          {*replaced, segment_count, segment_count + compute_record_checksum(*replaced)});
    }
  }
  void store_record(const Record& record) { store_record(hash_key(record.key), record); }
  // Requires that the newest segment has no record with its key.
  void insert_record(uint64_t hash, const Record& record) { segments_.back()->insert_record(hash, record); }
  // Changes nothing if the newest segment has a record with its key.
  void store_new_record(const Record& record) {
    const uint64_t hash = hash_key(record.key);
    Segment& segment = *segments_.back();
    if (segment.find_record(hash, record.key) == nullptr) segment.insert_record(hash, record);
  }

  size_t get_segment_count() const { return segments_.size(); }
  // The newest segment has `age` 0.
  const Segment& get_segment(size_t age) const { return *segments_[segments_.size() - 1 - age]; }
  // Copies only the newest segment. The result is valid unless a rollback makes its segment the newest again.
  SharedSegment<Record> share_segment(size_t age) const {
    return age == 0 ? std::make_shared<Segment>(get_segment(0)) : segments_[segments_.size() - 1 - age];
  }
  // Starts a segment, and returns the previous one.
  SharedSegment<Record> seal_segment() {
    segments_.push_back(std::make_shared<Segment>(hash_seed_, get_segment(0).get_records().size()));
    return share_segment(1);
  }
  // Only for a restore. `segment` is newer than the other sealed ones, and has the same hash seed.
  void insert_sealed_segment(Segment segment) {
    segments_.insert(std::prev(segments_.end()), std::make_shared<Segment>(std::move(segment)));
  }
  // The oldest segments, which are sealed in the committed state.
  size_t count_removable_segments() const { return committed_.segment_count - removed_segment_count_ - 1; }
  void remove_oldest_segment() {
    LEMARK_CHECK(count_removable_segments() > 0, "segment {} is not sealed in the committed state",
                 removed_segment_count_);
    segments_.erase(segments_.begin());
    ++removed_segment_count_;
  }

  Savepoint get_savepoint() const {
    return {count_all_segments(), get_segment(0).get_records().size(),
            committed_.replaced_count + replaced_records_.size()};
  }
  // Both take a savepoint at or after the committed one.
  void roll_back_to(const Savepoint& savepoint) {
    LEMARK_CHECK(savepoint >= committed_,
                 "a rollback to segment {} with {} records undoes a committed change",
                 savepoint.segment_count, savepoint.record_count);
    for (; get_savepoint().replaced_count > savepoint.replaced_count; replaced_records_.pop_back()) {
      const ReplacedRecord& replaced = replaced_records_.back();
      replaced.verify_checksum();
      segments_.resize(replaced.segment_count - removed_segment_count_);
      segments_.back()->store_record(hash_key(replaced.record.key), replaced.record);
    }
    segments_.resize(savepoint.segment_count - removed_segment_count_);
    segments_.back()->truncate_to(savepoint.record_count);
  }
  void commit_through(const Savepoint& savepoint) {
    for (size_t count = committed_.replaced_count; count < savepoint.replaced_count; ++count)
      replaced_records_.pop_front();
    committed_ = savepoint;
  }

  // Checks a bounded part of the table, and with consecutive values of `step_number` all of it.
  void scrub_memory(uint64_t step_number) const {
    get_segment(step_number % segments_.size()).scrub_memory(step_number / segments_.size());
  }

 private:
  struct ReplacedRecord {
    Record record;
    size_t segment_count = 0;  // As in Savepoint.
    uint64_t checksum = 0;

    void verify_checksum() const {
      require_intact(checksum == segment_count + compute_record_checksum(record),
                     "the list of changes of an uncommitted frame");
    }
  };

  const Record* find_newest_match(uint64_t hash, const Key& key, const auto& is_match) const {
    for (size_t age = 0; age < segments_.size(); ++age) {
      const Record* record = get_segment(age).find_record(hash, key);
      if (record != nullptr && is_match(*record)) return record;
    }
    return nullptr;
  }
  size_t count_all_segments() const { return removed_segment_count_ + segments_.size(); }

  uint64_t hash_seed_;
  std::vector<std::shared_ptr<Segment>> segments_;  // Oldest first.
  size_t removed_segment_count_ = 0;
  std::deque<ReplacedRecord> replaced_records_;  // Since committed_.
  Savepoint committed_{.segment_count = 1};
};

}  // namespace lemark
