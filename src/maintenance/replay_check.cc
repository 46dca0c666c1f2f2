#include "maintenance/replay_check.h"

#include <algorithm>

namespace lemark {
namespace {

bool depends_on_record(const TransferResult& result) {
  return result.disposition == Disposition::retry ||
         (result.disposition == Disposition::appended && result.result.outcome == Outcome::duplicate);
}

}  // namespace

BatchLookup ReplayCheck::look_up_frame(const Frame& frame, std::span<const SharedBatch> batches,
                                       BatchLookup lookup) {
  assumed_keys_.clear();
  const SharedStoredReferences& stored = ledger_.get_stored_references();
  // Execution rejects a frame whose results are malformed or too few.
  const auto decoded = capture_error([&] { return decode_results(frame.results.get_view()); });
  const auto* results = std::get_if<std::vector<TransferResult>>(&decoded);
  if (stored == nullptr || results == nullptr || std::ranges::any_of(*results, depends_on_record)) {
    return look_up_batches(stored, batches);
  }
  lookup.source = stored;
  auto result = results->begin();
  for (const RecordKey& key : lookup.identity_keys) {
    if (result != results->end() && (result++)->disposition == Disposition::appended)
      assumed_keys_.push_back(key);
  }
  return lookup;
}

void ReplayCheck::confirm_frames_through(LogIndex last_index) {
  while (!frames_.empty() && frames_.front().last_id.index <= last_index) frames_.pop_front();
}

void ReplayCheck::accept_frame(EntryId last_id) {
  confirm_frames_through(consensus_.get_commit_id().index);
  if (assumed_keys_.empty()) return;
  frames_.push_back({last_id, ledger_.get_retention_horizon(), std::exchange(assumed_keys_, {})});
}

void ReplayCheck::remove_decided_frames() {
  std::erase_if(frames_, [&](const UncheckedFrame& frame) {
    return frame.last_id.index <= consensus_.get_commit_id().index ||
           !consensus_.get_terms().holds_entry(frame.last_id);
  });
}

void ReplayCheck::make_progress() {
  if (frames_.empty()) return;
  remove_decided_frames();
  if (frames_.empty() || is_running_ || conditions_.is_repairing()) return;
  is_running_ = true;
  std::vector<RecordKey> keys;
  for (const UncheckedFrame& frame : frames_) keys.insert(keys.end(), frame.keys.begin(), frame.keys.end());
  runtime_.submit_job(
      JobQueue::history,
      [this, keys = std::move(keys), stored = ledger_.get_stored_references()]() -> Completion {
        return [this, records = try_lookup([&] { return stored->find_records(keys); })] {
          is_running_ = false;
          if (records) check_records(*records);
        };
      });
}

void ReplayCheck::check_records(const std::vector<ReferenceRecord>& records) {
  remove_decided_frames();
  BatchLookup lookup{.records = records};
  std::ranges::sort(lookup.records, {}, &ReferenceRecord::key);
  for (const UncheckedFrame& frame : frames_) {
    for (const RecordKey& key : frame.keys) {
      const ReferenceRecord* record = lookup.find_record(key);
      if (record == nullptr || record->created_at < frame.retention_horizon) continue;
      throw_error(ErrorCode::corrupt_data,
                  "the stored frame that ends at index {} is forged: it repeats the transfer at index {}; "
                  "move {} aside to recover from the peers",
                  frame.last_id.index, record->index, runtime_.options.data_directory.string());
    }
  }
  frames_.clear();
}

}  // namespace lemark
