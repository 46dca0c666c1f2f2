#pragma once

// The format of one log file. docs/storage.md defines the bytes.

#include <optional>

#include "io/unreadable_blocks.h"
#include "storage/log_store.h"

namespace lemark {

std::string format_log_file_name(LogIndex first_index);
// Returns the first index of each file in `directory`, in increasing order.
std::vector<LogIndex> list_log_files(const FileSystem& file_system, const std::filesystem::path& directory);

// scan_log_directory for the file that starts at `file_index`.
std::optional<std::string> scan_log_file(FileSystem& file_system, const std::filesystem::path& directory,
                                         LogIndex file_index,
                                         const std::function<void(const LogRecord&)>& visit_record);

// The layouts are equal. A guarded file may hold frames of guarded_format_version, which earlier builds would
// take for a torn write.
enum class LogFileVersion : uint8_t { initial = 1, guarded = 2 };

// Both append one record to `output`, whose first byte belongs at `output_offset` in the file.
void encode_log_file_header(LogIndex file_index, Bytes& output,
                            LogFileVersion version = LogFileVersion::initial);
void encode_log_record(const LogRecord& record, LogIndex file_index, uint64_t output_offset, Bytes& output);

// The file offsets of some frames of a file, so that a read skips only a few records.
class FrameOffsetTable {
 public:
  // Frames are added in file order.
  void add_frame(LogIndex first_index, uint64_t offset);
  void truncate_at(uint64_t offset);
  // Returns the offset of a record at or before the frame that holds `index`.
  uint64_t find_offset(LogIndex index) const;

 private:
  struct Entry {
    LogIndex first_index = 0;
    uint64_t offset = 0;
  };
  std::vector<Entry> entries_;
};

// Bytes of a log file that hold no valid record.
struct DamagedRange {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  // No valid record follows, and part of the first record is zero, as an interrupted write leaves it.
  bool is_torn = false;
};

// Reads the records of the file that starts at `file_index`, from `offset` to `end_offset`.
class LogFileReader {
 public:
  // At offset 0 it passes a valid file header, and throws Error(corrupt_data) on an unknown version.
  // `file` lacks the first `base_offset` bytes of the log file, which all other offsets include.
  LogFileReader(std::shared_ptr<const File> file, LogIndex file_index, uint64_t offset = 0,
                uint64_t end_offset = UINT64_MAX, uint64_t base_offset = 0);

  // Returns nothing, and does not advance, unless a valid record is next.
  std::optional<LogRecord> read_record();
  // Advances to the frame that holds `index`, reading only record headers. Adds the frames that it
  // passes to `table`, if it is not null.
  void skip_to_frame(LogIndex index, FrameOffsetTable* table = nullptr);
  // Call after read_record has returned nothing. Advances to the next valid record, or to the end of the
  // data. Returns nothing if only zeros follow.
  std::optional<DamagedRange> skip_damage();

  uint64_t get_offset() const { return offset_; }
  bool is_at_end() const { return offset_ >= end_offset_; }
  // Returns the end of the last nonzero byte from get_offset() on, or get_offset() if there is none.
  uint64_t find_data_end() const;

 private:
  struct RecordHeader;
  std::optional<RecordHeader> read_header() const;
  std::optional<Bytes> read_payload(const RecordHeader& header) const;
  bool is_torn_record(uint64_t data_end) const;
  bool try_skip_to_record(uint64_t data_end);
  void read_bytes(uint64_t offset, std::span<uint8_t> output) const {
    read_around_damage(*file_, offset - base_offset_, output);
  }

  std::shared_ptr<const File> file_;
  LogIndex file_index_;
  uint64_t offset_;
  uint64_t end_offset_;
  uint64_t base_offset_;
};

}  // namespace lemark
