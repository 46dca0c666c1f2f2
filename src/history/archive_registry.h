#pragma once

#include "archive/archive.h"
#include "history/catalog.h"
#include "history/ledger_match.h"

namespace lemark {

constexpr const char* archive_claim_directory = "claims";

// Throws Error(unavailable) with `cause` and the command that overrides it.
[[noreturn]] void throw_unknown_archive(const Archive& archive, std::string_view cause);

// Checks that each configured location still holds the archive that this replica has used there.
//
// At its first use, an archive gets a marker object with a random name, which the replica records in its
// signer directory. An empty mount point, another volume or another bucket lacks that marker.
// The replica replaces the marker as its history grows, so an outdated copy of the archive lacks it too. A
// recent copy has it, but with another Archive::read_object_identity, which the replica also records.
//
// An empty location first gets only a claim object. It becomes an archive once it shows the claims of several
// replicas, which storage that a host reaches by mistake does not.
//
// One thread at a time calls the methods, which block on the archives.
class ArchiveRegistry {
 public:
  // `seed` must differ between processes, because it makes the names of markers unique.
  ArchiveRegistry(FileSystem& file_system, const std::filesystem::path& signer_directory,
                  std::shared_ptr<const ConfigurationHistory> history, ReplicaId replica,
                  std::vector<std::shared_ptr<Archive>> archives, size_t required_claim_count, uint64_t seed);

  // Throws an Error unless `archive` may be written and counted as a copy. Registers it at its first use.
  // `catalog` is that of the replica's segments. Until the next call, writes and read-backs of `archive`
  // reach the verified volume or fail.
  void verify_archive(Archive& archive, const Catalog& catalog);
  // Registers `archive` instead of the one that was at its location. It may be empty, but must not belong to
  // another ledger. A replica that runs in another process notices this at its next verify_archive.
  // With `has_archived_segments`, a replica without markers has used its other archives before markers
  // existed.
  void adopt_archive(Archive& archive, bool has_archived_segments = true);
  // Requests a refill if the locations differ from those that the previous process has recorded. An archive
  // that returns to the configuration still has its marker, but lacks the segments since its removal.
  void record_configured_locations();
  void request_refill(const Archive& archive);
  // A replica that has joined a running ledger expects to find what its peers have archived.
  bool has_joined_running_ledger() const;

  FileSystem& get_file_system() const { return file_system_; }
  std::filesystem::path get_signer_directory() const { return path_.parent_path(); }
  // True if a verify_archive since the last call has failed only for lack of claims.
  bool take_claim_wait() { return std::exchange(is_awaiting_claims_, false); }

 private:
  struct Marker {
    std::string name;      // Empty for an archive that was used before markers existed.
    std::string identity;  // Empty if it is unknown.
  };
  using MarkerNames = std::map<std::string, Marker>;  // By location.

  MarkerNames read_marker_names() const;
  // While the result is held, no other process changes the markers or the request for a refill.
  std::shared_ptr<File> lock_files();
  void write_marker_names(const MarkerNames& names);
  // Throws an Error unless `archive` holds the original of `marker`.
  void verify_marker(Archive& archive, const Marker& marker);
  void record_all_as_used();
  // Returns false if `archive` is empty, and throws if it belongs to another ledger. Without markers, the
  // segments near index 0 and near `recent_index` decide.
  bool holds_own_ledger(Archive& archive, LogIndex recent_index) const;
  LedgerMatch match_segments(Archive& archive, LogIndex index) const;
  // Throws unless the empty `archive` may become a new archive.
  void claim_empty_archive(Archive& archive, const MarkerNames& names);
  // The marker's name starts with `prefix`.
  Marker write_marker(Archive& archive, std::string_view prefix);
  void record_marker(const Archive& archive, Marker marker, bool needs_refill);
  // With `needs_refill`, the archive may lack segments that the replica counts as archived.
  void register_archive(Archive& archive, bool needs_refill);
  // `generation` is the number of archived segments.
  void renew_marker(Archive& archive, uint64_t generation);
  void reject_duplicate(Archive& archive, const MarkerNames& names) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  std::shared_ptr<const ConfigurationHistory> history_;
  ReplicaId replica_;
  std::vector<std::shared_ptr<Archive>> archives_;
  size_t required_claim_count_;
  std::string ledger_id_;  // The names of markers and claims start with it.
  uint64_t next_marker_number_;
  bool is_awaiting_claims_ = false;
  bool has_recorded_locations_ = false;
};

}  // namespace lemark
