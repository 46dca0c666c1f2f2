#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/codec.h"
#include "common/file.h"
#include "io/file_system.h"
#include "io/no_space_error.h"
#include "io/unreadable_blocks.h"

namespace lemark {
namespace {

using std::filesystem::path;

constexpr size_t direct_block_bytes = size_t{512} << 10;
constexpr std::string_view sync_operation = "sync";

void throw_if_failed(std::error_code code, std::string_view operation, const path& target) {
  if (!code) return;
  const std::string message = fmt::format("cannot {} {}: {}", operation, target.string(), code.message());
  // A failed sync may have dropped the pages that it could not write.
  if (is_no_space_code(code.value()) && operation != sync_operation) throw NoSpaceError(target, message);
  throw Error(code == std::errc::no_such_file_or_directory ? ErrorCode::not_found : ErrorCode::io_failure,
              message);
}

// Repeats `system_call` after EINTR, and throws on any other error.
template <typename SystemCall>
auto run_system_call(std::string_view operation, const path& target, SystemCall system_call) {
  while (true) {
    const auto result = system_call();
    if (result >= 0) return result;
    if (errno != EINTR) throw_if_failed({errno, std::generic_category()}, operation, target);
  }
}

class PosixFile final : public File {
 public:
  PosixFile(path file_path, int flags)
      : path_(std::move(file_path)), descriptor_(run_system_call("open", path_, [&] {
          return ::open(path_.c_str(), flags | O_CLOEXEC, private_file_mode);
        })) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    size_t total_size = 0;
    while (total_size < output.size()) {
      const auto remaining = output.subspan(total_size);
      const ssize_t size = run_system_call("read", path_, [&] {
        const ssize_t result =
            ::pread(descriptor_, remaining.data(), remaining.size(), static_cast<off_t>(offset + total_size));
        if (result >= 0 || errno != EIO) return result;
        throw UnreadableBlock(
            fmt::format("cannot read {}: {}", path_.string(), std::generic_category().message(EIO)));
      });
      if (size == 0) break;
      total_size += size;
    }
    return total_size;
  }

  void prefetch_range(uint64_t offset, size_t size) const override {
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  void write_at(uint64_t offset, ByteView data) override {
    while (!data.empty()) {
      const ssize_t size = run_system_call("write", path_, [&] {
        return ::pwrite(descriptor_, data.data(), data.size(), static_cast<off_t>(offset));
      });
      data = data.subspan(size);
      offset += size;
    }
  }

  void write_content(ByteView content) override {
    const size_t direct_size = content.size() / direct_block_bytes * direct_block_bytes;
    if (direct_size > 0) write_direct_blocks(content.first(direct_size));
    write_at(direct_size, content.subspan(direct_size));
  }

  void allocate_space(uint64_t size) override {
    run_system_call("allocate space for", path_, [&] {
      errno = ::posix_fallocate(descriptor_, 0, static_cast<off_t>(size));
      return errno == 0 ? 0 : -1;
    });
  }

  void truncate_to(uint64_t size) override {
    run_system_call("truncate", path_, [&] { return ::ftruncate(descriptor_, static_cast<off_t>(size)); });
  }

  void sync_data() override {
    run_system_call(sync_operation, path_, [&] { return ::fdatasync(descriptor_); });
  }

  void sync_metadata() {
    run_system_call(sync_operation, path_, [&] { return ::fsync(descriptor_); });
  }

  uint64_t get_size() const override { return read_attributes().stx_size; }

  // An inode number alone is reused as soon as its file is removed.
  Bytes get_identity() const override {
    const auto attributes = read_attributes();
    if ((attributes.stx_mask & STATX_BTIME) == 0) {
      throw_error(ErrorCode::io_failure, "the file system of {} records no file creation time",
                  path_.string());
    }
    return encode_fields(attributes.stx_ino, attributes.stx_btime.tv_sec, attributes.stx_btime.tv_nsec);
  }

  void evict_cached_prefix(uint64_t size) override {
    ::posix_fadvise(descriptor_, 0, static_cast<off_t>(size), POSIX_FADV_DONTNEED);
  }

  void disable_readahead() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM); }

  void acquire_lock() override {
    run_system_call("lock (is another process using it?)", path_,
                    [&] { return ::flock(descriptor_, LOCK_EX | LOCK_NB); });
  }

 private:
  // Keeps one block in the disk's queue. A file system without O_DIRECT ignores the request.
  void write_direct_blocks(ByteView data) {
    struct alignas(4096) Block : std::array<uint8_t, direct_block_bytes> {};
    const auto block = std::make_unique_for_overwrite<Block>();
    ::fcntl(descriptor_, F_SETFL, O_DIRECT);
    for (size_t offset = 0; offset < data.size(); offset += block->size()) {
      std::copy_n(data.data() + offset, block->size(), block->data());
      write_at(offset, *block);
    }
    ::fcntl(descriptor_, F_SETFL, 0);
  }

  struct statx read_attributes() const {
    struct statx attributes {};
    run_system_call("stat", path_, [&] {
      return ::statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO | STATX_SIZE | STATX_BTIME, &attributes);
    });
    return attributes;
  }

  path path_;
  int descriptor_;
};

class PosixFileSystem final : public FileSystem {
 public:
  std::shared_ptr<File> open_file(const path& target, OpenMode mode) override {
    int flags = O_RDWR | O_CREAT | O_TRUNC;
    if (mode == OpenMode::read_only || mode == OpenMode::read_random) flags = O_RDONLY;
    if (mode == OpenMode::read_write) flags = O_RDWR;
    auto file = std::make_shared<PosixFile>(target, flags);
    if (mode == OpenMode::read_random) file->disable_readahead();
    return file;
  }

  bool has_path(const path& target) const override {
    std::error_code code;
    const bool exists = std::filesystem::exists(target, code);
    throw_if_failed(code, "stat", target);
    return exists;
  }

  std::vector<std::string> list_directory(const path& target) const override {
    std::error_code code;
    std::vector<std::string> names;
    for (std::filesystem::directory_iterator entry(target, code), end; !code && entry != end;
         entry.increment(code)) {
      names.push_back(entry->path().filename());
    }
    throw_if_failed(code, "list", target);
    std::ranges::sort(names);
    return names;
  }

  // The parent is synced even if `target` exists, because its creator may have crashed before the sync.
  void create_directories(const path& target) override {
    const path parent = target.has_parent_path() ? target.parent_path() : ".";
    if (!has_path(parent)) create_directories(parent);
    if (::mkdir(target.c_str(), private_directory_mode) != 0) {
      const std::error_code code(errno, std::generic_category());
      if (std::error_code ignored; !std::filesystem::is_directory(target, ignored)) {
        throw_if_failed(code, "create directory", target);
      }
    }
    sync_directory(parent);
  }

  void rename_file(const path& source, const path& target) override {
    run_system_call("rename", source, [&] { return ::rename(source.c_str(), target.c_str()); });
  }

  void remove_file(const path& target) override {
    run_system_call("remove", target, [&] { return ::unlink(target.c_str()); });
  }

  void sync_directory(const path& target) override {
    PosixFile(target, O_RDONLY | O_DIRECTORY).sync_metadata();
  }

  uint64_t get_available_bytes(const path& target) const override {
    std::error_code code;
    const auto space = std::filesystem::space(target, code);
    throw_if_failed(code, "query the free space of", target);
    return space.available;
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace lemark
