#include "snapshot_replication/replay_check.h"

#include <algorithm>

namespace lemark {
namespace {

bool depends_on_record(const TransferResult& result) {
  return result.disposition == Disposition::retry || result.disposition >= Disposition::reference_used ||
         (result.disposition == Disposition::appended && result.result.outcome == Outcome::duplicate);
}

// True if an expired record can affect the state after `frame`, although no result depends on it.
bool may_displace_record(const Ledger& ledger, const Frame& frame) {
  LedgerTime time = ledger.get_time_state();
  time.advance_to(std::max(time.ledger_time, frame.header.ledger_time),
                  ledger.get_configuration()->duplicate_window_seconds, frame.version);
  return !frame.control_entries.empty() || time.get_final_horizon() < time.retention_horizon;
}

}  // namespace

BatchLookup ReplayCheck::look_up_frame(const Frame& frame, std::span<const SharedBatch> batches,
                                       BatchLookup lookup) {
  assumed_keys_.clear();
  assumed_permanent_keys_ = {};
  const SharedStoredReferences& stored = ledger_.get_stored_references();
  // Execution rejects a frame whose results are malformed or too few.
  const auto decoded = capture_error([&] { return decode_results(frame.results.get_view()); });
  const auto* results = std::get_if<std::vector<TransferResult>>(&decoded);
  if (stored == nullptr || results == nullptr || std::ranges::any_of(*results, depends_on_record) ||
      std::ranges::any_of(lookup.transfer_keys, &TransferKeys::has_searched_id) ||
      may_displace_record(ledger_, frame)) {
    return look_up_batches(stored, batches);
  }
  lookup.source = stored;
  for (size_t offset = 0; offset < std::min(results->size(), lookup.identity_keys.size()); ++offset) {
    if ((*results)[offset].disposition != Disposition::appended) continue;
    assumed_keys_.push_back(lookup.identity_keys[offset]);
    if (frame.version < format_version_4) continue;
    TransferKeys keys = lookup.transfer_keys[offset];
    if (keys.reference_key != assumed_keys_.back()) assumed_keys_.push_back(keys.reference_key);
    // A message can continue after the snapshot that holds its key.
    if (keys.message_key && ledger_.has_recent_message(*keys.message_key))
      lookup.stored_keys.names.push_back(*std::exchange(keys.message_key, std::nullopt));
    append_required_keys(keys, assumed_permanent_keys_);
  }
  std::ranges::sort(lookup.stored_keys.names);
  return lookup;
}

void ReplayCheck::confirm_frames_through(LogIndex last_index) {
  while (!frames_.empty() && frames_.front().last_id.index <= last_index) frames_.pop_front();
}

void ReplayCheck::accept_frame(EntryId last_id) {
  confirm_frames_through(consensus_.get_commit_id().index);
  if (assumed_keys_.empty()) return;
  status_.is_checked = false;
  frames_.push_back({last_id, ledger_.get_retention_horizon(), std::exchange(assumed_keys_, {}),
                     std::exchange(assumed_permanent_keys_, {})});
}

void ReplayCheck::remove_decided_frames() {
  std::erase_if(frames_, [&](const UncheckedFrame& frame) {
    return frame.last_id.index <= consensus_.get_commit_id().index ||
           !consensus_.get_terms().holds_entry(frame.last_id);
  });
}

void ReplayCheck::make_progress() {
  if (status_.is_checked) return;
  remove_decided_frames();
  runtime_.publish_flag(status_.is_checked, frames_.empty());
  if (frames_.empty() || is_running_ || runtime_.status.snapshots.is_repairing) return;
  is_running_ = true;
  std::vector<RecordKey> keys;
  KeyLists permanent_keys;
  for (const UncheckedFrame& frame : frames_) {
    keys.insert(keys.end(), frame.keys.begin(), frame.keys.end());
    for (const KeySet set : all_key_sets)
      std::ranges::copy(frame.permanent_keys[set], std::back_inserter(permanent_keys[set]));
  }
  auto look_up = [keys = std::move(keys), permanent_keys = std::move(permanent_keys),
                  stored = ledger_.get_stored_references()] {
    BatchLookup lookup{.records = stored->find_records(keys)};
    std::ranges::sort(lookup.records, {}, &ReferenceRecord::key);
    for (const KeySet set : all_key_sets)
      lookup.stored_keys[set] = stored->find_keys(set, permanent_keys[set]);
    return lookup;
  };
  runtime_.submit_job(JobQueue::history, [this, look_up = std::move(look_up)]() -> Completion {
    return [this, lookup = try_lookup(look_up)] {
      is_running_ = false;
      if (lookup) check_lookup(*lookup);
    };
  });
}

void ReplayCheck::check_lookup(const BatchLookup& lookup) {
  remove_decided_frames();
  for (const UncheckedFrame& frame : frames_) {
    const auto reject_frame = [&](std::string_view original) {
      throw_error(ErrorCode::corrupt_data,
                  "the stored frame that ends at index {} is forged: it repeats {}; "
                  "move {} aside to recover from the peers",
                  frame.last_id.index, original, runtime_.options.data_directory.string());
    };
    for (const RecordKey& key : frame.keys) {
      const ReferenceRecord* record = lookup.find_record(key);
      if (record == nullptr || record->created_at < frame.retention_horizon) continue;
      reject_frame(fmt::format("the transfer at index {}", record->index));
    }
    for (const KeySet set : all_key_sets) {
      for (const PermanentKey& key : frame.permanent_keys[set]) {
        if (std::ranges::binary_search(lookup.stored_keys[set], key)) reject_frame("a permanent key");
      }
    }
  }
  frames_.clear();
}

}  // namespace lemark
