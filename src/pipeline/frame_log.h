#pragma once

#include <deque>

#include "common/sampler.h"
#include "consensus/consensus.h"
#include "ledger/frame_check.h"
#include "pipeline/log_writer.h"
#include "protocol/clock_readings.h"
#include "protocol/configuration_chain.h"
#include "protocol/disaster_recovery.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

struct LogFrame {
  SharedFrame frame;
  std::shared_ptr<const LeafList> leaves;
  SharedHashedLeaves hashed_leaves;  // It owns `leaves`.
  SharedElection election;           // Of the frame's term.
  uint64_t memory_offset = 0;        // The predecessor's, plus its estimate_memory_bytes.
  std::vector<BlockReference> block_references;
  Duration append_time{};
};

size_t estimate_memory_bytes(const LogFrame& frame);

// The content of a frame that the leader is about to append.
struct FrameDraft {
  std::vector<ControlEntry> control_entries;
  FramePreparation preparation;
  SharedBytes compressed_batches;
  Timestamp ledger_time = 0;
  Timestamp clock_time = 0;  // See FrameInput.
  TimeReport time_report;
  bool ends_with_checkpoint = false;
  std::vector<SubmissionId> submission_ids;  // Empty, or one per batch.
};

class FrameObserver {
 public:
  virtual ~FrameObserver() = default;

  // The log has gained `frame`, in any role.
  virtual void handle_frame(const Frame& /*frame*/, std::span<const SharedBatch> /*batches*/,
                            const FrameSummary& /*summary*/) {}
  // The log has lost its frames after `last_index`.
  virtual void handle_rollback(LogIndex last_index) = 0;
};

// Executes frames and has them stored, and keeps the recent ones in memory: all that are uncommitted or not
// durable, and older ones up to a byte limit.
class FrameLog : public LogObserver {
 public:
  FrameLog(Runtime& runtime, LogStatus& status, Ledger& ledger, const Consensus& consensus,
           const ConfigurationChain& configurations, DisasterRecovery& recovery, ProtocolLog& log,
           LogWriter& log_writer, const ClockReadings& clock_readings);

  void add_frame_observer(FrameObserver& observer) { observers_.push_back(&observer); }

  // Executes a leader's frame, and returns a result per transfer. The frame joins the log, in order, once its
  // leaves are hashed: a large one later, by the pool, and one with a control entry in this call. The frames
  // that have not joined the log when the leadership ends are rolled back.
  std::shared_ptr<const std::vector<TransferResult>> append_frame(FrameDraft draft);
  // Makes the executed frames join the log in this call. Requires leadership.
  void flush_executed_frames();
  // These describe the frames that have executed and not joined the log.
  size_t get_executed_frame_count() const { return executed_frames_.size(); }
  uint64_t count_executed_entries() const;
  // True unless the last executed entry, in the log or not, is a checkpoint.
  bool needs_checkpoint() const;

  // Verifies, executes and appends a frame that follows the last entry. The signatures of its batches are
  // already verified. Throws an Error, and changes nothing, if the frame is invalid.
  void accept_frame(const SharedFrame& frame, const FramePreparation& preparation, const Cause& cause);

  // Call it once a snapshot has replaced the ledger.
  void forget_frames(FormatVersion snapshot_version);

  void handle_commit(LogIndex first_index) override;
  void handle_truncation(LogIndex last_index) override;
  void handle_term_start(const ElectionCertificate& election, Timestamp ledger_time) override;

  // While replaying, frames and certificates come from the store and are not written to it again.
  void set_replaying(bool is_replaying) { is_replaying_ = is_replaying; }
  bool is_replaying() const { return is_replaying_; }

  // Returns nullptr if the frame that holds `index` is not in memory. Valid until the log changes.
  const LogFrame* find_frame(LogIndex index) const;
  // The memory of the frames after `index`, which is at or above the commit index.
  uint64_t count_bytes_after(LogIndex index) const;
  // The latest version that every replica reads.
  // It stays below 4 until the last key import has committed, although the frames have that version sooner.
  FormatVersion get_format_version() const;
  // That of the last frame in memory.
  FormatVersion get_log_format_version() const;
  // True if the leader's next frame is the first of version 5.
  bool can_activate_version_5() const;

  // False if `lookup` predates the latest snapshot or has failed. Execution would then read the disk on this
  // thread.
  bool is_lookup_current(const std::optional<BatchLookup>& lookup) const;
  // True if it is not current, and no repair of the duplicate window is in progress.
  bool should_repeat_lookup(const std::optional<BatchLookup>& lookup) const;

 private:
  // Immutable, so that the pool and flush_executed_frames can both read it.
  struct Execution {
    FrameContent content;  // Without results, root and signature.
    FramePreparation preparation;
    std::vector<TransferResult> results;
    std::string origin;  // Set if `content` has a skip attestation to sign.
  };
  struct Encoding {
    Bytes unsigned_frame;
    SharedHashedLeaves leaves;
  };
  struct ExecutedFrame {
    std::shared_ptr<const Execution> execution;
    std::optional<Encoding> encoding;
  };

  void record_execution(uint64_t entry_count, Duration start_time);
  // Any thread may call it.
  Encoding encode_execution(const Execution& execution) const;
  void start_encoding(const std::shared_ptr<const Execution>& execution);
  void append_encoded_frames();
  void discard_executed_frames();
  void recheck_signatures(LogIndex index, std::span<const SharedBatch> batches);
  void store_frame(SharedFrame frame, SharedHashedLeaves leaves, SharedElection election,
                   const FramePreparation& preparation);
  FormatVersion select_frame_version(std::span<const ControlEntry> entries) const;
  void evict_frames();

  Runtime& runtime_;
  LogStatus& status_;
  Ledger& ledger_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  DisasterRecovery& recovery_;
  ProtocolLog& log_;
  LogWriter& log_writer_;
  const ClockReadings& clock_readings_;

  std::deque<LogFrame> frames_;
  std::deque<ExecutedFrame> executed_frames_;  // The ledger has them after frames_.
  size_t frame_bytes_ = 0;
  std::vector<FrameObserver*> observers_;
  LogIndex embedded_certificate_index_ = 0;
  FormatVersion base_version_ = initial_format_version;  // Of the snapshot or evicted frame before frames_.
  Sampler signature_sampler_{/*burst_count=*/4};
  size_t rechecked_signature_count_ = 0;
  bool is_replaying_ = false;
};

}  // namespace lemark
