#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/bytes.h"
#include "common/error.h"

namespace lemark {

// A buffered file that is written at its end. Every method throws Error(io_failure) with the path.
class BufferedFile {
 public:
  // `mode` is that of fopen.
  BufferedFile(std::filesystem::path path, const char* mode);

  void write_bytes(ByteView bytes);
  // A record is a u32 length and that many bytes.
  void write_record(ByteView record);
  // Returns nothing at the end of the file, or at an incomplete or oversized record.
  std::optional<Bytes> read_record();

  uint64_t get_offset() const;
  void seek_to(uint64_t offset);
  // Discards everything from `offset` on, and continues there.
  void truncate_at(uint64_t offset);
  void flush_buffer();
  void sync_data();
  // Takes an exclusive lock for the lifetime of this object. Returns false if another process has it.
  bool try_lock();
  // False once the open file has been renamed or removed.
  bool is_at_path() const;

 private:
  void check_result(bool is_successful, std::string_view operation) const;

  std::filesystem::path path_;
  std::unique_ptr<char[]> buffer_;  // Outlives `file_`.
  std::unique_ptr<FILE, decltype(&fclose)> file_;
};

// Another process holds the lock of an output file.
class OutputLockedError : public Error {
 public:
  explicit OutputLockedError(const std::filesystem::path& path)
      : Error(ErrorCode::invalid_argument, "another process is writing " + path.string()) {}
};

// Streams into a temporary file beside `path`, which replaces `path` only at publish_file.
class AtomicOutputFile {
 public:
  // Throws OutputLockedError while another process writes `path`.
  explicit AtomicOutputFile(std::filesystem::path path);
  AtomicOutputFile(const AtomicOutputFile&) = delete;
  AtomicOutputFile& operator=(const AtomicOutputFile&) = delete;
  // Removes an unpublished file.
  ~AtomicOutputFile();

  void write_text(std::string_view text) { file_.write_bytes(to_byte_view(text)); }
  void flush_buffer() { file_.flush_buffer(); }
  void publish_file();
  std::filesystem::path get_temporary_path() const { return path_.string() + ".partial"; }

 private:
  std::filesystem::path path_;
  BufferedFile file_;
  bool is_published_ = false;
};

}  // namespace lemark
