#include "trace/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "io/no_space_error.h"

namespace lemark {
namespace {

[[noreturn]] void throw_system_error(std::string_view action, const std::filesystem::path& path, int code) {
  const std::string message =
      fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(code));
  if (is_no_space_code(code) && action != "sync") throw NoSpaceError(path, message);
  throw Error(ErrorCode::io_failure, message);
}

}  // namespace

MappedFile::MappedFile(std::filesystem::path path, size_t size) : path_(std::move(path)) {
  const int descriptor = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  if (descriptor < 0) throw_system_error("open", path_, errno);
  const off_t initial_size = lseek(descriptor, 0, SEEK_END);
  const int allocate_code = posix_fallocate(descriptor, 0, static_cast<off_t>(size));
  // A failed allocation can keep all the space that it has found.
  if (is_no_space_code(allocate_code)) std::ignore = ftruncate(descriptor, initial_size);
  void* address = allocate_code == 0 ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                                     : MAP_FAILED;
  const int code = allocate_code == 0 ? errno : allocate_code;
  close(descriptor);
  if (address == MAP_FAILED) throw_system_error("allocate and map", path_, code);
  bytes_ = {static_cast<uint8_t*>(address), size};
}

MappedFile::~MappedFile() { munmap(bytes_.data(), bytes_.size()); }

void MappedFile::sync_data(size_t offset) const {
  offset -= offset % static_cast<size_t>(getpagesize());
  if (msync(&bytes_[offset], bytes_.size() - offset, MS_SYNC) != 0) throw_system_error("sync", path_, errno);
}

}  // namespace lemark
