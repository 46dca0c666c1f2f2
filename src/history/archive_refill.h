#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "history/archiver.h"

namespace lemark {

// Returns no lines if the file does not exist.
std::vector<std::string> read_file_lines(FileSystem& file_system, const std::filesystem::path& path);

// Durably asks the replica of `signer_directory` for a new pass, which fills `target_locations` and the
// unfinished targets of the previous pass. `request_id` is unique, and has no white space. Another process
// may call it.
void request_archive_refill(FileSystem& file_system, const std::filesystem::path& signer_directory,
                            const std::string& request_id, std::set<std::string> target_locations);

// Returns "" if no pass was ever requested.
std::string read_refill_request_id(FileSystem& file_system, const std::filesystem::path& signer_directory);

// True if the requested pass has not finished the archive at `location`.
bool is_refill_pending(FileSystem& file_system, const std::filesystem::path& signer_directory,
                       const std::string& location);

// A list that every archive should hold.
struct RefillSource {
  std::function<uint64_t()> get_count;
  // The step has progressed if `target` needs nothing more for `position`. It may throw an Error.
  std::function<ArchiverStep(uint64_t position, Archive& target)> copy_element;
};

// Segments, tables, and the objects of the certified catalog for each of the two.
constexpr size_t refill_source_count = 4;
// Per source, the first position that a target may lack, or UINT64_MAX at the end of the pass.
using RefillPositions = std::array<uint64_t, refill_source_count>;

struct RefillProgress {
  std::string request_id;
  std::map<std::string, RefillPositions> positions;  // By the target's location.
};

// After an archive was added or replaced, one pass over all sources copies what it lacks. Each target has a
// pass of its own, which continues after a restart. One thread at a time calls run_step.
class ArchiveRefill {
 public:
  ArchiveRefill(FileSystem& file_system, std::filesystem::path signer_directory,
                std::vector<std::shared_ptr<Archive>> archives, ArchiveVerifier verify_archive,
                std::array<RefillSource, refill_source_count> sources)
      : file_system_(file_system),
        signer_directory_(std::move(signer_directory)),
        archives_(std::move(archives)),
        verify_archive_(std::move(verify_archive)),
        sources_(std::move(sources)) {}

  // Handles a few positions of each target. Unless `should_copy`, it only updates the remaining count. Pass
  // false while a source has a gap, which shifts its positions.
  ArchiverStep run_step(bool should_copy);
  // Calls `request_pass` for each archive in which another replica's pass is unfinished, unless this replica
  // has a pass for it. Each archive is inspected until that has succeeded once.
  void inherit_passes(const std::function<void(const Archive&)>& request_pass);
  // The number of positions that remain for the target that is furthest behind. Thread-safe.
  uint64_t get_remaining_count() const { return remaining_count_; }
  // Every later result of get_remaining_count covers this request. Absent before the first step. Thread-safe.
  std::optional<std::string> get_counted_request_id() const;

 private:
  struct PositionRange {
    uint64_t begin = 0;
    uint64_t end = UINT64_MAX;  // Only the positions that have had no attempt have this end.
  };
  // A position that fails moves to the back, so it blocks no other.
  using PositionQueue = std::deque<PositionRange>;
  struct Target {
    Archive* archive = nullptr;
    std::array<PositionQueue, refill_source_count> queues;
    std::optional<bool> is_finish_published;  // Absent until the archive has a notice of this pass.
    uint64_t next_notice_step = 0;
  };

  void load_request();
  ArchiverStep fill_target(Target& target);
  ArchiverStep copy_elements(const RefillSource& source, PositionQueue& queue, Archive& archive);
  void publish_state(Target& target);
  void save_progress();
  void update_remaining_count();

  FileSystem& file_system_;
  const std::filesystem::path signer_directory_;
  const std::vector<std::shared_ptr<Archive>> archives_;
  const ArchiveVerifier verify_archive_;
  const std::array<RefillSource, refill_source_count> sources_;
  RefillProgress saved_progress_;
  std::vector<Target> targets_;  // Only configured archives.
  std::set<const Archive*> inspected_archives_;
  uint64_t step_count_ = 0;
  std::atomic<uint64_t> remaining_count_ = 0;
  mutable std::mutex request_id_mutex_;
  std::optional<std::string> counted_request_id_;
};

}  // namespace lemark
