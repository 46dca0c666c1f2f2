#pragma once

#include <map>

#include "replica/context.h"
#include "snapshot/piece_assembler.h"
#include "snapshot/snapshot_store.h"

namespace lemark {

// Catches up from a peer's snapshot: obtains its proof, verifies its manifest, downloads the pieces that
// are not on disk, and installs it. Each piece is stored as it arrives, so a transfer that fails or is
// cut by a restart resumes from any peer, even at a later snapshot. One source offers the snapshot and
// keeps its pieces. The other followers that have announced one send pieces too.
//
// It also repairs a damaged run: with a peer's copy of the piece, or else with a later snapshot.
class SnapshotFetcher {
 public:
  explicit SnapshotFetcher(ReplicaContext& context) : context_(context) {}

  // The index of the verified snapshot that is being fetched to replace the log, or 0.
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
  struct Sender {
    Duration last_progress_time{};
    int retry_count = 0;
  };
  struct Transfer {
    Cause cause;  // Its sender is the source that offers the snapshot.
    uint64_t id = 0;
    PieceAssembler assembler;
    std::optional<SnapshotProof> proof;
    std::optional<CertifiedSnapshot> certified;  // Set once the manifest is verified.
    bool is_repair = false;                      // The log holds the offered snapshot's checkpoint.
    bool has_piece_list = false;                 // Every piece to fetch is in the assembler.
    std::map<ReplicaId, Sender> senders;
    size_t running_job_count = 0;

    bool is_awaiting_offer() const { return !proof && !has_piece_list; }
  };
  // Its Error ends the transfer, unless it is an io_failure. Only on the snapshot lane may it use more of
  // the store than get_pieces.
  using TransferJob = std::function<Completion(SnapshotStore&)>;

  bool is_current(const Cause& cause, uint64_t transfer_id) const;
  bool lacks_entry(EntryId id) const;
  bool should_fetch(LogIndex snapshot_index) const;
  // Returns the peers with a recent announcement, the preferred ones first.
  std::vector<ReplicaId> rank_sources() const;
  ReplicaId select_source() const;
  void start_transfer(ReplicaId source);
  void start_repair_without_offer();
  void request_damaged_pieces();
  void retry_requests();
  void fail_transfer(ReplicaId source, std::string_view reason);
  // An Error of `job` counts as a failure of `source`.
  void submit_transfer_job(Lane lane, ReplicaId source, TransferJob job);
  void store_manifest(AssembledPiece piece);
  void request_pieces(const std::vector<PieceId>& pieces);
  void continue_transfer();
  void load_snapshot();
  void finish_transfer();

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
