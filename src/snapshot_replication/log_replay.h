#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"
#include "pipeline/log_writer.h"
#include "protocol/certifier.h"
#include "protocol/election.h"
#include "protocol/leader_monitor.h"
#include "protocol/protocol_log.h"
#include "protocol/signature_checks.h"
#include "runtime/runtime.h"
#include "snapshot_replication/replay_check.h"
#include "snapshot_replication/snapshot_fetcher.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {

// Reads the stored log back into the ledger and the consensus state. The data directory is untrusted,
// so its frames and certificates are checked like a peer's, and the log ends before an invalid frame.
//
// If the stored snapshot is unusable and the log does not reach back to genesis, the replay waits for a
// peer's snapshot, since it would discard the log. It stops waiting only if a peer can replace that log.
class LogReplay : public Component {
 public:
  LogReplay(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
            const SignatureChecks& signatures, const LeaderMonitor& leader_monitor, ProtocolLog& log,
            Certifier& certifier, const Election& election, LogWriter& log_writer, FrameLog& frame_log,
            ReplayCheck& replay_check, Snapshotter& snapshotter, const SnapshotFetcher& snapshot_fetcher)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        signatures_(signatures),
        leader_monitor_(leader_monitor),
        log_(log),
        certifier_(certifier),
        election_(election),
        log_writer_(log_writer),
        frame_log_(frame_log),
        replay_check_(replay_check),
        snapshotter_(snapshotter),
        snapshot_fetcher_(snapshot_fetcher) {}

  // Call it once, after Snapshotter::restore_snapshot.
  void start_replay();

  void handle_tick() override;
  void make_progress() override;

 private:
  void replay_log();
  // Computes, in parallel, all that the execution of `frames` needs apart from their lookups.
  void prepare_frames(std::span<const SharedFrame> frames);
  bool accept_record(const LogRecord& record);
  void finish_replay();
  bool accept_frame(const SharedFrame& frame);
  void remember_certificate(const CommitCertificate& certificate);
  void apply_certificate();

  const Ledger& ledger_;
  const Consensus& consensus_;
  const SignatureChecks& signatures_;
  const LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  Certifier& certifier_;
  const Election& election_;
  LogWriter& log_writer_;
  FrameLog& frame_log_;
  ReplayCheck& replay_check_;
  Snapshotter& snapshotter_;
  const SnapshotFetcher& snapshot_fetcher_;

  Duration last_tick_time_{};
  Duration last_source_time_{};
  Duration wait_duration_{};  // With a peer that can replace the log, and without a download.
  std::deque<Result<FramePreparation>> preparations_;  // Of the next frames.
  std::optional<CommitCertificate> certificate_;       // The highest so far, not yet verified.
};

}  // namespace lemark
