#pragma once

// The entries of a Catalog, and the immutable pages into which it folds them.

#include "common/lru_cache.h"
#include "history/manifest.h"
#include "io/file_system.h"

namespace lemark {

enum class SegmentState : uint8_t {
  local = 0,     // Not yet verified in the archives.
  archived = 1,  // Verified in the archives, and still on the local disk.
  evicted = 2,   // Only in the archives.
};

struct SegmentRecord {
  IndexRange range;
  TimeRange created_at;
  Extent manifest;
  uint64_t stored_bytes = 0;  // Of all three objects.
  SegmentState state = SegmentState::local;

  static auto tie_fields(auto& self) {
    return std::tie(self.range, self.created_at, self.manifest, self.stored_bytes, self.state);
  }
};

// One segment, or a page of entries of lower levels whose segments are adjacent and evicted.
struct CatalogEntry {
  SegmentRecord record;  // For a page, `manifest` is the extent of its file and `stored_bytes` is zero.
  uint8_t level = 0;     // Zero for a segment.
  uint64_t segment_count = 1;
};

// Both kinds of entry have this size.
constexpr size_t catalog_entry_bytes = 82;
Bytes encode_catalog_entry(const CatalogEntry& entry);
// Throws Error(corrupt_data) for an unknown version.
CatalogEntry decode_catalog_entry(ByteView encoded);

using CatalogPage = std::vector<CatalogEntry>;

// A directory of pages, each named by its SHA-256. Thread-safe.
class CatalogPages {
 public:
  CatalogPages(FileSystem& file_system, std::filesystem::path directory);

  // Durably writes `page`, and returns its entry.
  CatalogEntry write_page(const CatalogPage& page, uint8_t level);
  // Throws Error(io_failure), or another Error if the file is absent or wrong.
  std::shared_ptr<const CatalogPage> read_page(const CatalogEntry& entry);

 private:
  FileSystem& file_system_;
  const std::filesystem::path directory_;
  LruCache<Digest, const CatalogPage> cache_;
};

}  // namespace lemark
