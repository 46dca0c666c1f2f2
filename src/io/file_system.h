#pragma once

// The file interface of replicas. Methods throw Error(io_failure), or Error(not_found) for a missing
// path. All are thread-safe. Nothing is durable until the file, or for a name its directory, is synced.

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"

namespace lemark {

class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than output.size() only at the end of the file.
  virtual size_t read_at(uint64_t offset, std::span<uint8_t> output) const = 0;
  // Starts to read the range into the page cache, without waiting.
  virtual void prefetch_range(uint64_t /*offset*/, size_t /*size*/) const {}
  virtual void write_at(uint64_t offset, ByteView data) = 0;
  // Fills an empty file. Large content bypasses the page cache, through which it would reach the disk in one
  // burst that delays the log's syncs.
  virtual void write_content(ByteView content) { write_at(0, content); }
  // Reserves disk space and extends the file with zeros to at least `size` bytes.
  virtual void allocate_space(uint64_t size) = 0;
  virtual void truncate_to(uint64_t size) = 0;
  virtual void sync_data() = 0;
  virtual uint64_t get_size() const = 0;
  // A value that survives renames and restarts, and differs for any copy of the file.
  virtual Bytes get_identity() const = 0;
  // Evicts the clean pages among the first `size` bytes from the page cache. 0 stands for the whole file.
  virtual void evict_cached_prefix(uint64_t size) = 0;
  void evict_cached_pages() { evict_cached_prefix(0); }
  // Holds an exclusive lock until the file is closed. Throws if another process holds it.
  virtual void acquire_lock() = 0;
};

// read_random is read_only without readahead, which can otherwise read megabytes for one block.
enum class OpenMode { read_only, read_random, read_write, create_or_truncate };

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual std::shared_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) = 0;
  virtual bool has_path(const std::filesystem::path& path) const = 0;
  // Returns the sorted names of the entries.
  virtual std::vector<std::string> list_directory(const std::filesystem::path& path) const = 0;
  // Creates `path` and its parents, durably.
  virtual void create_directories(const std::filesystem::path& path) = 0;
  virtual void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) = 0;
  virtual void remove_file(const std::filesystem::path& path) = 0;
  virtual void sync_directory(const std::filesystem::path& path) = 0;
  virtual uint64_t get_available_bytes(const std::filesystem::path& path) const = 0;
};

FileSystem& get_posix_file_system();

Bytes read_file(FileSystem& file_system, const std::filesystem::path& path);
// Throws Error(corrupt_data) if `file` ends before offset + size.
Bytes read_file_range(const File& file, uint64_t offset, size_t size);
// Replaces `path` atomically and durably, through the temporary file "<path>.tmp".
void replace_file(FileSystem& file_system, const std::filesystem::path& path, ByteView content,
                  OpenMode mode = OpenMode::create_or_truncate);
// Durably renames the synced file `source` to `target` in the same directory.
void publish_file(FileSystem& file_system, const std::filesystem::path& source,
                  const std::filesystem::path& target);

}  // namespace lemark
