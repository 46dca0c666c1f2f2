#pragma once

#include <map>
#include <mutex>

#include "audit/divergent_segments.h"
#include "audit/epoch_tree.h"
#include "audit/segment_files.h"

namespace lemark {

// The highest checkpoint of one epoch that the files of one kind in a directory show to be committed.
struct CertifiedTip {
  enum class Kind : uint8_t {
    log,
    segment,
    manifest_without_frames,
    snapshot,
    snapshot_certificate,
    catalog
  };

  Kind kind = Kind::log;
  std::filesystem::path directory;
  const Epoch* epoch = nullptr;  // Null if no known replica has signed it.
  Checkpoint checkpoint;
  LogIndex last_index = 0;  // Of the entries that the file describes. A certificate can follow them.

  // In an unknown configuration, only one replica's signature may have been verified.
  bool is_verified() const {
    return epoch != nullptr && epoch->history.find_configuration(checkpoint.configuration_number) != nullptr;
  }
};

// Finds the epochs in data directories and archives without executing anything, so that a replay knows its
// branch before it reaches a fork. It reads certificates, and frames only where those show an unknown link.
// The const methods are thread-safe.
class SourceSurvey {
 public:
  // Archives are read along the side of a fork that a recovery has selected. With `follows_logs`, the data
  // directories also select the side of a fork in the last epoch.
  explicit SourceSurvey(const ConfigurationHistory& known, bool follows_logs = false)
      : tree_(known), follows_logs_(follows_logs) {}

  // Call it once. Reads no segment that ends before `first_index`, and of `backups` only snapshots and
  // catalogs.
  void add_sources(const std::vector<std::filesystem::path>& directories, LogIndex first_index = 1,
                   const std::vector<std::filesystem::path>& backups = {});

  const EpochTree& get_tree() const { return tree_; }
  EpochTree& get_tree() { return tree_; }
  const std::vector<CertifiedTip>& get_tips() const { return tips_; }
  // The epochs of which `directory` has frames, or a snapshot. A data directory has at most one.
  const std::vector<const Epoch*>& get_stored_epochs(const std::filesystem::path& directory) const;
  // The highest eligible epoch of which a directory has frames or a snapshot, or the first epoch.
  const Epoch& find_highest_stored_epoch() const;
  // That of the user's history, or one that the sources prove and that is later, also by ledger time.
  const Epoch& find_current_epoch() const;
  // The archived segments that contradict the log of the data directory `directory`.
  const DivergentSegments& get_divergent_segments(const std::filesystem::path& directory) const;
  // Those that are not on the selected side of `epoch`.
  const DivergentSegments& get_divergent_segments(const Epoch& epoch) const;

 private:
  using DivergenceKey = std::variant<std::filesystem::path, const Epoch*>;
  struct DivergenceResult {
    std::once_flag once_flag;
    DivergentSegments segments;
  };

  struct SegmentCertificate {
    std::filesystem::path directory;
    SegmentFile frames;
    CommitCertificate certificate;
  };

  void survey_snapshot(const std::filesystem::path& directory, bool is_source);
  // Returns false if the log's last certificate needs a link that is still unknown.
  bool survey_log(const std::filesystem::path& directory);
  void survey_segments(const std::filesystem::path& directory, LogIndex first_index);
  void survey_catalog(const std::filesystem::path& directory);
  void add_segment(const SegmentCertificate& segment, const Epoch* epoch);
  void add_tip(CertifiedTip tip);
  void add_ledger_time(const Epoch& epoch, Timestamp time);
  void set_disk_epoch(const std::filesystem::path& directory, const Epoch& epoch);
  const DivergentSegments& load_divergent_segments(const DivergenceKey& key, const LedgerTip& tip) const;

  EpochTree tree_;
  const bool follows_logs_;
  std::vector<std::filesystem::path> directories_;
  LogIndex first_index_ = 1;
  mutable std::mutex divergence_mutex_;
  mutable std::map<DivergenceKey, DivergenceResult> divergence_results_;
  std::vector<CertifiedTip> tips_;
  std::map<std::filesystem::path, std::vector<const Epoch*>> stored_epochs_;
  std::map<const Epoch*, SegmentFile> last_segments_;
  std::vector<SegmentCertificate> unverified_segments_;  // Another directory may have their links.
};

}  // namespace lemark
