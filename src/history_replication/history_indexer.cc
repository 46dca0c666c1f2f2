#include "history_replication/history_indexer.h"

#include <spdlog/spdlog.h>

namespace lemark {
namespace {

constexpr size_t max_queued_bytes = size_t{256} << 20;
// About 170 MB of segments that cannot be written.
constexpr uint64_t max_closed_entry_count = uint64_t{1} << 20;
constexpr Duration seal_retry_interval = std::chrono::milliseconds(500);
// The replicas reach a new archive within their sealing delay, so a shorter wait for them is no error.
constexpr Duration claim_timeout = std::chrono::seconds(5);
constexpr Duration max_archive_backoff = std::chrono::seconds(8);

}  // namespace

HistoryIndexer::HistoryIndexer(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
                               const ConfigurationChain& configurations, ProtocolLog& log,
                               LogWriter& log_writer, History& history, FrameLog& frame_log,
                               Snapshotter& snapshotter)
    : Component(runtime),
      ledger_(ledger),
      consensus_(consensus),
      configurations_(configurations),
      log_(log),
      log_writer_(log_writer),
      history_(history),
      frame_log_(frame_log),
      snapshotter_(snapshotter),
      random_seed_(runtime_.environment.draw_random_number()),
      archive_registry_(runtime_.environment.get_file_system(), runtime_.options.signer_directory,
                        configurations_.get_configurations(), runtime_.get_self(),
                        runtime_.options.history.archives,
                        std::popcount(configurations_.get_latest()->get_voters()) / 2 + 1, random_seed_),
      maintenance_(history_, archive_registry_, runtime_.options.history.local_retention_bytes, random_seed_),
      indexed_index_(history_.get_last_index()),
      last_close_time_(runtime_.get_time()),
      next_scrub_time_(runtime_.get_time() + runtime_.options.history.scrub_interval) {
  // A later recovery replaces this replica, so it knows all at its start.
  history_.get_lost_ranges().load_signed_ranges(list_recoveries(*configurations_.get_configurations()));
  log_.add_observer(*this);
}

void HistoryIndexer::handle_commit(LogIndex first_index) {
  const SharedCertificate& certificate = log_.get_certificate();
  const LogIndex commit_index = certificate->checkpoint.id.index;
  // The entries of version 4 need no scan, even if this replica lacks them.
  if (const LogIndex old_index = ledger_.get_key_import().target_index;
      frame_log_.get_log_format_version() >= format_version_4 && old_index < commit_index)
    history_.get_spellings().add_scanned_range({old_index + 1, commit_index});
  // After a restart, the sealed segments can be ahead of the commit index.
  first_index = std::max(first_index, indexed_index_ + 1);
  if (first_index > commit_index + 1 || queued_bytes_ > max_queued_bytes) return;

  std::optional<MerkleFrontier> start;
  if (first_index != next_index_ ||
      (!seal_error_.empty() &&
       history_.get_closed_segment_count() * runtime_.options.history.segment_entry_count >
           max_closed_entry_count)) {
    start = build_frontier(ledger_.get_tree().get_node_reader(), first_index);
    start_index_ = first_index;
  }
  std::vector<CommittedFrame> frames;
  size_t frame_bytes = 0;
  for (next_index_ = first_index; next_index_ <= commit_index;) {
    const LogFrame& frame = *frame_log_.find_frame(next_index_);
    frames.push_back(make_committed_frame(frame.frame, frame.leaves, ledger_.get_tree()));
    frames.back().payments = {frame.hashed_leaves, &frame.hashed_leaves->payments};
    frame_bytes += estimate_memory_bytes(frame);
    next_index_ += frame.leaves->size();
  }
  ++queued_job_count_;
  queued_bytes_ += frame_bytes;
  runtime_.submit_job(JobQueue::maintenance, [=, this, frames = std::move(frames)]() -> Completion {
    history_.append_commit(start, frames, certificate);
    return [=, this] {
      --queued_job_count_;
      queued_bytes_ -= frame_bytes;
      indexed_index_ = commit_index;
      // On an idle ledger, no later commit would make the history aware of the skipped ones.
      if (const LogIndex last_index = consensus_.get_commit_id().index;
          queued_job_count_ == 0 && next_index_ <= last_index && log_.get_certificate() != nullptr &&
          log_.get_certificate()->checkpoint.id.index == last_index) {
        handle_commit(frame_log_.find_frame(next_index_) != nullptr ? next_index_ : last_index + 1);
      }
    };
  });
}

void HistoryIndexer::handle_tick() {
  const Duration now = runtime_.get_time();
  if (!is_sealing_) schedule_sealing();
  // The backoff after failed steps must not delay the search for their cause.
  if (history_.get_store().has_suspect_segment())
    next_archive_time_ = std::min(next_archive_time_, now + seal_retry_interval);
  if (!is_archiving_ && now >= next_archive_time_) run_archiver();
}

// The uploads and the reference tables follow the sealing, so they are staggered with it.
void HistoryIndexer::schedule_sealing() {
  const Duration now = runtime_.get_time();
  const size_t closed_count = history_.get_closed_segment_count();
  // A segment that could not be sealed is dropped when the history starts again, as after a snapshot.
  if (closed_count == 0) return seal_error_.clear();
  if (!next_seal_time_) {
    const Duration interval = now - std::exchange(last_close_time_, now);
    next_seal_time_ = now + runtime_.draw_stagger_delay(interval);
  }
  // Writes are refused by the free space, so the unwritten indexes must not add up to the disk's reserve.
  if (now >= *next_seal_time_ || (closed_count > 1 && seal_error_.empty())) seal_segment();
}

void HistoryIndexer::seal_segment() {
  is_sealing_ = true;
  next_seal_time_.reset();
  runtime_.submit_job(JobQueue::history, [this]() -> Completion {
    std::string error = describe_failure([&] { history_.seal_segment(); });
    return [this, error = std::move(error)] {
      is_sealing_ = false;
      if (!error.empty() && seal_error_.empty()) spdlog::error("cannot seal a segment: {}", error);
      seal_error_ = error;
      runtime_.environment.increment_counter(error.empty() ? "segment_sealed" : "segment_seal_failed");
      if (!error.empty()) next_seal_time_ = runtime_.get_time() + seal_retry_interval;
    };
  });
}

void HistoryIndexer::run_archiver() {
  is_archiving_ = true;
  // Another step runs between two scrubs, however short their interval is.
  const bool is_scrub = runtime_.get_time() >= next_scrub_time_ && !was_scrub_;
  was_scrub_ = is_scrub;
  FileSystem& file_system = runtime_.environment.get_file_system();
  // A restart replays the log from the certified snapshot.
  const LogIndex limit = snapshotter_.get_certified_index() + 1;
  LogStore& log = log_writer_.get_store();
  const uint64_t required_bytes = log_writer_.get_required_bytes();
  maintenance_.set_certified_root(get_certified_root_());
  runtime_.submit_job(JobQueue::archive, [=, this, &file_system, &log]() -> Completion {
    const ReplicaOptions& options = runtime_.options;
    const bool is_disk_low = file_system.get_available_bytes(options.data_directory) / 2 < required_bytes;
    ArchiverStep step = is_scrub ? maintenance_.scrub_segment() : maintenance_.run_step(is_disk_low);
    const std::string removal_error = describe_failure(
        [&] { log.remove_files_below(std::min(limit, maintenance_.get_first_resident_index())); });
    step.is_awaiting_claims = archive_registry_.take_claim_wait();
    if (!removal_error.empty()) step.error = removal_error;
    return [=, this] {
      is_disk_low_ = is_disk_low;
      finish_archiver_step(step, is_scrub);
    };
  });
}

void HistoryIndexer::finish_archiver_step(ArchiverStep step, bool is_scrub) {
  is_archiving_ = false;
  const Duration now = runtime_.get_time();
  if (step.is_awaiting_claims) {
    claim_deadline_ = std::min(claim_deadline_, now + claim_timeout);
    if (now < claim_deadline_) step.error.clear();
  }
  if (step.repaired_copy_count > 0) runtime_.environment.increment_counter("segment_copy_repaired");
  if (!step.error.empty()) {
    runtime_.environment.increment_counter("archive_step_failed");
    if (archive_error_.empty()) spdlog::warn("{}; local copies are kept", step.error);
  }
  if (!step.error.empty() || step.has_checked_copies) archive_error_ = step.error;
  if (is_scrub) {
    if (step.has_progressed) runtime_.environment.increment_counter("segment_scrubbed");
    next_scrub_time_ = now + runtime_.options.history.scrub_interval;
    return;
  }
  const bool has_failed = !step.has_progressed && !step.error.empty() && !step.is_awaiting_claims;
  archive_backoff_ = has_failed ? std::clamp(2 * archive_backoff_, seal_retry_interval, max_archive_backoff)
                                : seal_retry_interval;
  next_archive_time_ = step.has_progressed ? now : now + archive_backoff_;
}

HistoryStatus HistoryIndexer::get_status() const {
  const CatalogTotals totals = history_.get_store().get_catalog().get_totals();
  HistoryStatus status{.sealed_segment_count = totals.segment_count,
                       .unarchived_segment_count = totals.unarchived_count + maintenance_.get_refill_count(),
                       .evicted_segment_count = totals.evicted_count,
                       .damaged_segment_count = history_.list_repairable_ranges().size(),
                       .local_bytes = totals.resident_bytes,
                       .archive_error = archive_error_};
  if (history_.get_store().needs_local_copies()) {
    status.single_copy_segment_count =
        totals.evicted_count -
        std::min<uint64_t>(totals.evicted_count, history_.get_store().get_damaged_ranges().size());
  }
  for (const IndexRange range : history_.get_lost_ranges().list_abandoned_ranges())
    status.lost_entry_count += range.get_entry_count();
  for (const IndexRange range : history_.get_missing_ranges()) {
    status.missing_entry_count += range.get_entry_count();
  }
  for (const IndexRange range : history_.get_spellings().list_unscanned_ranges(indexed_index_, true))
    status.unscanned_entry_count += range.get_entry_count();
  // The history has not reached its new start yet, or has skipped the latest commits.
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const LogIndex known_index = next_index_ > commit_index ? start_index_ - 1 : commit_index;
  status.missing_entry_count += known_index - std::min(known_index, indexed_index_);
  return status;
}

std::string HistoryIndexer::describe_health_problem() const {
  const HistoryStatus status = get_status();
  if (status.missing_entry_count > 0) {
    return fmt::format("backfilling {} entries of history", status.missing_entry_count);
  }
  if (status.damaged_segment_count > 0) {
    return fmt::format("repairing {} damaged segments of history", status.damaged_segment_count);
  }
  if (status.single_copy_segment_count > 0)
    return fmt::format("copying {} segments of history from the only archive",
                       status.single_copy_segment_count);
  if (!history_.get_spellings().list_unscanned_ranges(indexed_index_, false).empty())
    return fmt::format("scanning the spellings of {} entries of history", status.unscanned_entry_count);
  return seal_error_.empty() ? "" : "cannot seal a segment: " + seal_error_;
}

}  // namespace lemark
