#pragma once

// Reads every intact record of the log files of a data directory, also after damage.

#include "storage/log_store.h"

namespace lemark {

// Returns false to stop the reading.
using RecordVisitor = std::function<bool(const LogRecord&)>;

struct LogDamage {
  std::string description;
  bool is_torn = false;  // An interrupted last write explains it.
  // The size of the damaged records that may be frames. Unknown after a failed read.
  std::optional<uint64_t> max_frame_bytes;
  uint64_t offset = 0;  // In the log file, like end_offset.
  uint64_t end_offset = 0;
};
using DamageVisitor = std::function<void(const LogDamage&)>;

uint64_t get_log_record_size(const Frame& frame);
uint64_t get_log_record_size(const CommitCertificate& certificate);

struct StoredLogFile {
  std::filesystem::path path;
  LogIndex first_index = 0;
  uint64_t base_offset = 0;  // A file under log/damaged/ lacks this many leading bytes.
};

// The files of the log in `directory`, in index order. Empty for an archive.
std::vector<StoredLogFile> list_stored_log_files(const std::filesystem::path& directory);
// The files that starts of the replica have moved to log/damaged/.
std::vector<StoredLogFile> list_quarantined_log_files(const std::filesystem::path& directory);

// Returns false if `visit_record` did. A failed read is damage that extends to the end of the file.
bool scan_stored_log_file(const StoredLogFile& file, const RecordVisitor& visit_record,
                          const DamageVisitor& visit_damage = {});

// Whether the bytes of `damage` still have the start or the end of `frame`.
bool has_frame_remnant(const StoredLogFile& file, const LogDamage& damage, const Frame& frame);

// Whether `file` has a certificate of `index` or of a later entry.
bool has_certificate_from(const StoredLogFile& file, LogIndex index);

// The last entry of the last intact frame in `files`, or the genesis entry if they have none.
EntryId read_last_frame_id(std::span<const StoredLogFile> files);

}  // namespace lemark
