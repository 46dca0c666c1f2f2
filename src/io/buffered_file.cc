#include "io/buffered_file.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <system_error>

#include "common/error.h"
#include "common/file.h"

namespace lemark {
namespace {

constexpr uint32_t max_record_bytes = 16 << 20;
constexpr size_t buffer_bytes = size_t{256} << 10;

std::filesystem::path require_replaceable_path(std::filesystem::path path) {
  check_replaceable_path(path);
  return path;
}

}  // namespace

BufferedFile::BufferedFile(std::filesystem::path path, const char* mode)
    : path_(std::move(path)),
      buffer_(std::make_unique_for_overwrite<char[]>(buffer_bytes)),
      file_(fopen(path_.c_str(), mode), fclose) {
  check_result(file_ != nullptr, "open");
  setvbuf(file_.get(), buffer_.get(), _IOFBF, buffer_bytes);
}

void BufferedFile::write_bytes(ByteView bytes) {
  check_result(bytes.empty() || fwrite(bytes.data(), bytes.size(), 1, file_.get()) == 1, "write");
}

void BufferedFile::write_record(ByteView record) {
  write_bytes(std::bit_cast<std::array<uint8_t, sizeof(uint32_t)>>(static_cast<uint32_t>(record.size())));
  write_bytes(record);
}

std::optional<Bytes> BufferedFile::read_record() {
  uint32_t size = 0;
  if (fread(&size, sizeof size, 1, file_.get()) == 1 && size > 0 && size <= max_record_bytes) {
    Bytes record(size);
    if (fread(record.data(), size, 1, file_.get()) == 1) return record;
  }
  check_result(ferror(file_.get()) == 0, "read");
  return std::nullopt;
}

uint64_t BufferedFile::get_offset() const { return ftello(file_.get()); }

void BufferedFile::seek_to(uint64_t offset) {
  check_result(fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) == 0, "seek in");
}

void BufferedFile::truncate_at(uint64_t offset) {
  seek_to(offset);
  check_result(ftruncate(fileno(file_.get()), static_cast<off_t>(offset)) == 0, "truncate");
}

void BufferedFile::flush_buffer() { check_result(fflush(file_.get()) == 0, "write"); }

void BufferedFile::sync_data() {
  flush_buffer();
  check_result(fdatasync(fileno(file_.get())) == 0, "sync");
}

bool BufferedFile::try_lock() { return flock(fileno(file_.get()), LOCK_EX | LOCK_NB) == 0; }

bool BufferedFile::is_at_path() const {
  struct stat open_status {};
  struct stat path_status {};
  check_result(fstat(fileno(file_.get()), &open_status) == 0, "inspect");
  return stat(path_.c_str(), &path_status) == 0 && path_status.st_dev == open_status.st_dev &&
         path_status.st_ino == open_status.st_ino;
}

void BufferedFile::check_result(bool is_successful, std::string_view operation) const {
  if (!is_successful) {
    throw_error(ErrorCode::io_failure, "cannot {} {}: {}", operation, path_.string(),
                std::generic_category().message(errno));
  }
}

AtomicOutputFile::AtomicOutputFile(std::filesystem::path path)
    : path_(require_replaceable_path(std::move(path))), file_(get_temporary_path(), "ae") {
  // The previous holder of the lock may have published the file since it was opened here.
  if (!file_.try_lock() || !file_.is_at_path()) throw OutputLockedError(path_);
  file_.truncate_at(0);
}

// After publish_file, the temporary path can be another process's file.
AtomicOutputFile::~AtomicOutputFile() {
  if (!is_published_) unlink(get_temporary_path().c_str());
}

void AtomicOutputFile::publish_file() {
  file_.sync_data();
  std::filesystem::rename(get_temporary_path(), path_);
  is_published_ = true;
  // This orders the renames of several files across a power loss. A write-only directory cannot be synced.
  const std::filesystem::path directory = std::filesystem::absolute(path_).parent_path();
  if (access(directory.c_str(), R_OK) == 0) BufferedFile(directory, "re").sync_data();
}

}  // namespace lemark
