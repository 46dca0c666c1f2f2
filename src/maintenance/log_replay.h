#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "maintenance/replay_check.h"
#include "maintenance/snapshotter.h"
#include "pipeline/frame_log.h"
#include "pipeline/log_writer.h"
#include "protocol/certifier.h"
#include "protocol/protocol_log.h"
#include "protocol/signature_checks.h"
#include "runtime/runtime.h"

namespace lemark {

// Reads the stored log back into the ledger and the consensus state. The data directory is untrusted,
// so its frames and certificates are checked like a peer's, and the log ends before an invalid frame.
class LogReplay {
 public:
  LogReplay(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
            const SignatureChecks& signatures, ProtocolLog& log, Certifier& certifier, LogWriter& log_writer,
            FrameLog& frame_log, ReplayCheck& replay_check, Snapshotter& snapshotter)
      : runtime_(runtime),
        ledger_(ledger),
        consensus_(consensus),
        signatures_(signatures),
        log_(log),
        certifier_(certifier),
        log_writer_(log_writer),
        frame_log_(frame_log),
        replay_check_(replay_check),
        snapshotter_(snapshotter) {}

  void replay_log();

 private:
  // Computes, in parallel, all that the execution of `frames` needs apart from their lookups.
  void prepare_frames(std::span<const SharedFrame> frames);
  bool accept_record(const LogRecord& record);
  void finish_replay();
  bool look_up_frame(const Frame& frame, FramePreparation& preparation);
  bool accept_frame(const SharedFrame& frame);
  void remember_certificate(const CommitCertificate& certificate);
  void apply_certificate();

  Runtime& runtime_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  const SignatureChecks& signatures_;
  ProtocolLog& log_;
  Certifier& certifier_;
  LogWriter& log_writer_;
  FrameLog& frame_log_;
  ReplayCheck& replay_check_;
  Snapshotter& snapshotter_;

  std::deque<Result<FramePreparation>> preparations_;  // Of the next frames.
  std::optional<CommitCertificate> certificate_;       // The highest so far, not yet verified.
};

}  // namespace lemark
