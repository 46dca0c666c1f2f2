#include "history/archive_reader.h"

#include <algorithm>

namespace lemark {

bool ArchiveReader::read_extent(const std::string& name, const Extent& extent,
                                const ExtentConsumer& consume_bytes, const FailureHandler& handle_failure) {
  std::vector<Archive*> slow_archives;
  const auto try_archive = [&](Archive* archive, bool may_wait) {
    try {
      std::optional<Bytes> content = may_wait ? archive->read_range(name, extent.offset, extent.size)
                                              : archive->try_read_range(name, extent.offset, extent.size);
      if (!content) {
        slow_archives.push_back(archive);
        return false;
      }
      consume_bytes(std::move(*content));
      return true;
    } catch (const Error& error) {
      handle_failure(archive->get_location(), error);
      return false;
    }
  };
  const size_t first_index = preferred_index_;
  for (size_t attempt = 0; attempt < archives_.size(); ++attempt) {
    const size_t index = (first_index + attempt) % archives_.size();
    if (!try_archive(archives_[index].get(), false)) continue;
    if (attempt > 0) preferred_index_ = index;
    return true;
  }
  return std::ranges::any_of(slow_archives, [&](Archive* archive) { return try_archive(archive, true); });
}

}  // namespace lemark
