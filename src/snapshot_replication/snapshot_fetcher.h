#pragma once

#include <map>

#include "consensus/consensus.h"
#include "liveness/bandwidth_monitor.h"
#include "pipeline/frame_receiver.h"
#include "pipeline/log_writer.h"
#include "protocol/configuration_chain.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "snapshot/piece_assembler.h"
#include "snapshot/snapshot_store.h"
#include "snapshot_replication/catch_up_policy.h"
#include "snapshot_replication/snapshotter.h"
#include "wire/messages.h"

namespace lemark {

// Catches up from a peer's snapshot: obtains its proof, verifies its manifest, downloads the pieces that
// are not on disk, and installs it. Each piece is stored as it arrives, so a download that fails or is
// cut by a restart resumes from any peer, even at a later snapshot. One source offers the snapshot and
// keeps its pieces. The other followers that have announced one send pieces too.
//
// It also repairs a damaged run: with a peer's copy of the piece, or else with a later snapshot.
class SnapshotFetcher : public Component {
 public:
  SnapshotFetcher(Runtime& runtime, SnapshotFetchStatus& status, const Consensus& consensus,
                  const ConfigurationChain& configurations, Messenger& messenger,
                  LeaderMonitor& leader_monitor, const InputMonitor& input_monitor, LogWriter& log_writer,
                  FrameLog& frame_log, const FrameReceiver& frame_receiver, Snapshotter& snapshotter,
                  BandwidthMonitor& bandwidth_monitor)
      : Component(runtime),
        status_(status),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        input_monitor_(input_monitor),
        log_writer_(log_writer),
        frame_receiver_(frame_receiver),
        snapshotter_(snapshotter),
        bandwidth_monitor_(bandwidth_monitor) {
    frame_log.add_frame_observer(policy_);
  }

  // The index of the verified snapshot that is being fetched to replace the log, or 0.
  LogIndex get_target_index() const;
  bool is_downloading() const { return download_.has_value(); }

  void handle_message(const Cause& cause, const SnapshotAnnouncement& message);
  void handle_message(const Cause& cause, const SnapshotOffer& message);
  void handle_message(const Cause& cause, const SnapshotChunk& message);
  void handle_tick() override;
  void make_progress() override;

 private:
  struct Source {
    LogIndex index = 0;
    Duration announcement_time{};
    uint64_t failure_count = 0;
  };
  struct Sender {
    Duration wait_start_time{};  // Of the wait for the next chunk.
    Duration last_progress_time = wait_start_time;
    int retry_count = 0;
    bool has_partial_chunk = false;  // Bytes have arrived since the last whole chunk.
  };
  struct Download {
    Cause cause;  // Its sender is the source that offers the snapshot.
    uint64_t id = 0;
    PieceAssembler assembler;
    std::optional<SnapshotProof> proof;
    std::optional<CertifiedSnapshot> certified;  // Set once the manifest is verified.
    bool is_repair = false;                      // The log holds the offered snapshot's checkpoint.
    bool has_piece_list = false;                 // Every piece to fetch is in the assembler.
    std::map<ReplicaId, Sender> senders;
    // The ledger is loaded as soon as these are stored, while the runs still arrive.
    std::set<PieceId> unstored_resident_pieces;
    bool is_load_started = false;
    std::shared_ptr<LoadedSnapshot> loaded;
    size_t running_job_count = 0;
    Duration lease_time{};  // When the source's lease was last renewed.

    bool is_awaiting_offer() const { return !proof && !has_piece_list; }
    // True once the assembler has the missing pieces of the whole snapshot.
    bool has_plan() const { return certified && certified->snapshot->manifest.keys.is_loaded(); }
  };
  // Its Error ends the download, unless it is an io_failure. Only on the snapshot queue may it use more of
  // the store than get_pieces.
  using DownloadJob = std::function<Completion(SnapshotStore&)>;

  bool is_current(const Cause& cause, uint64_t download_id) const;
  bool lacks_entry(EntryId id) const;
  uint64_t count_skipped_entries(LogIndex snapshot_index) const;
  bool is_replication_stalled() const;
  bool should_fetch(LogIndex snapshot_index) const;
  // Returns the peers with a recent announcement, the preferred ones first.
  std::vector<ReplicaId> rank_sources() const;
  ReplicaId select_source() const;
  void start_download(ReplicaId source);
  void start_repair_without_offer();
  void request_damaged_pieces();
  void observe_partial_chunks();
  // Returns a sender whose chunk is overdue and which is much slower than an idle peer, or no_replica.
  ReplicaId find_slow_sender();
  void remove_sender(ReplicaId replica);
  void replace_slow_sender();
  void renew_lease();
  void retry_requests();
  void fail_download(ReplicaId source, std::string_view reason);
  // An Error of `job` counts as a failure of `source`.
  void submit_download_job(JobQueue queue, ReplicaId source, DownloadJob job);
  void store_manifest(AssembledPiece piece);
  // Runs on the snapshot queue. Its result requests the missing pieces of `certified`.
  Completion plan_requests(SnapshotStore& store, CertifiedSnapshot certified);
  void follow_plan(const CertifiedSnapshot& certified, std::vector<PieceId> missing_pieces);
  void request_pieces(const std::vector<PieceId>& pieces);
  void continue_download();
  void load_snapshot();
  void save_snapshot();
  void remove_abandoned_pieces();
  void finish_download();

  SnapshotFetchStatus& status_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  const InputMonitor& input_monitor_;
  LogWriter& log_writer_;
  const FrameReceiver& frame_receiver_;
  Snapshotter& snapshotter_;
  BandwidthMonitor& bandwidth_monitor_;

  CatchUpPolicy policy_;
  std::map<ReplicaId, Source> sources_;
  std::optional<Download> download_;
  SharedSnapshot partial_snapshot_;              // Keeps the pieces of a failed download for the next one.
  Duration startup_deadline_ = Duration::max();  // By then the peers have announced their snapshots.
  Duration next_download_time_{};
  size_t chunk_bytes_ = runtime_.options.snapshots.chunk_bytes;
  size_t slow_source_count_ = 0;  // Replaced since the last finished download.
  int retry_doubling_count_ = 0;
  bool lacked_space_ = false;
  LogIndex observed_commit_index_ = 0;
  LogIndex max_checkpoint_index_ = 0;
  Duration last_progress_time_{};
};

}  // namespace lemark
