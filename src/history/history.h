#pragma once

#include "history/reference_finder.h"
#include "history/spelling_index.h"
#include "history/transfer_cache.h"

namespace lemark {

// The committed ledger from index 1 on, wherever it is stored: in memory, in sealed segments on the local
// disk, or in archives. Everything that it returns has been checked against a certified root.
//
// Const methods are thread-safe and may block on a disk or an archive, so they belong on JobQueue::history.
// They throw Error(unavailable) if an entry that they need is missing, unreadable or after get_last_index.
// A method that takes `max_count` returns at least one entry, and stops early at the end of a segment.
class History {
 public:
  // Reads the catalog in `directory`. `replica_key` authenticates it, and `log` must outlive the history.
  History(FileSystem& file_system, const std::filesystem::path& directory, const HistoryOptions& options,
          const Configuration& genesis, const SigningKey& replica_key, const LogStore& log);

  LogIndex get_last_index() const;
  LeafList read_leaves(LogIndex first_index, uint64_t max_count) const;
  ReceiptRange read_receipts(LogIndex first_index, uint64_t max_count) const;
  // Returns about 256 KiB of consecutive frames, from the one that holds `index`.
  std::vector<SharedFrame> read_frames(LogIndex index) const;
  // Throws Error(not_found) if entry `index` is neither a transfer nor an event. A final leaf gives the
  // transfer of its opening event.
  StoredTransfer read_transfer(LogIndex index) const;

  // Returns the receipt of the first match in the search's order that is not a rejected duplicate, or else
  // of the first match.
  // Returns nothing only if no entry through get_last_index matches, and then sets `covered_index` to
  // ReferenceFinder::compute_covered_index.
  std::optional<ReceiptRange> find_reference(const ReferenceSearch& search,
                                             LogIndex* covered_index = nullptr) const;
  // Returns an index after which no entry through `last_index` has a created_at up to `max_time`. It reads
  // only memory.
  LogIndex estimate_last_index_created_by(Timestamp max_time, LogIndex last_index) const;

  // Yields every node of the tree through get_last_index, for roots and consistency proofs. The reader
  // itself is not thread-safe.
  NodeReader open_node_reader() const;
  // Opens the segment, sealed or not, that holds `index`.
  std::unique_ptr<SegmentReader> open_segment(LogIndex index) const;
  // Throws the error of api/lost_entries.h if entry `index` is in an abandoned range.
  void reject_abandoned_entry(LogIndex index) const;
  // Passes each segment that overlaps `range` to `read_segment`. It skips the abandoned entries that have no
  // segment, or whose segment has lost an object that `read_segment` reads.
  void read_surviving_segments(IndexRange range,
                               const std::function<void(SegmentReader&)>& read_segment) const;
  // Opens the segment after the one that ends at `last_index`. It may have no entry yet.
  std::unique_ptr<SegmentReader> open_successor(LogIndex last_index) const;

  // Adds the frames through the checkpoint of `certificate`. With `start`, they begin at start->tree_size,
  // and the unsealed entries are dropped and become missing. Calls must not overlap.
  void append_commit(const std::optional<MerkleFrontier>& start, std::span<const CommittedFrame> frames,
                     std::shared_ptr<const CommitCertificate> certificate);
  // The number of segments that are complete, but still only in memory.
  size_t get_closed_segment_count() const;
  // Writes the oldest of them to the disk. Calls must not overlap.
  void seal_segment();
  // Takes a bounded step in building the spelling index. Returns false if it is complete. Calls must not
  // overlap.
  bool extend_spelling_index() const;
  // Adds the leaves of the sealed segment that holds `index` to the spelling index, unless it has had them.
  void scan_spellings(LogIndex index) const;
  // The ranges before the unsealed entries that no segment holds, in index order.
  std::vector<IndexRange> list_gaps() const;
  // The same, and the damaged segments, without what is abandoned.
  std::vector<IndexRange> get_missing_ranges() const;
  std::vector<IndexRange> list_repairable_ranges() const;

  SegmentStore& get_store() const { return store_; }
  LostRanges& get_lost_ranges() const { return store_.get_lost_ranges(); }
  const HistoryOptions& get_options() const { return options_; }
  const LogStore& get_log() const { return log_; }
  ReferenceTree& get_reference_tree() const { return reference_tree_; }
  SpellingIndex& get_spellings() const { return spellings_; }

 private:
  struct UnsealedSegments {
    std::vector<std::shared_ptr<SegmentBuilder>> builders;  // In index order. All but the last are closed.
    std::shared_ptr<const CommitCertificate> certificate;   // Null if `builders` is empty.
  };

  std::optional<ReceiptRange> find_spelling(const ReferenceSearch& search, std::string_view spelling,
                                            LogIndex* covered_index) const;
  UnsealedSegments get_unsealed_segments() const;
  std::vector<IndexRange> find_gaps(const UnsealedSegments& unsealed) const;

  const HistoryOptions options_;
  const Digest genesis_leaf_hash_;
  const LogStore& log_;
  mutable SegmentStore store_;
  mutable ReferenceTree reference_tree_;
  mutable SpellingIndex spellings_;
  mutable TransferCache transfer_cache_;

  mutable std::mutex mutex_;
  UnsealedSegments unsealed_;
};

}  // namespace lemark
