#include "history/archive_reader.h"

#include <algorithm>

namespace lemark {

bool ArchiveReader::read_extent(const std::string& name, const Extent& extent,
                                const ExtentConsumer& consume_bytes, const FailureHandler& handle_failure) {
  // One that was stalled before this read is less likely to answer than one that is only slow.
  std::vector<size_t> slow_indexes;
  std::vector<size_t> stalled_indexes;
  const size_t first_index = preferred_index_;
  const auto try_archive = [&](size_t index, bool may_wait) {
    Archive* archive = archives_[index].get();
    const bool was_stalled = archive->is_stalled();
    try {
      std::optional<Bytes> content = may_wait ? archive->read_range(name, extent.offset, extent.size)
                                              : archive->try_read_range(name, extent.offset, extent.size);
      if (!content) {
        (was_stalled ? stalled_indexes : slow_indexes).push_back(index);
        return false;
      }
      consume_bytes(std::move(*content));
      if (index != first_index) preferred_index_ = index;
      return true;
    } catch (const Error& error) {
      handle_failure(archive->get_location(), error);
      return false;
    }
  };
  for (size_t attempt = 0; attempt < archives_.size(); ++attempt) {
    if (try_archive((first_index + attempt) % archives_.size(), false)) return true;
  }
  slow_indexes.insert(slow_indexes.end(), stalled_indexes.begin(), stalled_indexes.end());
  return std::ranges::any_of(slow_indexes, [&](size_t index) { return try_archive(index, true); });
}

}  // namespace lemark
