#include "replica/replicated_log.h"

#include <algorithm>
#include <bit>

#include "common/codec.h"
#include "ledger/frame_check.h"
#include "replica/batch_forwarder.h"
#include "replica/certifier.h"
#include "replica/configuration_keeper.h"
#include "replica/disaster_recovery.h"
#include "replica/frame_sender.h"
#include "replica/governance.h"
#include "replica/history_keeper.h"
#include "replica/log_writer.h"
#include "replica/signature_checks.h"
#include "replica/signer_keeper.h"
#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

uint64_t get_end_offset(const LogFrame& frame) { return frame.memory_offset + estimate_memory_bytes(frame); }

const Checkpoint* find_frame_checkpoint(const Frame& frame) {
  return frame.proposal ? &frame.proposal->checkpoint : nullptr;
}

SaltKey draw_salt_key(Environment& environment) {
  return std::bit_cast<SaltKey>(
      std::array{environment.draw_random_number(), environment.draw_random_number()});
}

}  // namespace

size_t estimate_memory_bytes(const LogFrame& frame) {
  constexpr size_t frame_overhead_bytes = 512;
  return frame_overhead_bytes + frame.frame->encoded.size() + frame.leaves->size() * typical_leaf_bytes;
}

ReplicatedLog::ReplicatedLog(ReplicaContext& context)
    : context_(context), committed_proposal_{{context.consensus.get_last_checkpoint()}} {}

const LogFrame* ReplicatedLog::find_frame(LogIndex index) const {
  const auto frame = std::ranges::lower_bound(
      frames_, index, {}, [](const LogFrame& entry) { return entry.frame->header.get_last_id().index; });
  return frame != frames_.end() && frame->frame->header.first_index <= index ? &*frame : nullptr;
}

ProposedCheckpoint ReplicatedLog::get_last_proposal() const {
  return get_proposal(context_.consensus.get_last_checkpoint().id.index);
}

ProposedCheckpoint ReplicatedLog::get_proposal(LogIndex index) const {
  const LogFrame* frame = find_frame(index);
  return frame == nullptr ? committed_proposal_
                          : ProposedCheckpoint{*frame->frame->proposal, frame->election};
}

std::optional<CommitCertificate> ReplicatedLog::copy_certificate() const {
  return certificate_ ? std::optional(*certificate_) : std::nullopt;
}

uint64_t ReplicatedLog::count_uncommitted_entries() const {
  return context_.consensus.get_last_id().index - context_.consensus.get_commit_id().index;
}

uint64_t ReplicatedLog::count_bytes_after(LogIndex index) const {
  const LogFrame* first = find_frame(index + 1);
  return first == nullptr ? 0 : get_end_offset(frames_.back()) - first->memory_offset;
}

FormatVersion ReplicatedLog::get_format_version() const {
  // Followers must read the frames of this log before any later one, also those that have not committed.
  const FormatVersion log_version =
      frames_.empty() ? initial_format_version : frames_.back().frame->get_version();
  return std::max(log_version,
                  format_activation_.get_active_version(context_.environment, *context_.get_configuration()));
}

void ReplicatedLog::start_term(ElectionCertificate election, Timestamp ledger_time, const Cause& cause) {
  context_.consensus.become_leader(collect_replicas(election.votes), cause);
  discard_frames_after(context_.consensus.get_last_id().index);
  FrameDraft draft{.control_entries = {{EntryKind::term_start, encode_fields(election)}},
                   .ledger_time = ledger_time,
                   .ends_with_checkpoint = true};
  if (auto recovery = find_recovery_entry(context_)) draft.control_entries.push_back(std::move(*recovery));
  append_frame(std::move(draft), std::make_shared<const ElectionCertificate>(std::move(election)));
}

std::vector<TransferResult> ReplicatedLog::append_frame(FrameDraft draft) {
  return append_frame(std::move(draft), get_last_proposal().election);
}

std::vector<TransferResult> ReplicatedLog::append_frame(FrameDraft draft, SharedElection election) {
  Consensus& consensus = context_.consensus;
  const Timestamp ledger_time = std::max(draft.ledger_time, context_.ledger.get_time());
  std::optional<SaltKey> salt_key;
  if (get_format_version() >= salted_format_version) salt_key = draw_salt_key(context_.environment);
  FrameOutput output =
      context_.ledger.execute_frame({consensus.get_term(), ledger_time, draft.control_entries, draft.batches,
                                     draft.ends_with_checkpoint, draft.lookups, nullptr, salt_key});
  if (output.leaves.size() == 0) return std::move(output.results);

  FrameContent content{.header = {consensus.get_term(), consensus.get_last_id().term, output.first_index,
                                  static_cast<uint32_t>(output.leaves.size()), ledger_time},
                       .control_entries = std::move(draft.control_entries),
                       .results = SharedBytes(encode_results(output.results)),
                       .batches = std::move(draft.compressed_batches),
                       .salt_key = salt_key};
  const EntryId last_id = content.header.get_last_id();
  if (draft.ends_with_checkpoint) {
    const Checkpoint checkpoint = compute_checkpoint(context_.ledger, last_id);
    content.proposal = {checkpoint, context_.signer->sign_message(
                                        encode_proposal_statement(context_.get_origin(), checkpoint))};
    const LogIndex commit_index = consensus.get_commit_id().index;
    if (std::exchange(embedded_certificate_index_, commit_index) != commit_index) {
      content.certificate = copy_certificate();
    }
  }
  SharedFrame frame = encode_frame(content);
  if (frame->proposal) consensus.stage_quorum(get_ledger_quorum(context_.ledger));
  consensus.append_frame(last_id.index, find_frame_checkpoint(*frame));
  store_frame(
      {std::move(frame), std::make_shared<const LeafList>(std::move(output.leaves)), std::move(election)});
  return std::move(output.results);
}

// Returns the election of the frame's term.
SharedElection ReplicatedLog::verify_leadership(const Frame& frame) const {
  auto election = parse_term_start(frame, context_.consensus.get_last_checkpoint());
  if (!election) return get_last_proposal().election;
  verify_election(context_, *election);
  return std::make_shared<const ElectionCertificate>(std::move(*election));
}

void ReplicatedLog::accept_frame(const SharedFrame& frame, std::span<const SharedBatch> batches,
                                 std::span<const BatchLookup> lookups, const Cause& cause) {
  Consensus& consensus = context_.consensus;
  const FrameHeader& header = frame->header;
  reject_discarded_frame(context_, *frame);
  SharedElection election = verify_leadership(*frame);
  if (frame->proposal) verify_proposal(context_, *election, *frame->proposal);
  LeafList leaves = reexecute_frame(context_.ledger, *frame, batches, lookups);

  if (header.term > consensus.get_term()) consensus.observe_term(header.term, cause);
  if (frame->proposal) consensus.stage_quorum(get_checkpoint_quorum(context_, frame->proposal->checkpoint));
  consensus.accept_frame(header.get_previous_id(), header.get_last_id(), find_frame_checkpoint(*frame),
                         cause);
  store_frame({frame, std::make_shared<const LeafList>(std::move(leaves)), std::move(election)});
  context_.signer->find_nonce(*frame, cause);
  context_.batch_forwarder->observe_frame(*frame, batches);
}

void ReplicatedLog::store_frame(LogFrame frame) {
  context_.configuration_keeper->follow_ledger();
  if (!is_replaying_) context_.log_writer->write_frame(frame.frame);
  frame_bytes_ += estimate_memory_bytes(frame);
  if (!frames_.empty()) frame.memory_offset = get_end_offset(frames_.back());
  frames_.push_back(std::move(frame));
  evict_frames();
}

void ReplicatedLog::evict_frames() {
  const Consensus& consensus = context_.consensus;
  const LogIndex commit_index = consensus.get_commit_id().index;
  const LogIndex evictable_index =
      is_replaying_ ? commit_index : std::min(commit_index, consensus.get_durable_id().index);
  while (frame_bytes_ > context_.options.frame_cache_bytes &&
         frames_.front().frame->header.get_last_id().index <= evictable_index) {
    frame_bytes_ -= estimate_memory_bytes(frames_.front());
    frames_.pop_front();
  }
}

void ReplicatedLog::truncate_log(EntryId checkpoint, const Cause& cause) {
  context_.consensus.truncate_log(checkpoint, context_.certifier->get_highest_certified_id(), cause);
  discard_frames_after(checkpoint.index);
}

void ReplicatedLog::drop_unsigned_tail() {
  const EntryId checkpoint = context_.consensus.get_last_checkpoint().id;
  if (context_.consensus.can_truncate_log(checkpoint, context_.certifier->get_highest_certified_id())) {
    truncate_log(checkpoint, {});
  }
}

void ReplicatedLog::reset_to_snapshot(ProposedCheckpoint proposal) {
  frames_.clear();
  frame_bytes_ = 0;
  committed_proposal_ = std::move(proposal);
  certificate_ = nullptr;
  commit_signers_ = 0;
  context_.batch_forwarder->forget_frames_after(0);
  context_.frame_sender->end_subscriptions();
}

void ReplicatedLog::discard_frames_after(LogIndex last_index) {
  if (frames_.empty() || frames_.back().frame->header.first_index <= last_index) return;
  context_.environment.increment_counter("log_rolled_back");
  for (; !frames_.empty() && frames_.back().frame->header.first_index > last_index; frames_.pop_back()) {
    frame_bytes_ -= estimate_memory_bytes(frames_.back());
  }
  context_.ledger.roll_back_to(last_index);
  context_.batch_forwarder->forget_frames_after(last_index);
  context_.log_writer->rewrite_log([last_index](LogStore& store) { store.truncate_after(last_index); });
  context_.frame_sender->end_subscriptions();
}

void ReplicatedLog::commit_checkpoint(SharedCertificate certificate, ReplicaSet signers, const Cause& cause) {
  const LogIndex commit_index = certificate->checkpoint.id.index;
  const LogIndex first_index = context_.consensus.get_commit_id().index + 1;
  context_.consensus.advance_commit(certificate->checkpoint, signers, cause);
  context_.ledger.commit_through(commit_index);
  const LogFrame& frame = *find_frame(commit_index);
  format_activation_.record_committed_version(frame.frame->get_version());
  committed_proposal_ = {*frame.frame->proposal, frame.election};
  certificate_ = std::move(certificate);
  commit_signers_ = signers;
  context_.snapshot_keeper->handle_commit(first_index, is_replaying_);
  if (!is_replaying_) context_.log_writer->write_certificate(certificate_);
  context_.history->handle_commit(first_index);
  context_.ledger.prune_tree_below(frames_.front().frame->header.first_index);
}

}  // namespace lemark
