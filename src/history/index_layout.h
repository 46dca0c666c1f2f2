#pragma once

#include <mutex>

#include "history/catalog_entry.h"
#include "history/key_table.h"

namespace lemark {

// The part of a manifest that addresses its index object, so that both can be read in parallel. It is
// untrusted: the bytes that it addresses are verified against the manifest.
struct IndexLayout {
  Digest index_digest{};
  std::vector<uint32_t> page_offsets;          // The boundaries of the pages, each with its blocks.
  std::vector<uint32_t> bucket_group_offsets;  // The boundaries of equal groups of buckets.

  bool operator==(const IndexLayout&) const = default;
  // Both return an extent without a digest. It is empty if the offsets are invalid.
  Extent get_bucket_extent(SearchKey key) const;
  Extent get_page_extent(IndexRange segment_range, IndexRange range) const;
  static auto tie_fields(auto& self) {
    return std::tie(self.index_digest, self.page_offsets, self.bucket_group_offsets);
  }
};

IndexLayout make_index_layout(const SegmentManifest& manifest);

// A cache of the layouts of evicted segments on the local disk. Each file is a sequence of manifest digests,
// each followed by its layout. Files are not synced, and I/O errors count as cache misses. Thread-safe.
class IndexLayoutCache {
 public:
  // Records share a file if their first indexes are equal after a right shift by `file_shift`.
  IndexLayoutCache(FileSystem& file_system, std::filesystem::path directory, unsigned file_shift)
      : file_system_(file_system), directory_(std::move(directory)), file_shift_(file_shift) {}

  std::optional<IndexLayout> find_layout(const SegmentRecord& record) const;
  void save_layout(const SegmentRecord& record, const IndexLayout& layout);

 private:
  std::filesystem::path get_file_path(const SegmentRecord& record) const;

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const unsigned file_shift_;
  std::mutex write_mutex_;
};

}  // namespace lemark
