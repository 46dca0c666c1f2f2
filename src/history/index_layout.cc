#include "history/index_layout.h"

#include <algorithm>

#include "common/codec.h"

namespace lemark {
namespace {

// A group has up to about 64 KiB.
constexpr size_t buckets_per_group = 8;
// These bound the memory that an edited file can cause to be allocated.
constexpr uint32_t max_extent_bytes = uint32_t{16} << 20;
constexpr uint64_t max_file_bytes = uint64_t{16} << 20;

Extent get_extent_between(std::span<const uint32_t> offsets, size_t begin, size_t end) {
  if (begin >= end || end >= offsets.size() || offsets[end] < offsets[begin]) return {};
  return {offsets[begin], std::min(offsets[end] - offsets[begin], max_extent_bytes)};
}

}  // namespace

Extent IndexLayout::get_bucket_extent(SearchKey key) const {
  const size_t group_count = bucket_group_offsets.size() - 1;
  if (!std::has_single_bit(group_count)) return {};
  const size_t group = get_bucket_index(key, group_count);
  return get_extent_between(bucket_group_offsets, group, group + 1);
}

Extent IndexLayout::get_page_extent(IndexRange segment_range, IndexRange range) const {
  const uint64_t base_page = segment_range.first_index >> page_level;
  return get_extent_between(page_offsets, (range.first_index >> page_level) - base_page,
                            (range.last_index >> page_level) - base_page + 1);
}

IndexLayout make_index_layout(const SegmentManifest& manifest) {
  IndexLayout layout{.index_digest = manifest.index_object.digest, .page_offsets = {0}};
  for (const Extent& page : manifest.pages) layout.page_offsets.push_back(page.offset + page.size);
  for (size_t bucket = 0; bucket < manifest.buckets.size(); bucket += buckets_per_group)
    layout.bucket_group_offsets.push_back(manifest.buckets[bucket].offset);
  layout.bucket_group_offsets.push_back(manifest.buckets.back().offset + manifest.buckets.back().size);
  return layout;
}

std::filesystem::path IndexLayoutCache::get_file_path(const SegmentRecord& record) const {
  return directory_ / fmt::format("{:020}", record.range.first_index >> file_shift_ << file_shift_);
}

// The search for the last occurrence of the digest skips torn and superseded layouts.
std::optional<IndexLayout> IndexLayoutCache::find_layout(const SegmentRecord& record) const {
  std::optional<IndexLayout> layout;
  describe_failure([&] {
    const auto file = file_system_.open_file(get_file_path(record), OpenMode::read_only);
    const Bytes content = read_file_range(*file, 0, std::min(file->get_size(), max_file_bytes));
    const Digest& digest = record.manifest.digest;
    const auto match = std::find_end(content.begin(), content.end(), digest.begin(), digest.end());
    if (match != content.end())
      layout = ByteReader(ByteView(match, content.end()).subspan(digest.size())).read_value<IndexLayout>();
  });
  return layout;
}

void IndexLayoutCache::save_layout(const SegmentRecord& record, const IndexLayout& layout) {
  const std::lock_guard lock(write_mutex_);
  if (find_layout(record) == layout) return;
  describe_failure([&] {
    const std::filesystem::path path = get_file_path(record);
    const bool has_file = file_system_.has_path(path);
    if (!has_file) file_system_.create_directories(directory_);
    const auto file =
        file_system_.open_file(path, has_file ? OpenMode::read_write : OpenMode::create_or_truncate);
    if (file->get_size() < max_file_bytes)
      file->write_at(file->get_size(), encode_fields(record.manifest.digest, layout));
  });
}

}  // namespace lemark
