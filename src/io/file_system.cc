#include "io/file_system.h"

#include "io/no_space_error.h"

namespace lemark {

Bytes read_file(FileSystem& file_system, const std::filesystem::path& path) {
  const auto file = file_system.open_file(path, OpenMode::read_only);
  Bytes content(file->get_size());
  content.resize(file->read_at(0, content));
  return content;
}

Bytes read_file_range(const File& file, uint64_t offset, size_t size) {
  Bytes content(size);
  const size_t read_size = file.read_at(offset, content);
  if (read_size != size) {
    throw_error(ErrorCode::corrupt_data, "expected {} bytes at file offset {}, found {}", size, offset,
                read_size);
  }
  return content;
}

void replace_file(FileSystem& file_system, const std::filesystem::path& path, ByteView content,
                  OpenMode mode) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const auto file = file_system.open_file(temporary_path, mode);
  try {
    file->write_content(content);
  } catch (const NoSpaceError&) {
    // The written part would keep the volume full.
    describe_failure([&] { file->truncate_to(0); });
    throw;
  }
  file->sync_data();
  publish_file(file_system, temporary_path, path);
}

void publish_file(FileSystem& file_system, const std::filesystem::path& source,
                  const std::filesystem::path& target) {
  file_system.rename_file(source, target);
  file_system.sync_directory(target.has_parent_path() ? target.parent_path() : ".");
}

}  // namespace lemark
