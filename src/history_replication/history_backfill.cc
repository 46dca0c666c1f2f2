#include "history_replication/history_backfill.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/archived_anchor.h"

namespace lemark {
namespace {

// Each task uses about one core, and holds up to a segment in memory.
constexpr size_t max_task_count = 5;
constexpr Duration base_request_timeout = std::chrono::seconds(1);
constexpr uint64_t max_timeout_multiple = 16;
constexpr Duration round_interval = std::chrono::milliseconds(250);
// An object that is unreadable for longer, in an archive that answers, counts as lost.
constexpr Duration max_read_error_duration = std::chrono::seconds(30);

std::optional<LogIndex> find_version_4_index(const Ledger& ledger) {
  if (ledger.get_committed_time_state().confirmed_time == 0) return std::nullopt;
  return ledger.get_committed_key_import().target_index + 1;
}

// While `source` has entry `missing_index`, a peer can prove `candidates`, so their absence counts as an
// outage.
MerkleFrontier find_segment_start(HistorySource& source, IndexRange candidates,
                                  std::optional<LogIndex> missing_index) {
  try {
    return source.find_segment_start(candidates);
  } catch (const Error& error) {
    if (!missing_index) throw;
    source.read_frames(*missing_index);
    throw Error(ErrorCode::unavailable, error.what());
  }
}

}  // namespace

template <typename Value>
Callback<Value> HistoryBackfill::bind_attempt(std::function<void(Value)> handle_value) {
  return [this, number = attempt_number_, handle_value = std::move(handle_value)](Result<Value> result) {
    if (!attempt_ || number != attempt_number_) return;
    if (const auto* error = std::get_if<Error>(&result)) return fail_attempt(*error);
    try {
      handle_value(std::get<Value>(std::move(result)));
    } catch (const Error& error) {
      return fail_attempt(error);
    }
    if (attempt_) advance_attempt();
  };
}

template <typename Value>
void HistoryBackfill::run_job(std::function<Value()> compute_value, Callback<Value> callback) {
  ++running_job_count_;
  runtime_.submit_job(JobQueue::history, [this, compute_value, callback]() -> Completion {
    return [this, callback, result = capture_error(compute_value)]() mutable {
      --running_job_count_;
      callback(std::move(result));
    };
  });
}

// The log yields entries only from the start of a range on, so a failed round restores the whole range.
std::vector<IndexRange> HistoryBackfill::list_missing_ranges() const {
  const LogIndex pending_index = failed_round_count_ == 0 ? catalog_adopter_.get_pending_index() : 0;
  std::vector<IndexRange> ranges = history_.get_missing_ranges();
  std::erase_if(ranges, [&](IndexRange range) { return range.last_index <= pending_index; });
  if (!ranges.empty()) ranges.front() = intersect_ranges(ranges.front(), {pending_index + 1, UINT64_MAX});
  return history_.get_lost_ranges().split_ranges(ranges);
}

void HistoryBackfill::handle_tick() {
  const auto holds_attempt = [&](IndexRange range) {
    return range.contains_index(attempt_->unassigned_range.last_index);
  };
  if (attempt_ && !attempt_->is_repair && attempt_->unassigned_range.get_entry_count() > 0 &&
      std::ranges::none_of(history_.get_missing_ranges(), holds_attempt)) {
    attempt_.reset();  // Its range has been adopted.
  }
  if (attempt_) return advance_attempt();
  if (running_job_count_ > 0 || runtime_.get_time() < next_attempt_time_) return;
  const History& history = history_;
  const std::vector<IndexRange> missing = list_missing_ranges();
  const std::vector<IndexRange> damaged = history.list_repairable_ranges();
  if (missing.empty() && damaged.empty()) return;
  // After a failed round the next older range gets a turn, so that one lost range blocks no other.
  std::vector<std::pair<IndexRange, bool>> ranges;
  for (const IndexRange range : missing) ranges.emplace_back(range, false);
  for (const IndexRange range : damaged) ranges.emplace_back(range, true);
  std::ranges::sort(ranges, std::greater(), [](const auto& entry) { return entry.first.last_index; });
  // A range without an anchor is verified against its successor, so it gets no turn while that is absent too.
  for (size_t position = ranges.size() - 1; position > 0; --position) {
    const LogIndex last_index = ranges[position].first.last_index;
    if (last_index + 1 == ranges[position - 1].first.first_index &&
        history.get_lost_ranges().find_anchor(last_index) == nullptr) {
      ranges.erase(ranges.begin() + static_cast<ptrdiff_t>(position));
    }
  }
  range_count_ = ranges.size();
  if (abandon_lost_ranges(ranges)) return;
  const auto [range, is_repair] = ranges[failed_round_count_ % ranges.size()];
  start_attempt(range, is_repair);
}

bool HistoryBackfill::abandon_lost_ranges(std::span<const std::pair<IndexRange, bool>> ranges) {
  // An archive that does not answer may still have the entries, and so may a catalog that awaits its
  // adoption.
  if (!has_exhausted_sources() || catalog_adopter_.get_pending_index() > 0 ||
      archive_miss_count_ < 2 * range_count_ * runtime_.options.history.archives.size())
    return false;
  bool has_abandoned_range = false;
  for (const auto& [range, is_repair] : ranges) {
    for (const IndexRange signed_range : history_.get_lost_ranges().get_signed_ranges()) {
      const IndexRange part = intersect_ranges(range, signed_range);
      // The backfill fails at the end of a range, and a repair needs the whole segment.
      if (!signed_range.contains_index(range.last_index) || (is_repair && part != range)) continue;
      is_repair ? abandon_range(part) : abandon_unanchored_entries(part);
      has_abandoned_range = true;
    }
  }
  if (has_abandoned_range) failed_round_count_ = archive_miss_count_ = source_position_ = 0;
  return has_abandoned_range;
}

void HistoryBackfill::abandon_unanchored_entries(IndexRange range) {
  using Anchor = std::optional<ArchivedAnchor>;
  const auto find_anchor = [&history = history_, configurations = configurations_.get_configurations(),
                            range] { return find_archived_anchor(history, *configurations, range); };
  run_job<Anchor>(find_anchor, [this, range](Result<Anchor> result) mutable {
    if (const auto* error = std::get_if<Error>(&result)) return record_archive_failure(*error);
    if (Anchor& anchor = std::get<Anchor>(result)) {
      range.first_index = anchor->last_index + 1;
      history_.get_lost_ranges().add_anchor(anchor->last_index, std::move(anchor->anchor));
    }
    // A catalog can have been adopted meanwhile.
    if (subtract_ranges({range}, history_.get_missing_ranges()).empty()) abandon_range(range);
  });
}

void HistoryBackfill::abandon_range(IndexRange range) {
  spdlog::warn("no source has entries {} to {}, whose loss governors have signed; continuing without them",
               range.first_index, range.last_index);
  runtime_.environment.increment_counter("lost_range_abandoned");
  history_.get_lost_ranges().abandon_range(range);
}

void HistoryBackfill::start_attempt(IndexRange range, bool is_repair) {
  ++attempt_number_;
  attempt_ = Attempt{.is_repair = is_repair, .unassigned_range = range};
  const auto& archives = runtime_.options.history.archives;
  // A stalled archive gets a turn only after every other source has failed.
  while (failed_round_count_ == 0 && source_position_ > 0 && source_position_ <= archives.size() &&
         archives[source_position_ - 1]->is_stalled()) {
    ++source_position_;
  }
  if (source_position_ > archives.size() + list_peers().size()) {
    attempt_.reset();
    source_position_ = 0;
    if (std::has_single_bit(++failed_round_count_)) {
      spdlog::warn("no source has entries {} to {} of history yet", range.first_index, range.last_index);
    }
    next_attempt_time_ = runtime_.get_time() + round_interval;
    return;
  }
  select_source(*attempt_);
  advance_attempt();
}

// Peers of this site come first.
std::vector<ReplicaId> HistoryBackfill::list_peers() const {
  const auto configuration = configurations_.get_latest();
  const ReplicaRecord* self = configuration->find_replica(runtime_.get_self());
  std::vector<ReplicaId> peers;
  for (const ReplicaRecord& replica : configuration->replicas) {
    if (&replica == self) continue;
    peers.insert(self != nullptr && replica.site == self->site ? peers.begin() : peers.end(), replica.id);
  }
  return peers;
}

void HistoryBackfill::select_source(Attempt& attempt) const {
  const History& history = history_;
  const HistoryOptions& options = runtime_.options.history;
  if (source_position_ == 0) {
    attempt.source_name = "the log";
    attempt.local_source = make_log_source(history, log_writer_.get_store(), options);
    attempt.is_log = true;
  } else if (source_position_ <= options.archives.size()) {
    Archive& archive = *options.archives[source_position_ - 1];
    attempt.source_name = archive.get_location();
    attempt.local_source = make_archive_source(history, archive, failed_round_count_);
  } else {
    attempt.peer = list_peers()[source_position_ - 1 - options.archives.size()];
    attempt.source_name = format_replica_name(attempt.peer);
  }
}

void HistoryBackfill::record_archive_failure(const Error& error) {
  if (error.get_code() == ErrorCode::unavailable) {
    archive_miss_count_ = 0;
    return first_miss_time_.reset();
  }
  const Duration now = runtime_.get_time();
  if (!first_miss_time_) first_miss_time_ = now;
  if (error.get_code() != ErrorCode::io_failure || now - *first_miss_time_ > max_read_error_duration)
    ++archive_miss_count_;
}

void HistoryBackfill::fail_attempt(const Error& error) {
  const bool is_wrong_data = error.get_code() == ErrorCode::bad_signature;
  spdlog::log(is_wrong_data ? spdlog::level::warn : spdlog::level::debug,
              "cannot rebuild history from {}: {}", attempt_->source_name, error.what());
  if (is_wrong_data) runtime_.environment.increment_counter("history_source_rejected");
  if (attempt_->local_source && !attempt_->is_log) record_archive_failure(error);
  attempt_.reset();
  ++source_position_;
}

void HistoryBackfill::advance_attempt() {
  Attempt& attempt = *attempt_;
  if (attempt.start_error && attempt.tasks.empty()) return fail_attempt(Error(*attempt.start_error));
  const bool is_assigned = attempt.unassigned_range.get_entry_count() == 0;
  if (is_assigned && attempt.tasks.empty()) {
    attempt_.reset();
    source_position_ = 0;
    return;
  }
  // Fetched history must not take the space that the log needs.
  const bool has_space = attempt.is_log || !history_indexer_.is_disk_low();
  if (!has_space && attempt.tasks.empty() && !attempt.is_finding_start) {
    return fail_attempt(Error(ErrorCode::unavailable, "the disk is nearly full"));
  }
  const size_t task_count_limit = runtime_.status.work.has_write_backlog ? 1 : max_task_count;
  if (has_space && !is_assigned && !attempt.is_finding_start && attempt.tasks.size() < task_count_limit) {
    find_next_segment();
  }
  const bool may_fetch = attempt.is_log || attempt.is_repair || !is_log_catching_up();
  for (Task& task : attempt.tasks) {
    if (!task.is_building && !task.fetched_frames.empty()) build_frames(task);
    if (may_fetch && !task.is_fetching && task.fetched_frames.empty() &&
        task.fetch_index <= task.range.last_index) {
      fetch_frames(task);
    }
  }
  if (attempt.is_installing || attempt.tasks.empty()) return;
  if (!attempt.tasks.front().is_building && attempt.tasks.front().rebuild->is_complete()) install_segment();
}

// The log and the backfill share the link. With half of it, the log might never catch up.
bool HistoryBackfill::is_log_catching_up() const {
  return backlog_monitor_.is_lagging(runtime_.get_self()) &&
         runtime_.get_time() - runtime_.status.receiver.append_time < base_request_timeout;
}

Duration HistoryBackfill::get_request_timeout() const {
  return base_request_timeout * std::min(failed_round_count_ + 1, max_timeout_multiple);
}

void HistoryBackfill::find_next_segment() {
  attempt_->is_finding_start = true;
  IndexRange candidates = attempt_->unassigned_range;
  if (attempt_->is_repair) candidates.last_index = candidates.first_index;
  auto add_task = bind_attempt<MerkleFrontier>([this, candidates](const MerkleFrontier& start) {
    if (!candidates.contains_index(start.tree_size)) {
      throw_error(ErrorCode::bad_signature, "segment start {} was not requested", start.tree_size);
    }
    const IndexRange range{start.tree_size, attempt_->unassigned_range.last_index};
    attempt_->tasks.push_back({std::make_shared<SegmentRebuild>(start, range.last_index, attempt_->is_log),
                               std::make_shared<HistoryFrameVerifier>(
                                   configurations_.get_configurations(), find_version_4_index(ledger_),
                                   ledger_.get_committed_version_5_index()),
                               range, range.first_index});
    attempt_->unassigned_range.last_index = range.first_index - 1;
    attempt_->is_finding_start = false;
  });
  // A source that lacks an older segment still supplies the newer ones whose tasks have started.
  const auto callback = [this, number = attempt_number_, add_task](Result<MerkleFrontier> result) {
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr || !attempt_ || number != attempt_number_ || attempt_->tasks.empty())
      return add_task(std::move(result));
    attempt_->start_error = *error;
  };
  if (const auto source = attempt_->local_source) {
    const auto missing_index = attempt_->is_log
                                   ? std::nullopt
                                   : history_.get_lost_ranges().find_missing_index(candidates.last_index);
    return run_job<MerkleFrontier>([=] { return find_segment_start(*source, candidates, missing_index); },
                                   callback);
  }
  history_exchange_.request_segment_start(attempt_->peer, candidates, get_request_timeout(), callback);
}

// A task outlives its operations, because it is removed only when it is complete, or with its attempt.
void HistoryBackfill::fetch_frames(Task& task) {
  using Frames = std::vector<SharedFrame>;
  task.is_fetching = true;
  const LogIndex index = task.fetch_index;
  auto accept_frames = bind_attempt<Frames>([&task](Frames frames) {
    task.fetched_frames = std::move(frames);
    task.is_fetching = false;
  });
  auto callback = bind_attempt<Frames>([this, &task, index, accept_frames](Frames frames) {
    if (frames.empty()) throw_error(ErrorCode::not_found, "the source has no frame at index {}", index);
    for (const SharedFrame& frame : frames) {
      if (frame->header.first_index != task.fetch_index) {
        throw_error(ErrorCode::bad_signature, "frame {} was not requested", frame->header.first_index);
      }
      task.fetch_index += frame->header.entry_count;
    }
    std::vector<ReplicaId> peers = attempt_->is_log ? std::vector<ReplicaId>() : list_peers();
    result_confirmation_.confirm_frames(std::move(frames), attempt_->peer, std::move(peers),
                                        get_request_timeout(), accept_frames);
  });
  if (const auto source = attempt_->local_source) {
    return run_job<Frames>([=] { return source->read_frames(index); }, callback);
  }
  // After a failed round, a slow peer may be the only one that has the range.
  ReplicaSet alternatives = 0;
  if (failed_round_count_ == 0) {
    for (const ReplicaId peer : list_peers()) alternatives |= to_replica_set(peer);
  }
  history_exchange_.request_frames(attempt_->peer, index, get_request_timeout(), callback, alternatives);
}

void HistoryBackfill::build_frames(Task& task) {
  task.is_building = true;
  run_job<std::monostate>(
      [rebuild = task.rebuild, verifier = task.verifier, last_index = task.range.last_index,
       frames = std::exchange(task.fetched_frames, {})] {
        for (const SharedFrame& frame : frames) {
          if (frame->header.first_index <= last_index) verifier->verify_frame(frame);
        }
        rebuild->add_frames(frames);
        return std::monostate();
      },
      bind_attempt<std::monostate>([&task](std::monostate) { task.is_building = false; }));
}

void HistoryBackfill::install_segment() {
  attempt_->is_installing = true;
  run_job<std::monostate>(
      [rebuild = attempt_->tasks.front().rebuild, &history = history_] {
        rebuild->install_segment(history);
        return std::monostate();
      },
      bind_attempt<std::monostate>([this](std::monostate) {
        const IndexRange range = attempt_->tasks.front().range;
        spdlog::info("rebuilt entries {} to {} of history from {}", range.first_index, range.last_index,
                     attempt_->source_name);
        runtime_.environment.increment_counter(attempt_->is_repair ? "segment_repaired"
                                                                   : "segment_backfilled");
        attempt_->tasks.pop_front();
        attempt_->is_installing = false;
        failed_round_count_ = archive_miss_count_ = 0;
        first_miss_time_.reset();
      }));
}

}  // namespace lemark
