#include "snapshot_replication/window_key_reader.h"

#include <algorithm>

#include "ledger/permanent_keys.h"

namespace lemark {
namespace {

// 160 MiB. Half of it far exceeds the records of one import.
constexpr size_t max_cached_record_count = size_t{1} << 22;

}  // namespace

void WindowKeyReader::scan_runs(const PieceStore& pieces, const Snapshot& snapshot, IndexRange range) {
  *this = {};
  const auto is_outside_range = [&](const ReferenceRecord& record) {
    return record.index < range.first_index || record.index > range.last_index;
  };
  std::vector<ReferenceRecord> records;
  std::vector<ReferenceRecord> child_records;
  for (const RunTreeDescriptor::Run& descriptor : snapshot.manifest.references.runs) {
    const ReferenceRun run(pieces, descriptor);
    for (uint32_t child = 0; child < run_child_count; ++child) {
      child_records.clear();
      run.read_records(run.load_filter().locate_child(child), child_records);
      std::ranges::remove_copy_if(child_records, std::back_inserter(records), is_outside_range);
    }
    if (records.size() <= max_cached_record_count) continue;
    const auto first_excluded = records.begin() + max_cached_record_count / 2;
    std::ranges::nth_element(records, first_excluded, {}, &ReferenceRecord::index);
    range.last_index = first_excluded->index - 1;
    std::erase_if(records, is_outside_range);
  }
  std::ranges::sort(records, {}, &ReferenceRecord::index);
  snapshot_index_ = snapshot.id.last_id.index;
  cached_range_ = range;
  records_ = std::move(records);
}

void WindowKeyReader::append_keys(const PieceStore& pieces, const Snapshot& snapshot, IndexRange range,
                                  LogIndex limit_index, std::vector<PermanentKey>& keys) {
  const auto is_cached = [&] {
    return snapshot_index_ != 0 && intersect_ranges(range, cached_range_) == range;
  };
  if (!is_cached()) scan_runs(pieces, snapshot, {range.first_index, std::max(range.last_index, limit_index)});
  LEMARK_CHECK(is_cached(), "the cache ends at index {}, before last_index {}", cached_range_.last_index,
               range.last_index);
  // A conflict record is indistinguishable from an identity record. No reference has its key.
  for (auto record = std::ranges::lower_bound(records_, range.first_index, {}, &ReferenceRecord::index);
       record != records_.end() && record->index <= range.last_index; ++record)
    keys.push_back(to_permanent_key(record->key));
}

}  // namespace lemark
