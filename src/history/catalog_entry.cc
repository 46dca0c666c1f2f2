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

SegmentRecord make_segment_record(const SegmentManifest& manifest, ByteView encoded_manifest) {
  return {manifest.range, manifest.created_at, make_extent(encoded_manifest, 0, encoded_manifest.size()),
          encoded_manifest.size() + manifest.index_object.size + manifest.frames_object.size};
}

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

Bytes encode_catalog_page(const CatalogPage& page) {
  Bytes content;
  for (const CatalogEntry& entry : page) ByteWriter(content).write_raw(encode_catalog_entry(entry));
  return content;
}

CatalogPage decode_catalog_page(ByteView content) {
  CatalogPage page;
  for (ByteReader reader(content); !reader.get_remaining().empty();) {
    page.push_back(decode_catalog_entry(reader.read_raw(catalog_entry_bytes)));
  }
  return page;
}

CatalogEntry summarize_catalog_page(const CatalogPage& page, ByteView content) {
  const IndexRange range{page.front().record.range.first_index, page.back().record.range.last_index};
  CatalogEntry summary{
      {.range = range, .manifest = make_extent(content, 0, content.size()), .state = SegmentState::evicted},
      static_cast<uint8_t>(page.front().level + 1),
      0};
  TimeRange& created_at = summary.record.created_at;
  for (const CatalogEntry& entry : page) {
    summary.segment_count += entry.segment_count;
    created_at = {std::min(created_at.min_time, entry.record.created_at.min_time),
                  std::max(created_at.max_time, entry.record.created_at.max_time)};
  }
  return summary;
}

std::string format_page_name(const Digest& digest) {
  return fmt::format("catalog-{:02x}/{}", digest.front(), to_hex(digest));
}

CatalogPages::CatalogPages(FileSystem& file_system, std::filesystem::path directory,
                           std::vector<std::shared_ptr<Archive>> archives)
    : file_system_(file_system),
      directory_(std::move(directory)),
      archive_reader_(std::move(archives)),
      cache_(max_cached_page_bytes) {}

void CatalogPages::write_content(const Digest& digest, ByteView content) {
  const std::lock_guard lock(write_mutex_);
  file_system_.create_directories(directory_);
  replace_file(file_system_, directory_ / to_hex(digest), content);
}

CatalogEntry CatalogPages::write_page(const CatalogPage& page) {
  const Bytes content = encode_catalog_page(page);
  const CatalogEntry summary = summarize_catalog_page(page, content);
  write_content(summary.record.manifest.digest, content);
  return summary;
}

Bytes CatalogPages::read_content(const Extent& extent) {
  Bytes result;
  const auto consume_bytes = [&](Bytes content) {
    verify_extent(content, extent);
    result = std::move(content);
  };
  std::string causes;
  ErrorCode code = ErrorCode::corrupt_data;
  const auto handle_failure = [&](const std::string& location, const Error& error) {
    causes += fmt::format("; {}: {}", location, error.what());
    if (error.get_code() == ErrorCode::io_failure || error.get_code() == ErrorCode::unavailable) {
      code = ErrorCode::unavailable;
    }
  };
  try {
    const auto file = file_system_.open_file(directory_ / to_hex(extent.digest), OpenMode::read_only);
    consume_bytes(read_file_range(*file, 0, extent.size));
    return result;
  } catch (const Error& error) {
    handle_failure("local", error);
  }
  if (!archive_reader_.read_extent(format_page_name(extent.digest), extent, consume_bytes, handle_failure)) {
    throw_error(code, "no copy is readable{}", causes);
  }
  // The local copy only saves later reads, so a full disk does not fail this one.
  describe_failure([&] { write_content(extent.digest, result); });
  return result;
}

std::shared_ptr<const CatalogPage> CatalogPages::read_page(const CatalogEntry& entry) {
  const Extent& extent = entry.record.manifest;
  return cache_.find_or_create(extent.digest, extent.size, [&] {
    return std::make_shared<const CatalogPage>(decode_catalog_page(read_content(extent)));
  });
}

}  // namespace lemark
