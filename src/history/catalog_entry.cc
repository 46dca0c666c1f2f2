#include "history/catalog_entry.h"

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

// An entry's first byte is its format version, which also tells the two kinds apart.
constexpr uint8_t segment_entry_version = 1;
constexpr uint8_t page_entry_version = 2;
constexpr size_t max_cached_page_bytes = size_t{8} << 20;

}  // namespace

Bytes encode_catalog_entry(const CatalogEntry& entry) {
  const SegmentRecord& record = entry.record;
  if (entry.level == 0) return encode_fields(segment_entry_version, record);
  return encode_fields(page_entry_version, record.range, record.created_at, record.manifest,
                       entry.segment_count, entry.level);
}

CatalogEntry decode_catalog_entry(ByteView encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read_value<uint8_t>();
  if (version == segment_entry_version) return {reader.read_value<SegmentRecord>()};
  if (version != page_entry_version) {
    throw_error(ErrorCode::corrupt_data, "history catalog has format version {}, expected {} or {}", version,
                segment_entry_version, page_entry_version);
  }
  CatalogEntry entry{{reader.read_value<IndexRange>(), reader.read_value<TimeRange>(),
                      reader.read_value<Extent>(), 0, SegmentState::evicted}};
  entry.segment_count = reader.read_value<uint64_t>();
  entry.level = reader.read_value<uint8_t>();
  return entry;
}

CatalogPages::CatalogPages(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)), cache_(max_cached_page_bytes) {}

CatalogEntry CatalogPages::write_page(const CatalogPage& page, uint8_t level) {
  const IndexRange range{page.front().record.range.first_index, page.back().record.range.last_index};
  CatalogEntry summary{{.range = range, .state = SegmentState::evicted}, level, 0};
  TimeRange& created_at = summary.record.created_at;
  Bytes content;
  for (const CatalogEntry& entry : page) {
    ByteWriter(content).write_raw(encode_catalog_entry(entry));
    summary.segment_count += entry.segment_count;
    created_at = {std::min(created_at.min_time, entry.record.created_at.min_time),
                  std::max(created_at.max_time, entry.record.created_at.max_time)};
  }
  summary.record.manifest = make_extent(content, 0, content.size());
  file_system_.create_directories(directory_);
  replace_file(file_system_, directory_ / to_hex(summary.record.manifest.digest), content);
  return summary;
}

std::shared_ptr<const CatalogPage> CatalogPages::read_page(const CatalogEntry& entry) {
  const Extent& extent = entry.record.manifest;
  return cache_.find_or_create(extent.digest, extent.size, [&] {
    const Bytes content = read_file_range(
        *file_system_.open_file(directory_ / to_hex(extent.digest), OpenMode::read_only), 0, extent.size);
    verify_extent(content, extent);
    auto page = std::make_shared<CatalogPage>();
    for (ByteReader reader(content); !reader.get_remaining().empty();) {
      page->push_back(decode_catalog_entry(reader.read_raw(catalog_entry_bytes)));
    }
    return page;
  });
}

}  // namespace lemark
