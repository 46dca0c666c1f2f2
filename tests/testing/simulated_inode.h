#pragma once

#include <optional>
#include <random>

#include "testing/simulated_file_system.h"

namespace lemark {

// One file of SimulatedFileSystem: its visible content, and what is needed to undo unsynced changes.
class SimulatedInode {
 public:
  using FileImage = DirectoryImage::FileImage;

  SimulatedInode(uint64_t number, FileImage content) : number_(number), content_(std::move(content)) {}

  uint64_t get_number() const { return number_; }
  const FileImage& get_content() const { return content_; }
  size_t read_at(uint64_t offset, std::span<uint8_t> output) const;
  void write_at(uint64_t offset, ByteView data);
  void resize_to(uint64_t size);
  void corrupt_byte(uint64_t offset);

  void mark_synced() { changes_.clear(); }
  // Leaves the synced content plus a random subset of the unsynced changes, all durable.
  void drop_random_changes(std::mt19937_64& random);

 private:
  struct Change {
    uint64_t offset = 0;        // For a resize, the new size.
    std::optional<Bytes> data;  // Empty for a resize.
    uint64_t old_size = 0;
    Bytes old_data;  // From `offset` on, without trailing zeros of preallocated space.
  };

  Bytes copy_prefix_range(uint64_t offset, uint64_t size) const;
  void apply_write(uint64_t offset, ByteView data);
  void apply_resize(uint64_t size);
  void undo_change(const Change& change);

  uint64_t number_;
  FileImage content_;
  std::vector<Change> changes_;
};

}  // namespace lemark
