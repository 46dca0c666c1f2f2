#pragma once

#include <atomic>

#include "history/archiver.h"

namespace lemark {

// Returns no lines if the file does not exist.
std::vector<std::string> read_file_lines(FileSystem& file_system, const std::filesystem::path& path);

// Durably asks the replica of `signer_directory` for a new pass, which fills `target_locations` and the
// targets of an unfinished pass. `request_id` is unique, and has no white space. Another process may call it.
void request_archive_refill(FileSystem& file_system, const std::filesystem::path& signer_directory,
                            const std::string& request_id, std::set<std::string> target_locations);

struct RefillProgress {
  std::string request_id;
  std::set<std::string> target_locations;
  std::array<uint64_t, 2> positions{};  // UINT64_MAX at the end of the pass.
};

// After an archive was added or replaced, one pass over all segments and tables copies what it lacks. The
// pass continues after a restart. One thread at a time calls run_step.
class ArchiveRefill {
 public:
  // `archivers` must outlive the object.
  ArchiveRefill(FileSystem& file_system, std::filesystem::path signer_directory,
                std::array<Archiver*, 2> archivers)
      : file_system_(file_system), signer_directory_(std::move(signer_directory)), archivers_(archivers) {}

  // Handles a few segments. An incomplete history shifts the positions of its segments, so the pass waits.
  ArchiverStep run_step(bool is_history_complete);
  // The segments and tables that the pass has not reached. Thread-safe.
  uint64_t get_remaining_count() const { return remaining_count_; }

 private:
  void save_progress();
  void update_remaining_count();

  FileSystem& file_system_;
  const std::filesystem::path signer_directory_;
  const std::array<Archiver*, 2> archivers_;
  RefillProgress progress_;
  std::atomic<uint64_t> remaining_count_ = 0;
};

}  // namespace lemark
