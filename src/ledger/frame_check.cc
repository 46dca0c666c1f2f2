#include "ledger/frame_check.h"

#include <algorithm>

#include "common/codec.h"

namespace lemark {
namespace {

// Returns the index of the first entry whose stated result differs from `results`.
LogIndex find_first_difference(const Frame& frame, const std::vector<TransferResult>& results) {
  const std::vector<TransferResult> stated_results = decode_results(frame.results.get_view());
  const auto difference = std::ranges::mismatch(results, stated_results).in1;
  return frame.header.first_index + frame.control_entries.size() +
         std::ranges::count(results.begin(), difference, Disposition::appended, &TransferResult::disposition);
}

}  // namespace

Checkpoint compute_checkpoint(const Ledger& ledger, EntryId id) {
  return {id, compute_root(ledger.get_tree().get_node_reader(), id.index + 1),
          ledger.get_configuration()->number};
}

std::optional<ElectionCertificate> parse_term_start(const Frame& frame, const Checkpoint& last_checkpoint) {
  const FrameHeader& header = frame.header;
  const auto term_start_count =
      std::ranges::count(frame.control_entries, EntryKind::term_start, &ControlEntry::kind);
  if (header.term == header.previous_term && header.term > 0 && term_start_count == 0) return std::nullopt;
  if (header.term <= header.previous_term || term_start_count != 1 ||
      frame.control_entries.front().kind != EntryKind::term_start || !frame.proposal) {
    throw_error(ErrorCode::invalid_argument,
                "frame at index {}: a term begins with one term-start entry, in a frame with a checkpoint",
                header.first_index);
  }
  auto election = decode_value<ElectionCertificate>(frame.control_entries.front().body);
  const Ballot& ballot = election.ballot;
  if (ballot.term != header.term || ballot.checkpoint.id != header.get_previous_id() ||
      ballot.checkpoint != last_checkpoint) {
    throw_error(ErrorCode::invalid_argument,
                "term {} starts at index {}, not after the checkpoint that was voted for", header.term,
                header.first_index);
  }
  return election;
}

std::vector<SignedItem> list_signed_items(size_t control_entry_count, std::span<const SharedBatch> batches,
                                          std::span<const TransferResult> results) {
  std::vector<SignedItem> items(control_entry_count);
  std::vector<const SignedBatch*> advancing_batches;
  auto result = results.begin();
  for (const SharedBatch& batch : batches) {
    if (result != results.end() && is_stream_advance(*result)) advancing_batches.push_back(batch.get());
    for (const BatchItem& item : batch->items) {
      if (result != results.end() && (result++)->disposition == Disposition::appended)
        items.push_back({batch.get(), &item, std::exchange(advancing_batches, {})});
    }
  }
  if (!advancing_batches.empty()) items.push_back({.advancing_batches = std::move(advancing_batches)});
  return items;
}

SharedHashedLeaves reexecute_frame(Ledger& ledger, const Frame& frame, const FramePreparation& preparation) {
  const FrameHeader& header = frame.header;
  const auto& [batches, lookup, transfers, stated_leaves, block_references] = preparation;
  const FrameOutput output = ledger.execute_frame(
      {header.term, header.ledger_time, frame.control_entries, batches, frame.proposal.has_value(),
       frame.salt_key, lookup ? &*lookup : nullptr, transfers, /*defers_leaves=*/true, frame.version,
       frame.get_clock_time(), frame.has_resume_checkpoint(), frame.time_report});
  const bool results_match =
      output.entry_count == header.entry_count && output.ends_with_checkpoint == frame.proposal.has_value() &&
      output.time_report == frame.time_report &&
      std::ranges::equal(encode_results(output.results), frame.results.get_view()) &&
      std::ranges::equal(output.scheduled_entries, frame.scheduled_entries, std::ranges::equal,
                         &SharedBytes::get_view, &SharedBytes::get_view);
  if (results_match) {
    SharedHashedLeaves leaves = stated_leaves ? stated_leaves : hash_stated_leaves(frame, batches);
    LEMARK_CHECK(leaves != nullptr, "the executed frame at index {} has no leaves", header.first_index);
    ledger.append_nodes(leaves->nodes);
    if (!frame.proposal || frame.proposal->checkpoint == compute_checkpoint(ledger, header.get_last_id()))
      return leaves;
  }
  ledger.roll_back_to(header.first_index - 1);
  if (results_match) {
    throw_error(ErrorCode::invalid_argument, "frame at index {}: execution gives another root",
                header.first_index);
  }
  throw_error(ErrorCode::invalid_argument,
              "frame at index {}: execution gives other results, from entry {} on", header.first_index,
              find_first_difference(frame, output.results));
}

}  // namespace lemark
