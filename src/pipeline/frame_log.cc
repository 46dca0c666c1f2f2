#include "pipeline/frame_log.h"

#include <algorithm>
#include <bit>

#include "common/codec.h"
#include "receipt/batch_signatures.h"

namespace lemark {
namespace {

uint64_t get_end_offset(const LogFrame& frame) { return frame.memory_offset + estimate_memory_bytes(frame); }

SaltKey draw_salt_key(Environment& environment) {
  return std::bit_cast<SaltKey>(
      std::array{environment.draw_random_number(), environment.draw_random_number()});
}

}  // namespace

size_t estimate_memory_bytes(const LogFrame& frame) {
  constexpr size_t frame_overhead_bytes = 512;
  return frame_overhead_bytes + frame.frame->encoded.size() + frame.leaves->size() * typical_leaf_bytes +
         frame.hashed_leaves->payments.capacity() * sizeof(EntryPayment);
}

FrameLog::FrameLog(Runtime& runtime, LogStatus& status, Ledger& ledger, const Consensus& consensus,
                   const ConfigurationChain& configurations, DisasterRecovery& recovery, ProtocolLog& log,
                   LogWriter& log_writer, const ClockReadings& clock_readings)
    : runtime_(runtime),
      status_(status),
      ledger_(ledger),
      consensus_(consensus),
      configurations_(configurations),
      recovery_(recovery),
      log_(log),
      log_writer_(log_writer),
      clock_readings_(clock_readings) {
  log_.add_observer(*this);
}

const LogFrame* FrameLog::find_frame(LogIndex index) const {
  const auto get_last_index = [](const LogFrame& entry) { return entry.frame->header.get_last_id().index; };
  // Most calls ask for the log's end, and each step of a search of all frames would be a cache miss.
  auto begin = frames_.end();
  for (ptrdiff_t step = 1; begin != frames_.begin(); step *= 2) {
    begin -= std::min(step, begin - frames_.begin());
    if (get_last_index(*begin) < index) break;
  }
  const auto frame = std::ranges::lower_bound(begin, frames_.end(), index, {}, get_last_index);
  return frame != frames_.end() && frame->frame->header.first_index <= index ? &*frame : nullptr;
}

uint64_t FrameLog::count_bytes_after(LogIndex index) const {
  const LogFrame* first = find_frame(index + 1);
  return first == nullptr ? 0 : get_end_offset(frames_.back()) - first->memory_offset;
}

FormatVersion FrameLog::get_log_format_version() const {
  return frames_.empty() ? base_version_ : frames_.back().frame->get_version();
}

FormatVersion FrameLog::get_format_version() const {
  const bool has_all_keys =
      ledger_.get_committed_key_import().imported_index == ledger_.get_key_import().target_index;
  return has_all_keys ? std::max(guarded_format_version, get_log_format_version()) : guarded_format_version;
}

bool FrameLog::can_activate_version_5() const {
  if (ledger_.get_version_5_index() != 0 || get_format_version() != format_version_4) return false;
  return std::ranges::all_of(configurations_.get_latest()->replicas, [&](const ReplicaRecord& replica) {
    return runtime_.environment.get_announced_version(replica.id) >= format_version_5;
  });
}

// An existing ledger reaches version 4 only with its first key import (snapshot_replication/key_importer.h).
FormatVersion FrameLog::select_frame_version(std::span<const ControlEntry> entries) const {
  if (std::ranges::count(entries, EntryKind::key_import, &ControlEntry::kind) > 0) return format_version_4;
  if (ledger_.get_version_5_index() != 0 || can_activate_version_5()) return format_version_5;
  // A governance entry follows a term start only in the first frame of a disaster recovery.
  const bool is_recovery = entries.size() > 1 && entries[0].kind == EntryKind::term_start &&
                           entries[1].kind == EntryKind::governance;
  const FormatVersion log_version = std::max(min_peer_protocol_version, get_log_format_version());
  const bool is_founding =
      ledger_.get_tree().get_size() == 1 || (is_recovery && get_format_version() == format_version_4);
  if (!is_founding) return log_version;
  // A replica that has not connected has no data to upgrade, so it does not hold a new or recovered ledger at
  // an older version.
  FormatVersion founding_version = max_format_version;
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    if (const FormatVersion version = runtime_.environment.get_announced_version(replica.id); version != 0)
      founding_version = std::min(founding_version, version);
  }
  return is_recovery ? std::max(founding_version, log_version) : founding_version;
}

void FrameLog::handle_term_start(const ElectionCertificate& election, Timestamp ledger_time) {
  FrameDraft draft{.control_entries = {{EntryKind::term_start, encode_fields(election)}},
                   .ledger_time = ledger_time,
                   .ends_with_checkpoint = true};
  if (auto recovery = recovery_.find_recovery_entry()) draft.control_entries.push_back(std::move(*recovery));
  append_frame(std::move(draft));
}

std::shared_ptr<const std::vector<TransferResult>> FrameLog::append_frame(FrameDraft draft) {
  if (!draft.control_entries.empty()) flush_executed_frames();
  const FramePreparation& preparation = draft.preparation;
  FrameInput input{.term = consensus_.get_term(),
                   .ledger_time = std::max(draft.ledger_time, ledger_.get_time()),
                   .control_entries = draft.control_entries,
                   .batches = preparation.batches,
                   .ends_with_checkpoint = draft.ends_with_checkpoint,
                   .lookup = preparation.lookup ? &*preparation.lookup : nullptr,
                   .prepared = preparation.transfers,
                   .defers_leaves = true,
                   .clock_time = draft.clock_time,
                   .time_report = draft.time_report};
  input.version = select_frame_version(draft.control_entries);
  input.salt_key = draw_salt_key(runtime_.environment);
  std::vector<ClockReading> clock_readings = clock_readings_.collect_readings(input.ledger_time);
  const Duration start_time = runtime_.environment.get_processing_time();
  FrameOutput output = ledger_.execute_frame(input);
  // An origin looks for its batches in the log, so a frame of retries needs an entry too.
  if (output.entry_count == 0) {
    input.ends_with_checkpoint = true;
    output = ledger_.execute_frame(input);
  }
  record_execution(output.entry_count, start_time);

  FrameContent content = make_frame_content(input, output);
  content.batches = std::move(draft.compressed_batches);
  content.submission_ids = std::move(draft.submission_ids);
  content.clock_readings = std::move(clock_readings);
  std::string origin;
  if (needs_skip_attestation(content, preparation.batches)) {
    content.skip_attestation = {.clock_time = input.clock_time};
    origin = runtime_.get_origin(content.header.first_index);
  }
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (content.proposal && std::exchange(embedded_certificate_index_, commit_index) != commit_index) {
    content.certificate = log_.copy_certificate();
  }
  const auto execution = std::make_shared<const Execution>(Execution{
      std::move(content), std::move(draft.preparation), std::move(output.results), std::move(origin)});
  if (draft.control_entries.empty() && execution->results.size() >= runtime_.options.min_job_transfer_count) {
    executed_frames_.push_back({execution});
    start_encoding(execution);
  } else {
    executed_frames_.push_back({execution, encode_execution(*execution)});
    append_encoded_frames();
  }
  return {execution, &execution->results};
}

void FrameLog::record_execution(uint64_t entry_count, Duration start_time) {
  const Duration duration = runtime_.environment.get_processing_time() - start_time;
  status_.execution.entry_count += entry_count;
  status_.execution.duration += duration;
  runtime_.environment.record_stage("frame_execution", duration);
}

FrameLog::Encoding FrameLog::encode_execution(const Execution& execution) const {
  FrameContent content = execution.content;
  content.results = SharedBytes(encode_results(execution.results));
  if (content.skip_attestation) {
    content.skip_attestation->signature =
        log_.get_signer().attest_skips(execution.origin, content, execution.preparation.batches);
  }
  SharedHashedLeaves leaves = hash_stated_leaves(content, execution.preparation.batches);
  LEMARK_CHECK(leaves != nullptr, "the executed frame at index {} has no leaves", content.header.first_index);
  return {encode_unsigned_frame(content), std::move(leaves)};
}

void FrameLog::start_encoding(const std::shared_ptr<const Execution>& execution) {
  runtime_.submit_job(JobQueue::pool, [this, execution, start_time = runtime_.get_time()]() -> Completion {
    return [this, execution, start_time, encoding = encode_execution(*execution)]() mutable {
      const auto frame = std::ranges::find(executed_frames_, execution, &ExecutedFrame::execution);
      if (frame == executed_frames_.end()) return;
      if (!consensus_.is_leader()) return discard_executed_frames();
      runtime_.record_stage("frame_encoding", start_time);
      frame->encoding = std::move(encoding);
      append_encoded_frames();
    };
  });
}

void FrameLog::flush_executed_frames() {
  for (ExecutedFrame& frame : executed_frames_) {
    if (!frame.encoding) frame.encoding = encode_execution(*frame.execution);
  }
  append_encoded_frames();
}

void FrameLog::append_encoded_frames() {
  while (!executed_frames_.empty() && executed_frames_.front().encoding) {
    auto [execution, encoding] = std::move(executed_frames_.front());
    executed_frames_.pop_front();
    FrameContent content = execution->content;
    const EntryId last_id = content.header.get_last_id();
    LEMARK_CHECK(
        last_id.term == consensus_.get_term() && content.header.get_previous_id() == consensus_.get_last_id(),
        "the executed frame that ends at {} does not follow entry {} in term {}",
        format_transaction_id(last_id), format_transaction_id(consensus_.get_last_id()),
        consensus_.get_term());
    ledger_.append_nodes(encoding->leaves->nodes);
    if (content.proposal) {
      content.proposal = log_.propose_checkpoint(compute_checkpoint(ledger_, last_id));
    } else {
      log_.append_unsigned_frame(last_id.index);
    }
    store_frame(insert_proposal(std::move(encoding->unsigned_frame), content), std::move(encoding->leaves),
                log_.get_last_proposal().election, execution->preparation);
    runtime_.defer_release(std::move(execution));
  }
}

void FrameLog::discard_executed_frames() {
  if (executed_frames_.empty()) return;
  runtime_.environment.increment_counter("executed_frames_discarded");
  ledger_.roll_back_to(executed_frames_.front().execution->content.header.first_index - 1);
  executed_frames_.clear();
}

uint64_t FrameLog::count_executed_entries() const {
  if (executed_frames_.empty()) return 0;
  return executed_frames_.back().execution->content.header.get_last_id().index -
         consensus_.get_last_id().index;
}

bool FrameLog::needs_checkpoint() const {
  return executed_frames_.empty() ? consensus_.get_last_id() != consensus_.get_last_checkpoint().id
                                  : !executed_frames_.back().execution->content.proposal;
}

void FrameLog::accept_frame(const SharedFrame& frame, const FramePreparation& preparation,
                            const Cause& cause) {
  discard_executed_frames();
  SharedElection election = log_.verify_frame(*frame, preparation.batches);
  const Duration start_time = runtime_.environment.get_processing_time();
  SharedHashedLeaves leaves = reexecute_frame(ledger_, *frame, preparation);
  if (!is_replaying_) record_execution(frame->header.entry_count, start_time);
  log_.accept_frame(*frame, election, cause);
  if (!is_replaying_) recheck_signatures(frame->header.first_index, preparation.batches);
  store_frame(frame, std::move(leaves), std::move(election), preparation);
}

// Checks a sample, with the verifier of the first check. A signature on which two verifiers differ would halt
// every follower.
void FrameLog::recheck_signatures(LogIndex index, std::span<const SharedBatch> batches) {
  const Duration now = runtime_.get_time();
  for (size_t count = 0; count < batches.size() && signature_sampler_.try_take_sample(now); ++count) {
    const auto sample = batches.subspan(rechecked_signature_count_++ % batches.size(), 1);
    log_.recheck_signature(!find_batch_signature_errors(runtime_.get_origin(index), sample).front());
  }
}

void FrameLog::store_frame(SharedFrame frame, SharedHashedLeaves leaves, SharedElection election,
                           const FramePreparation& preparation) {
  const FrameSummary own_summary =
      preparation.transfers ? FrameSummary() : summarize_batches(preparation.batches);
  const FrameSummary& summary = preparation.transfers ? preparation.transfers->summary : own_summary;
  for (FrameObserver* observer : observers_) observer->handle_frame(*frame, preparation.batches, summary);
  if (!is_replaying_) log_writer_.write_frame(frame);
  if (!is_replaying_)
    runtime_.batching_interval.count_frame(preparation.batches.size(), frame->header.entry_count);
  status_.appended_bytes += frame->encoded.size();
  for (const BlockReference& block : preparation.block_references) status_.appended_bytes -= block.size;
  frames_.push_back({std::move(frame),
                     {leaves, &leaves->leaves},
                     std::move(leaves),
                     std::move(election),
                     frames_.empty() ? 0 : get_end_offset(frames_.back()),
                     preparation.block_references,
                     runtime_.get_time()});
  frame_bytes_ += estimate_memory_bytes(frames_.back());
  status_.format_version = get_log_format_version();
  evict_frames();
}

void FrameLog::evict_frames() {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const LogIndex evictable_index =
      is_replaying_ ? commit_index : std::min(commit_index, consensus_.get_durable_id().index);
  while (frame_bytes_ > runtime_.options.frame_cache_bytes &&
         frames_.front().frame->header.get_last_id().index <= evictable_index) {
    frame_bytes_ -= estimate_memory_bytes(frames_.front());
    base_version_ = frames_.front().frame->get_version();
    // No pool job starts during a replay.
    if (!is_replaying_) {
      runtime_.defer_release(std::move(frames_.front().frame));
      runtime_.defer_release(std::move(frames_.front().hashed_leaves));
    }
    frames_.pop_front();
  }
}

void FrameLog::handle_truncation(LogIndex last_index) {
  discard_executed_frames();
  if (frames_.empty() || frames_.back().frame->header.first_index <= last_index) return;
  runtime_.environment.increment_counter("log_rolled_back");
  for (; !frames_.empty() && frames_.back().frame->header.first_index > last_index; frames_.pop_back()) {
    frame_bytes_ -= estimate_memory_bytes(frames_.back());
  }
  status_.format_version = get_log_format_version();
  ledger_.roll_back_to(last_index);
  log_writer_.rewrite_log([last_index](LogStore& store) { store.truncate_after(last_index); });
  for (FrameObserver* observer : observers_) observer->handle_rollback(last_index);
}

void FrameLog::forget_frames(FormatVersion snapshot_version) {
  status_.format_version = base_version_ = snapshot_version;
  executed_frames_.clear();
  frames_.clear();
  frame_bytes_ = 0;
  for (FrameObserver* observer : observers_) observer->handle_rollback(0);
}

// The frames of this commit are still in memory, so later observers find their tree nodes too.
void FrameLog::handle_commit(LogIndex first_index) {
  LEMARK_CHECK(find_frame(first_index) != nullptr, "the uncommitted entry {} is not in memory", first_index);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  ledger_.commit_through(commit_index);
  if (!is_replaying_) log_writer_.write_certificate(log_.get_certificate());
  ledger_.prune_tree_below(frames_.front().frame->header.first_index);
}

bool FrameLog::is_lookup_current(const std::optional<BatchLookup>& lookup) const {
  return !lookup || lookup->source == ledger_.get_stored_references();
}

bool FrameLog::should_repeat_lookup(const std::optional<BatchLookup>& lookup) const {
  return !is_lookup_current(lookup) && !runtime_.status.snapshots.is_repairing;
}

}  // namespace lemark
