#pragma once

// The entries of a Catalog, and the immutable pages into which it folds them.

#include <algorithm>

#include "common/lru_cache.h"
#include "history/archive_reader.h"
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

SegmentRecord make_segment_record(const SegmentManifest& manifest, ByteView encoded_manifest);

// One segment, or a page of entries of lower levels whose segments are adjacent and evicted.
struct CatalogEntry {
  SegmentRecord record;  // For a page, `manifest` is the extent of its file and `stored_bytes` is zero.
  uint8_t level = 0;     // Zero for a segment.
  uint64_t segment_count = 1;

  static auto tie_fields(auto& self) { return std::tie(self.record, self.level, self.segment_count); }
};

// Both kinds of entry have this size.
constexpr size_t catalog_entry_bytes = 82;
Bytes encode_catalog_entry(const CatalogEntry& entry);
// Throws Error(corrupt_data) for an unknown version.
CatalogEntry decode_catalog_entry(ByteView encoded);

using CatalogPage = std::vector<CatalogEntry>;

Bytes encode_catalog_page(const CatalogPage& page);
CatalogPage decode_catalog_page(ByteView content);
// Returns the entry that replaces those of `page`, whose encoding is `content`.
CatalogEntry summarize_catalog_page(const CatalogPage& page, ByteView content);
// The name in an archive.
std::string format_page_name(const Digest& digest);

// Returns the first of `entries` that ends at or after `index`.
auto find_entry_from(auto& entries, LogIndex index) {
  return std::ranges::partition_point(
      entries, [&](const CatalogEntry& entry) { return entry.record.range.last_index < index; });
}

// Returns the entry that holds the segment at `position`, and makes `position` relative to it.
auto find_entry_at(auto& entries, uint64_t& position) {
  auto entry = entries.begin();
  for (; entry != entries.end() && position >= entry->segment_count; ++entry)
    position -= entry->segment_count;
  return entry;
}

// Returns the first run of adjacent, evicted entries that has `page_entry_count` of `level`, or an empty
// range. It includes the entries of lower levels between those, which a backfill can leave.
auto find_foldable_entries(auto& entries, uint8_t level, size_t page_entry_count) {
  auto begin = entries.begin();
  size_t count = 0;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const bool is_foldable = entry->record.state == SegmentState::evicted && entry->level <= level;
    if (count > 0 &&
        (!is_foldable || std::prev(entry)->record.range.last_index + 1 != entry->record.range.first_index)) {
      count = 0;
    }
    if (!is_foldable || entry->level < level) continue;
    if (count++ == 0) begin = entry;
    if (count == page_entry_count) return std::pair(begin, std::next(entry));
  }
  return std::pair(begin, begin);
}

// A directory of pages, each named by its SHA-256. A page of an adopted entry is fetched from the archives at
// its first use. Thread-safe.
class CatalogPages {
 public:
  CatalogPages(FileSystem& file_system, std::filesystem::path directory,
               std::vector<std::shared_ptr<Archive>> archives);

  // Durably writes `page`, and returns its entry.
  CatalogEntry write_page(const CatalogPage& page);
  // Throws Error(corrupt_data) if every copy is absent or wrong, and Error(unavailable) if one is unreadable.
  std::shared_ptr<const CatalogPage> read_page(const CatalogEntry& entry);

 private:
  Bytes read_content(const Extent& extent);
  void write_content(const Digest& digest, ByteView content);

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  ArchiveReader archive_reader_;
  LruCache<Digest, const CatalogPage> cache_;
  std::mutex write_mutex_;
};

}  // namespace lemark
