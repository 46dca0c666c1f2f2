#pragma once

// Disks and checksumming file systems report damage as a failed read. These functions turn that into wrong
// bytes, for readers that verify what they read and can repair it.

#include "common/error.h"
#include "io/file_system.h"

namespace lemark {

// What File::read_at throws for EIO.
class UnreadableBlock : public Error {
 public:
  explicit UnreadableBlock(const std::string& message) : Error(ErrorCode::io_failure, message) {}
};

// File::read_at, but a block that keeps failing for 5 s reads as bytes of 0xff, which no reader takes for
// unwritten space. Returns the number of such blocks. They may become readable again, so keep their file.
size_t read_around_damage(const File& file, uint64_t offset, std::span<uint8_t> output);
// The same for read_file_range and read_file.
Bytes read_range_around_damage(const File& file, uint64_t offset, size_t size);
Bytes read_file_around_damage(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace lemark
