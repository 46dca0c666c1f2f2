#include "history/uploaded_ranges.h"

#include "common/error.h"
#include "io/file_system.h"

namespace lemark {

std::vector<IndexRange> read_uploaded_ranges(const std::filesystem::path& data_directory) {
  constexpr size_t stored_entry_bytes = catalog_entry_bytes + sizeof(Digest);
  const std::filesystem::path path = data_directory / "history/catalog";
  if (!get_posix_file_system().has_path(path)) return {};
  const Bytes catalog = read_file(get_posix_file_system(), path);
  std::vector<IndexRange> ranges;
  for (size_t offset = 0; offset + stored_entry_bytes <= catalog.size(); offset += stored_entry_bytes) {
    const auto result = capture_error(
        [&] { return decode_catalog_entry(ByteView(catalog).subspan(offset, catalog_entry_bytes)); });
    const auto* entry = std::get_if<CatalogEntry>(&result);
    if (entry != nullptr && entry->record.state != SegmentState::local) ranges.push_back(entry->record.range);
  }
  return ranges;
}

}  // namespace lemark
