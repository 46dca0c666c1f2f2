#pragma once

#include <map>

#include "replica/context.h"
#include "snapshot/piece_assembler.h"
#include "snapshot/snapshot_store.h"

namespace lemark {

// Catches up from a peer's snapshot: obtains its proof, verifies its manifest, downloads the pieces that
// are not on disk, and installs it. Each piece is stored as it arrives, so a transfer that fails or is
// cut by a restart resumes from any peer, even at a later snapshot.
class SnapshotFetcher {
 public:
  explicit SnapshotFetcher(ReplicaContext& context) : context_(context) {}

  // The index of the verified snapshot that is being fetched, or 0.
  LogIndex get_target_index() const;
  // True while frames would probably be wasted, because a snapshot is about to replace the log.
  bool should_pause_replication() const;

  void handle_message(const Cause& cause, const SnapshotAnnouncement& message);
  void handle_message(const Cause& cause, const SnapshotOffer& message);
  void handle_message(const Cause& cause, const SnapshotChunk& message);
  void handle_tick();

 private:
  struct Source {
    LogIndex index = 0;
    Duration announcement_time{};
    uint64_t failure_count = 0;
  };
  struct Transfer {
    Cause cause;  // Its sender is the source.
    uint64_t id = 0;
    PieceAssembler assembler;
    std::optional<SnapshotProof> proof;
    std::optional<CertifiedSnapshot> certified;  // Set once the manifest is verified.
    size_t running_job_count = 0;
    Duration last_progress_time{};
    int retry_count = 0;
  };
  // Runs on the snapshot lane. Its Error ends the transfer, unless it is an io_failure.
  using TransferJob = std::function<Completion(SnapshotStore&)>;

  bool is_current(const Cause& cause, uint64_t transfer_id) const;
  bool lacks_entry(EntryId id) const;
  bool should_fetch(LogIndex snapshot_index) const;
  ReplicaId select_source() const;
  void start_transfer(ReplicaId source);
  void retry_requests();
  void fail_transfer(std::string_view reason);
  void submit_transfer_job(TransferJob job);
  void store_manifest(AssembledPiece piece);
  void continue_transfer();
  void load_snapshot();

  ReplicaContext& context_;
  std::map<ReplicaId, Source> sources_;
  std::optional<Transfer> transfer_;
  SharedSnapshot partial_snapshot_;              // Keeps the pieces of a failed transfer for the next one.
  Duration startup_deadline_ = Duration::max();  // By then the peers have announced their snapshots.
  Duration next_transfer_time_{};
  LogIndex observed_commit_index_ = 0;
  Duration last_commit_time_{};
};

}  // namespace lemark
