#include "pipeline/frame_log.h"

#include <algorithm>
#include <bit>

#include "common/codec.h"
#include "ledger/frame_check.h"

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
  return frame_overhead_bytes + frame.frame->encoded.size() + frame.leaves->size() * typical_leaf_bytes;
}

FrameLog::FrameLog(Runtime& runtime, const LocalConditions& conditions, Ledger& ledger,
                   const Consensus& consensus, const ConfigurationChain& configurations,
                   DisasterRecovery& recovery, ProtocolLog& log, LogWriter& log_writer)
    : runtime_(runtime),
      conditions_(conditions),
      ledger_(ledger),
      consensus_(consensus),
      configurations_(configurations),
      recovery_(recovery),
      log_(log),
      log_writer_(log_writer) {
  log_.add_observer(*this);
}

const LogFrame* FrameLog::find_frame(LogIndex index) const {
  const auto frame = std::ranges::lower_bound(
      frames_, index, {}, [](const LogFrame& entry) { return entry.frame->header.get_last_id().index; });
  return frame != frames_.end() && frame->frame->header.first_index <= index ? &*frame : nullptr;
}

uint64_t FrameLog::count_bytes_after(LogIndex index) const {
  const LogFrame* first = find_frame(index + 1);
  return first == nullptr ? 0 : get_end_offset(frames_.back()) - first->memory_offset;
}

FormatVersion FrameLog::get_format_version() const {
  // Followers must read the frames of this log before any later one, also those that have not committed.
  const FormatVersion log_version =
      frames_.empty() ? initial_format_version : frames_.back().frame->get_version();
  return std::max(log_version,
                  format_activation_.get_active_version(runtime_.environment, *configurations_.get_latest()));
}

void FrameLog::handle_term_start(const ElectionCertificate& election, Timestamp ledger_time) {
  FrameDraft draft{.control_entries = {{EntryKind::term_start, encode_fields(election)}},
                   .ledger_time = ledger_time,
                   .ends_with_checkpoint = true};
  if (auto recovery = recovery_.find_recovery_entry()) draft.control_entries.push_back(std::move(*recovery));
  append_frame(std::move(draft));
}

std::vector<TransferResult> FrameLog::append_frame(FrameDraft draft) {
  const Timestamp ledger_time = std::max(draft.ledger_time, ledger_.get_time());
  std::optional<SaltKey> salt_key;
  if (get_format_version() >= salted_format_version) salt_key = draw_salt_key(runtime_.environment);
  FrameOutput output =
      ledger_.execute_frame({consensus_.get_term(), ledger_time, draft.control_entries, draft.batches,
                             draft.ends_with_checkpoint, draft.lookups, nullptr, salt_key});
  // An origin looks for its batches in the log, so a frame of retries needs an entry too.
  if (output.entry_count == 0) {
    draft.ends_with_checkpoint = true;
    return append_frame(std::move(draft));
  }

  FrameContent content{.header = {consensus_.get_term(), consensus_.get_last_id().term, output.first_index,
                                  static_cast<uint32_t>(output.leaves.size()), ledger_time},
                       .control_entries = std::move(draft.control_entries),
                       .results = SharedBytes(encode_results(output.results)),
                       .batches = std::move(draft.compressed_batches),
                       .salt_key = salt_key};
  const EntryId last_id = content.header.get_last_id();
  if (draft.ends_with_checkpoint) {
    content.proposal = log_.propose_checkpoint(compute_checkpoint(ledger_, last_id));
    const LogIndex commit_index = consensus_.get_commit_id().index;
    if (std::exchange(embedded_certificate_index_, commit_index) != commit_index) {
      content.certificate = log_.copy_certificate();
    }
  } else {
    log_.append_unsigned_frame(last_id.index);
  }
  store_frame({encode_frame(content), std::make_shared<const LeafList>(std::move(output.leaves)),
               log_.get_last_proposal().election},
              draft.batches);
  return std::move(output.results);
}

void FrameLog::accept_frame(const SharedFrame& frame, std::span<const SharedBatch> batches,
                            std::span<const BatchLookup> lookups, const Cause& cause) {
  SharedElection election = log_.verify_frame(*frame);
  LeafList leaves = reexecute_frame(ledger_, *frame, batches, lookups);
  log_.accept_frame(*frame, election, cause);
  store_frame({frame, std::make_shared<const LeafList>(std::move(leaves)), std::move(election)}, batches);
}

void FrameLog::store_frame(LogFrame frame, std::span<const SharedBatch> batches) {
  for (FrameObserver* observer : observers_) observer->handle_frame(*frame.frame, batches);
  if (!is_replaying_) log_writer_.write_frame(frame.frame);
  appended_bytes_ += frame.frame->encoded.size();
  frame_bytes_ += estimate_memory_bytes(frame);
  if (!frames_.empty()) frame.memory_offset = get_end_offset(frames_.back());
  frames_.push_back(std::move(frame));
  evict_frames();
}

void FrameLog::evict_frames() {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const LogIndex evictable_index =
      is_replaying_ ? commit_index : std::min(commit_index, consensus_.get_durable_id().index);
  while (frame_bytes_ > runtime_.options.frame_cache_bytes &&
         frames_.front().frame->header.get_last_id().index <= evictable_index) {
    frame_bytes_ -= estimate_memory_bytes(frames_.front());
    frames_.pop_front();
  }
}

void FrameLog::handle_truncation(LogIndex last_index) {
  if (frames_.empty() || frames_.back().frame->header.first_index <= last_index) return;
  runtime_.environment.increment_counter("log_rolled_back");
  for (; !frames_.empty() && frames_.back().frame->header.first_index > last_index; frames_.pop_back()) {
    frame_bytes_ -= estimate_memory_bytes(frames_.back());
  }
  ledger_.roll_back_to(last_index);
  log_writer_.rewrite_log([last_index](LogStore& store) { store.truncate_after(last_index); });
  for (FrameObserver* observer : observers_) observer->handle_rollback(last_index);
}

void FrameLog::forget_frames() {
  frames_.clear();
  frame_bytes_ = 0;
  for (FrameObserver* observer : observers_) observer->handle_rollback(0);
}

// The frames of this commit are still in memory, so later observers find their tree nodes too.
void FrameLog::handle_commit(LogIndex first_index) {
  LEMARK_CHECK(find_frame(first_index) != nullptr, "the uncommitted entry {} is not in memory", first_index);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  ledger_.commit_through(commit_index);
  format_activation_.record_committed_version(find_frame(commit_index)->frame->get_version());
  if (!is_replaying_) log_writer_.write_certificate(log_.get_certificate());
  ledger_.prune_tree_below(frames_.front().frame->header.first_index);
}

bool FrameLog::are_lookups_current(std::span<const BatchLookup> lookups) const {
  return lookups.empty() || lookups.front().source == ledger_.get_stored_references();
}

bool FrameLog::should_repeat_lookups(std::span<const BatchLookup> lookups) const {
  return !are_lookups_current(lookups) && !conditions_.is_repairing();
}

}  // namespace lemark
