#pragma once

#include <atomic>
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
  // Atomic, and ordered after earlier stores. `offset` is a multiple of 8.
  void store_word(size_t offset, uint64_t word) const {
    std::atomic_ref(*reinterpret_cast<uint64_t*>(&bytes_[offset])).store(word, std::memory_order_release);
  }
  // Syncs the pages from `offset` on. Thread-safe.
  void sync_data(size_t offset = 0) const;

 private:
  std::filesystem::path path_;
  std::span<uint8_t> bytes_;
};

}  // namespace lemark
