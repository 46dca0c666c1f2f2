#pragma once

#include "history/reference_tree.h"

namespace lemark {

struct ReferenceSearch {
  std::string member;
  std::string reference;
  TimeRange created_at = all_times;
  // If set, only a transfer with this compute_transfer_digest matches: with any_spelling, apart from its
  // spelling.
  std::optional<Digest> transfer_digest;
  // Without it, a frame below version 4 is searched only for `reference` and its normalised spelling.
  bool any_spelling = false;
  bool is_first_use = false;  // Finds the oldest match, even if that is a rejected duplicate.
  // With is_first_use: a committed use of the reference, or 0. It can spare the search of the archives.
  LogIndex known_use_index = 0;
  // With transfer_digest: only the final leaf of that payment matches, not its opening event or a duplicate.
  bool is_final_leaf = false;
  // The ledger's shortest duplicate window. No reference is reused sooner after its created_at.
  uint64_t min_window_seconds = 0;

  // A search by date or time finds the oldest match too, and any other the newest. The oldest spans of the
  // reference tree are the largest, so a forward search usually ends in its first few tables.
  bool is_forward() const { return is_first_use || created_at.min_time > 0; }
  // If not, the search prefers any other match.
  bool accepts_outcome(Outcome outcome) const {
    return is_first_use || transfer_digest || outcome != Outcome::duplicate;
  }
};

// Finds the opening event of the payment with `fields`, or with `is_final_leaf`, the entry that has ended it.
inline ReferenceSearch create_payment_search(const TransferFields& fields, bool is_final_leaf) {
  return {.member = std::string(fields.member),
          .reference = std::string(fields.reference),
          .created_at = {fields.created_at, fields.created_at},
          .transfer_digest = compute_transfer_digest(fields),
          .is_first_use = true,
          .is_final_leaf = is_final_leaf};
}

// The state of a search for the key of one spelling. The search methods return true if the result is final.
class ReferenceFinder {
 public:
  ReferenceFinder(const ReferenceSearch& search, SearchKey key, const ParallelLoop& run_loop)
      : search_(search), run_loop_(run_loop), key_(key) {}

  bool search_segment(SegmentReader& segment);
  // Declares that a range of times rules out a match in `range`.
  void exclude_range(IndexRange range) { covered_ranges_.push_back(range); }
  bool search_sealed_segments(SegmentStore& store, ReferenceTree& tree);
  std::optional<ReceiptRange> take_result() { return std::move(result_); }
  // The abandoned segments whose index is lost.
  const std::vector<IndexRange>& get_skipped_ranges() const { return skipped_ranges_; }
  // Without a result, every entry through the returned index has been searched or excluded.
  LogIndex compute_covered_index();

 private:
  using PartSearch = std::function<bool(ReferenceFinder& finder, size_t index)>;

  // Calls `search_part` with a new finder for each index below `part_count`. The lowest index takes
  // precedence.
  bool search_parts(SegmentStore& store, size_t part_count, const PartSearch& search_part);
  bool search_forward(SegmentStore& store, ReferenceTree& tree, IndexRange range);
  bool search_range(SegmentStore& store, ReferenceTree& tree, IndexRange range);
  // Searches the last tables and segments of `range` at once, and removes them from it.
  bool search_last_parts(SegmentStore& store, ReferenceTree& tree, IndexRange& range);
  bool search_candidate(SegmentStore& store, const ReferenceCandidate& candidate);
  // `candidate` is inside `record`.
  bool search_sealed_segment(SegmentStore& store, const SegmentRecord& record,
                             const ReferenceCandidate& candidate);
  // The same, in at most two rounds of reads.
  bool search_evicted_segment(SegmentStore& store, const SegmentRecord& record,
                              const ReferenceCandidate& candidate);
  bool search_segment(SegmentReader& segment, IndexRange range);
  bool search_leaves(SegmentReader& segment, IndexRange range);
  bool is_match(TransferFields fields) const;

  const ReferenceSearch& search_;
  const ParallelLoop& run_loop_;
  const SearchKey key_;
  size_t searched_segment_count_ = 0;
  std::vector<IndexRange> covered_ranges_;
  std::vector<IndexRange> skipped_ranges_;
  std::optional<ReceiptRange> result_;
};

}  // namespace lemark
