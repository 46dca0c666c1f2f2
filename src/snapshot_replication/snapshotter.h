#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"
#include "pipeline/log_writer.h"
#include "pipeline/proposer.h"
#include "protocol/certifier.h"
#include "protocol/durable_signer.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "snapshot/snapshot_store.h"
#include "snapshot_replication/replay_check.h"
#include "snapshot_replication/snapshot_mismatch.h"
#include "wire/messages.h"

namespace lemark {

// Builds, certifies and restores this replica's snapshots.
//
// The leader appends a marker. When the next checkpoint commits, every replica builds the snapshot on
// the snapshot queue and signs its digest. The leader appends a majority's signatures as an attestation,
// and the commit of that entry certifies the snapshot. No step delays a frame or a co-signature.
class Snapshotter : public Component, public LogObserver {
 public:
  Snapshotter(Runtime& runtime, SnapshotBuildStatus& status, Ledger& ledger, const Consensus& consensus,
              Messenger& messenger, LeaderMonitor& leader_monitor, DurableSigner& signer, ProtocolLog& log,
              Leadership& leadership, Certifier& certifier, LogWriter& log_writer, FrameLog& frame_log,
              Proposer& proposer, ReplayCheck& replay_check);

  // Only jobs of the snapshot queue may call the store's methods, apart from get_pieces.
  SnapshotStore& get_store() { return store_; }
  const SnapshotStore& get_store() const { return store_; }
  // For long tasks of the start or of a job. Any thread may call it.
  ParallelLoop create_parallel_loop() const;
  // The latest certified snapshot that is durable. The stored log is needed only after its index.
  const std::optional<CertifiedSnapshot>& get_certified() const { return certified_; }
  LogIndex get_certified_index() const { return certified_ ? certified_->snapshot->id.last_id.index : 0; }
  // False while so many snapshots wait for the disk that no more frames should be executed.
  bool has_capacity() const;
  // The index of the snapshot that the ledger's stored references belong to, or 0.
  LogIndex get_built_index() const { return built_ ? built_->id.last_id.index : 0; }
  // True while a run is damaged. Builds wait meanwhile, as do the frames whose lookups have failed.
  bool is_repairing() const { return store_.get_pieces().has_damaged_piece(); }

  // True for a leader without a handover or a pending configuration change.
  bool can_append_entry() const;
  bool has_pending_build() const { return !build_queue_.empty(); }
  // The snapshots since the last attested one that lack an attestation, or even a marker.
  uint64_t count_overdue_snapshots() const;
  // True if a majority has signed a snapshot that this replica has not built.
  bool is_build_behind_majority() const;

  // Starts from the stored snapshot if there is a valid one. Call it before the log is replayed.
  void restore_snapshot(const ConfigurationHistory& known);
  // True if restore_snapshot has found files of a snapshot, but none that it could load.
  bool has_unusable_snapshot() const { return has_unusable_snapshot_; }
  // Replaces the ledger, and the log unless that awaits its replay. `certified` is saved, and the consensus
  // state lacks its checkpoint.
  void install_snapshot(const CertifiedSnapshot& certified, LoadedSnapshot loaded, const Cause& cause);
  // Uses a peer's certified `snapshot` as the result of the queued builds through it, if it is among them.
  // If its checkpoint is in the log but not yet committed here, only the lookups use it.
  void replace_builds(const SharedSnapshot& snapshot, LoadedSnapshot loaded);
  void handle_commit(LogIndex first_index) override;
  void handle_message(const Cause& cause, const SnapshotSignature& message);

  void handle_tick() override;
  void make_progress() override;

 private:
  // A committed snapshot point that is not yet certified.
  struct Candidate {
    uint64_t configuration_number = 0;
    Signature proposal_signature{};
    SharedCertificate certificate;  // The one that has committed the point.
    SharedSnapshot snapshot;        // Set once built.
    std::map<ReplicaId, SnapshotSignature> signatures;
    Term attested_term = 0;  // The term in which this replica appended an attestation.
    std::optional<SnapshotProof> proof;
  };
  struct BuildInput {
    LogSummary log;
    LedgerDelta delta;
  };

  void prepare_replay(const CertifiedSnapshot& certified, LoadedSnapshot loaded, const Cause& cause);
  void adopt_snapshot(const CertifiedSnapshot& certified, Ledger ledger, const Cause& cause);
  // Loads the filters of the runs of `state` in the background.
  void load_filters(const BuilderState& state);
  void reset_builder(BuilderState state);
  // Clears the mark of every piece that is not part of `snapshot`, which may be null.
  void retain_damage_marks(const SharedSnapshot& snapshot);
  void track_repair();
  void count_frame(const Frame& frame);
  void add_candidate(LedgerDelta delta);
  void record_attestations(const LogFrame& frame);
  void start_build();
  void finish_build(const BuiltSnapshot& built);
  // Destroys a large object off the replica thread.
  void free_on_snapshot_queue(std::shared_ptr<const void> object);
  void send_signatures();
  void append_marker();
  void append_attestation(Candidate& candidate);
  void save_latest_certified();

  SnapshotBuildStatus& status_;
  Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  DurableSigner& signer_;
  ProtocolLog& log_;
  Leadership& leadership_;
  Certifier& certifier_;
  LogWriter& log_writer_;
  FrameLog& frame_log_;
  Proposer& proposer_;
  ReplayCheck& replay_check_;

  SnapshotStore store_;
  SnapshotMismatch mismatch_{runtime_, messenger_};
  std::optional<CertifiedSnapshot> certified_;
  SharedSnapshot built_;
  std::atomic<uint64_t> filter_load_count_ = 0;  // The jobs of load_filters end when it changes.
  std::optional<Duration> repair_start_time_;
  std::map<LogIndex, Candidate> candidates_;
  std::deque<std::shared_ptr<const BuildInput>> build_queue_;
  Duration last_point_time_;  // When the latest snapshot point committed.
  Duration next_build_time_{};
  uint64_t max_build_bytes_ = 0;  // What the largest recent build has written.
  bool has_unusable_snapshot_ = false;
  bool is_building_ = false;
  bool is_saving_ = false;
  // Since the last snapshot point, among committed frames.
  uint64_t weighted_entry_count_ = 0;
  bool has_unsigned_overhead_ = false;  // The last frame had only snapshot entries, and no checkpoint.
  uint64_t frame_bytes_ = 0;
  Term marker_term_ = 0;  // Set while a marker from this replica awaits its snapshot point.
  Duration next_signature_time_{};
};

}  // namespace lemark
