#pragma once

// A file of fixed size in which each record replaces the oldest ones. A record is stored twice. With one
// copy, damage to the newest record would be indistinguishable from a torn write, and the one before it would
// count. Each copy has its own 4 KiB blocks, because a disk loses whole blocks.

#include "io/file_system.h"

namespace lemark {

class RecordRing {
 public:
  // The space in the file for a record of `record_bytes`.
  static size_t get_stored_bytes(size_t record_bytes);
  // Returns each intact copy, in the order of the file.
  static std::vector<Bytes> read_copies(const File& file);

  // Fills the empty `file`, durably. With all of it written, a later sync has no file metadata to flush.
  RecordRing(std::shared_ptr<File> file, size_t file_bytes, ByteView first_record);

  // One write and one sync. The file must have space for `record` beside the previous one.
  void append_record(ByteView record);

 private:
  std::shared_ptr<File> file_;
  size_t file_bytes_;
  size_t newest_offset_ = 0;
  size_t end_offset_;
};

}  // namespace lemark
