#pragma once

#include "history/catalog.h"
#include "history/index_layout.h"
#include "history/lost_ranges.h"
#include "history/segment_builder.h"

namespace lemark {

// Every copy of an object is absent or wrong, which no outage explains.
class LostObjectError : public Error {
 public:
  using Error::Error;
};

struct LocalObject {
  Bytes content;
  bool is_verified = false;  // Frames from the log are, because finding them checks their digests.
};

// Consecutive bytes of an index object.
struct IndexPart {
  uint32_t offset = 0;
  Bytes content;

  bool contains_extent(const Extent& extent) const {
    return extent.offset >= offset && extent.offset - offset < content.size();
  }
  // Throws an Error unless the part holds `extent` with its digest.
  ByteView read_extent(const Extent& extent) const;
  // The same, but returns nothing instead of throwing.
  std::optional<ByteView> find_extent(const Extent& extent) const;
};

std::string format_local_object_name(IndexRange range, ObjectKind kind);

// A disaster recovery stores the frontier after each lost range in this file, which no replica changes.
constexpr std::string_view recovered_frontiers_file_name = "recovered-frontiers";

// The sealed segments: their catalog, and their copies on the local disk and in the archives. A segment
// that this replica sealed from its log has no local frames file, because the log holds its frames.
// Thread-safe.
class SegmentStore {
 public:
  // `layout_file_shift` is the `file_shift` of the IndexLayoutCache.
  SegmentStore(FileSystem& file_system, std::filesystem::path directory, const Digest& mac_key,
               const HistoryOptions& options, const LogStore& log, unsigned layout_file_shift = 24);

  const Catalog& get_catalog() const { return catalog_; }
  LostRanges& get_lost_ranges() { return lost_ranges_; }
  const std::vector<std::shared_ptr<Archive>>& get_archives() const { return archive_reader_.get_archives(); }

  // Durably adds a segment, or replaces the one with the same range. `frames_object` is empty if the log
  // holds the frames. Does nothing if the segment overlaps a different one.
  void add_segment(const EncodedSegment& segment, ByteView frames_object);
  // Durably changes the state of `record`, unless the segment has been replaced. For `evicted`, first
  // deletes the local files.
  void set_state(SegmentRecord record, SegmentState state);
  // Fills the catalog's gaps through `last_index` from the trusted `entries`. Returns the number of segments.
  uint64_t adopt_entries(const CatalogPage& entries, LogIndex last_index);
  // With one archive, the local disk must hold the second copy of adopted segments. That state is durable.
  // The segments that a replica has evicted before it lost an archive stay evicted, since they would fill its
  // disk.
  void require_local_copies();
  bool needs_local_copies() const { return needs_local_copies_; }
  // Turns a page that the catalog has lost into a gap.
  void discard_lost_records();

  // Each read takes the first authentic copy. It marks the segment suspect if a copy is bad, and throws
  // Error(unavailable) if all are.
  std::unique_ptr<SegmentReader> open_reader(const SegmentRecord& record);
  SegmentManifest read_manifest(const SegmentRecord& record);
  // The same, through the cache.
  std::shared_ptr<const SegmentManifest> load_manifest(const SegmentRecord& record);
  Bytes read_index_extent(const SegmentRecord& record, const SegmentManifest& manifest, const Extent& extent);
  // Returns the verified part of the index from the blocks of manifest.pages[first_page] through
  // manifest.pages[last_page], through a cache.
  std::shared_ptr<const IndexPart> load_pages(const SegmentRecord& record, const SegmentManifest& manifest,
                                              size_t first_page, size_t last_page);
  // Returns the entries of the buckets from that of `min_key` to that of `max_key`, in one read.
  std::vector<uint64_t> read_key_entries(const SegmentRecord& record, const SegmentManifest& manifest,
                                         SearchKey min_key, SearchKey max_key);
  // Returns the entries that append_matching_entries selects. It reads nearby buckets together.
  std::vector<uint64_t> find_key_entries(const SegmentRecord& record, const SegmentManifest& manifest,
                                         std::span<const uint64_t> keys, uint64_t value_mask);
  std::vector<SharedFrame> read_chunk(const SegmentRecord& record, const SegmentManifest& manifest,
                                      const FrameChunk& chunk);

  // For an evicted segment with a cached layout, these two take one round of parallel reads, at the cost of
  // more bytes. The reader holds the pages that overlap `range`, with their blocks.
  std::unique_ptr<SegmentReader> open_prefetched_reader(const SegmentRecord& record, IndexRange range);
  std::vector<uint64_t> read_bucket(const SegmentRecord& record, SearchKey key);
  // Adds the layout of `record` to the cache if it is absent. Ignores an unreadable manifest.
  void cache_layout(const SegmentRecord& record);

  // `manifest` may be null unless `kind` is `frames`.
  LocalObject read_local_object(const SegmentRecord& record, const SegmentManifest* manifest,
                                ObjectKind kind);
  void write_local_object(const SegmentRecord& record, ObjectKind kind, ByteView content);

  // A suspect segment has a bad copy. A damaged one has an object with no good copy.
  std::optional<SegmentRecord> take_suspect_segment();
  bool has_suspect_segment() const;
  void mark_damaged(const SegmentRecord& record);
  // In index order.
  std::vector<IndexRange> get_damaged_ranges() const;

  // Records whether a full read has found two archived copies. Only the latest checks are remembered, so
  // scrubbing expires a result.
  void record_check(const SegmentRecord& record, bool has_two_copies);
  bool is_recently_verified(const SegmentRecord& record) const;
  std::filesystem::path get_local_path(IndexRange range, ObjectKind kind) const;
  // Returns the unverified frontiers at both ends of the earliest local manifest that starts in a gap of the
  // catalog, and then those of recovered_frontiers_file_name. It omits an unreadable file. A disaster
  // recovery stores both after lost entries, and one of release 1.3.0 only the manifests.
  std::vector<MerkleFrontier> list_uncataloged_frontiers() const;

 private:
  // Reads the manifest and, if the segment is evicted, the unverified extent that `select_extent` returns.
  std::pair<std::shared_ptr<const SegmentManifest>, IndexPart> load_manifest_and_part(
      const SegmentRecord& record, const std::function<Extent(const IndexLayout&)>& select_extent);
  bool is_current(const SegmentRecord& record) const;
  // `consume_bytes` throws if the bytes are not authentic.
  void read_any_copy(const SegmentRecord& record, ObjectKind kind, const Digest& object_digest,
                     const Extent& extent, const ExtentConsumer& consume_bytes);
  Bytes read_verified_extent(const SegmentRecord& record, ObjectKind kind, const Digest& object_digest,
                             const Extent& extent);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  ArchiveReader archive_reader_;
  const LogStore& log_;
  const ParallelLoop run_archive_loop_;
  Catalog catalog_;
  LostRanges lost_ranges_;
  std::atomic<bool> needs_local_copies_ = false;
  IndexLayoutCache layouts_;
  LruCache<Digest, const SegmentManifest> manifests_;
  LruCache<std::tuple<Digest, size_t, size_t>, const IndexPart> index_parts_;

  std::mutex write_mutex_;  // Serializes changes of the directory and the catalog.

  mutable std::mutex mutex_;  // Guards the rest.
  std::set<LogIndex> suspect_indexes_;
  std::map<LogIndex, IndexRange> damaged_ranges_;
  std::deque<std::pair<Digest, bool>> recent_checks_;  // By the digest of the manifest, newest first.
};

}  // namespace lemark
