#pragma once

#include <filesystem>
#include <span>

namespace lemark {

// A shared, writable mapping. The kernel keeps what is stored in it when the process dies.
class MappedFile {
 public:
  // Creates `path` if it is missing, and allocates `size` bytes. Throws Error(io_failure).
  MappedFile(std::filesystem::path path, size_t size);
  ~MappedFile();
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;

  std::span<uint8_t> get_bytes() const { return bytes_; }
  const std::filesystem::path& get_path() const { return path_; }
  // Thread-safe.
  void sync_data() const;

 private:
  std::filesystem::path path_;
  std::span<uint8_t> bytes_;
};

}  // namespace lemark
