#include "history/feed_scan.h"

#include <algorithm>

#include "common/error.h"
#include "history/payload_index.h"

namespace lemark {
namespace {

constexpr uint64_t max_decoded_entry_count = 65'536;
constexpr size_t max_archive_read_count = 8;
constexpr size_t max_segment_count = 256;
constexpr size_t max_page_payload_bytes = size_t{2} << 20;
constexpr size_t max_frame_read_count = 32;
// A group is four aligned pages, about 1 MB of an index. Its blocks take at most two reads of an archive.
constexpr unsigned group_level = page_level + 2;

IndexRange get_group_range(LogIndex index) {
  return {index >> group_level << group_level, index | ((LogIndex{1} << group_level) - 1)};
}

class FeedScanner {
 public:
  explicit FeedScanner(const FeedScan& scan) : scan_(scan), page_{{}, scan.range.first_index - 1} {}

  FeedPage read_page(const History& history) try {
    for (size_t count = 0; count < max_segment_count && page_.ranges.empty() && !is_finished(); ++count) {
      scan_segment(*history.open_segment(page_.last_index + 1));
    }
    return std::move(page_);
  } catch (const LostObjectError&) {
    // The catalog can still have the record of an abandoned segment.
    history.reject_abandoned_entry(page_.last_index + 1);
    throw;
  }

 private:
  bool is_full() const {
    return decoded_entry_count_ >= max_decoded_entry_count || match_count_ >= scan_.max_match_count ||
           page_.ranges.size() >= scan_.max_range_count;
  }
  bool is_finished() const {
    return is_full() || archive_read_count_ >= max_archive_read_count ||
           page_.last_index == scan_.range.last_index;
  }

  // Returns the parts of `segment` after the page that may hold a match. Each is within one group.
  std::vector<IndexRange> find_candidates(SegmentReader& segment) const {
    const LogIndex first_index = page_.last_index + 1;
    if (!scan_.account.empty()) {
      return segment.find_key_ranges(compute_account_key(scan_.account, scan_.currency), first_index);
    }
    const SearchKey key = compute_member_key(scan_.member);
    if (!scan_.member.empty() && segment.has_member_index(key))
      return segment.find_key_ranges(key, first_index);
    std::vector<IndexRange> groups;
    for (LogIndex index = first_index; segment.get_range().contains_index(index);
         index = groups.back().last_index + 1) {
      groups.push_back(intersect_ranges({index, segment.get_range().last_index}, get_group_range(index)));
    }
    return groups;
  }

  void scan_segment(SegmentReader& segment) {
    std::vector<IndexRange> candidates = find_candidates(segment);
    std::erase_if(candidates, [&](IndexRange range) { return range.first_index > scan_.range.last_index; });
    if (segment.is_evicted()) archive_read_count_ += 2;  // The manifest and a bucket.
    for (auto begin = candidates.begin(); begin != candidates.end();) {
      const IndexRange group = intersect_ranges(get_group_range(begin->first_index), segment.get_range());
      const auto end = std::find_if(begin, candidates.end(),
                                    [&](IndexRange range) { return range.first_index > group.last_index; });
      if (segment.is_evicted()) {
        const bool has_several_blocks =
            begin->first_index >> block_level != std::prev(end)->last_index >> block_level;
        if (has_several_blocks) segment.prefetch_pages(group);
        archive_read_count_ += has_several_blocks ? 1 : 2;
      }
      scan_candidates(segment, {std::exchange(begin, end), end});
      if (is_finished()) return;
    }
    page_.last_index = std::min(scan_.range.last_index, segment.get_range().last_index);
  }

  // Each range of matches is read as soon as it ends, while its block is still the one that `segment` caches.
  void scan_candidates(SegmentReader& segment, std::span<const IndexRange> candidates) {
    std::optional<IndexRange> open_range;
    const auto close_range = [&] {
      if (open_range) page_.ranges.push_back(segment.read_receipts(*std::exchange(open_range, std::nullopt)));
    };
    for (const IndexRange candidate : candidates) {
      if (open_range && open_range->last_index + 1 != candidate.first_index) close_range();
      const LogIndex last_index = std::min(scan_.range.last_index, candidate.last_index);
      for (LogIndex index = candidate.first_index; index <= last_index && !is_full(); ++index) {
        if (scan_.is_match(parse_leaf(segment.read_leaf(index)))) {
          open_range = {open_range ? open_range->first_index : index, index};
          ++match_count_;
        } else {
          close_range();
        }
        ++decoded_entry_count_;
        page_.last_index = index;
      }
    }
    close_range();
  }

  const FeedScan& scan_;
  FeedPage page_;
  uint64_t decoded_entry_count_ = 0;
  size_t match_count_ = 0;
  size_t archive_read_count_ = 0;
};

// Appends the payloads of the entries of `ranges`. If it reaches a limit, it returns the index of the first
// entry that it has left out, which is never the first of all.
std::optional<LogIndex> read_payloads(const History& history, std::span<const ReceiptRange> ranges,
                                      std::vector<Bytes>& payloads) {
  std::vector<SharedFrame> frames;
  PayloadIndex payload_index;
  LogIndex last_decoded_index = 0;
  size_t read_count = 0;
  size_t byte_count = 0;
  const auto get_last_index = [](const SharedFrame& frame) { return frame->header.get_last_id().index; };
  for (const ReceiptRange& range : ranges) {
    for (size_t offset = 0; offset < range.leaves.size(); ++offset) {
      const LogIndex index = range.first_index + offset;
      if (byte_count >= max_page_payload_bytes) return index;
      if (frames.empty() || index > get_last_index(frames.back())) {
        if (++read_count > max_frame_read_count) return index;
        frames = history.read_frames(index);
      }
      if (index > last_decoded_index) {
        const SharedFrame& frame = *std::ranges::lower_bound(frames, index, {}, get_last_index);
        payload_index = {};
        payload_index.add_batches(decompress_batches(frame->batches));
        last_decoded_index = get_last_index(frame);
      }
      payloads.push_back(to_bytes(payload_index.find_payload(parse_leaf(range.leaves.get_leaf(offset)))));
      byte_count += payloads.back().size();
    }
  }
  return std::nullopt;
}

}  // namespace

FeedPage scan_feed(const History& history, const FeedScan& scan) {
  FeedPage page = FeedScanner(scan).read_page(history);
  if (!scan.includes_payloads) return page;
  std::vector<Bytes> payloads;
  if (const auto end_index = read_payloads(history, page.ranges, payloads)) {
    // A range that is cut needs another proof.
    FeedScan shorter_scan = scan;
    shorter_scan.range = {page.ranges.front().first_index, *end_index - 1};
    page = FeedScanner(shorter_scan).read_page(history);
    size_t entry_count = 0;
    for (const ReceiptRange& range : page.ranges) entry_count += range.leaves.size();
    payloads.resize(entry_count);
  }
  page.payloads = std::move(payloads);
  return page;
}

}  // namespace lemark
