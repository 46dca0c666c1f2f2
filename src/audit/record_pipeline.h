#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "audit/ledger_replay.h"
#include "audit/record_source.h"
#include "common/error.h"
#include "ledger/frame_check.h"
#include "ledger/stored_references.h"
#include "receipt/merkle.h"
#include "storage/log_store.h"

namespace lemark {

// A record, with everything that can be computed without executing the records before it.
struct PreparedRecord {
  LogRecord record;
  SharedStoredReferences references;
  // Its batches are verified, and then stripped of the payloads and encodings that execution does not read.
  FramePreparation preparation;
};

struct ReadOutcome {
  ReadReport report;
  std::optional<Error> error;  // Set if it ended the reading.
};

// Reads a directory's records on its own thread, and prepares them on the pool, ahead of execution.
class RecordPipeline {
 public:
  RecordPipeline(const AuditContext& context, LedgerSource source, SharedStoredReferences references,
                 PreparationBasis basis);
  ~RecordPipeline();

  // Returns the next record, which is valid until the next call, or nullptr after the last one. Throws the
  // Error of that record's preparation.
  const PreparedRecord* take_record();
  // Later records are looked up in `references`, and prepared for `basis`.
  void set_execution_state(SharedStoredReferences references, PreparationBasis basis);
  // Stops reading.
  const ReadOutcome& finish_reading();

 private:
  using PendingRecord = std::shared_future<PreparedRecord>;

  bool queue_record(const LogRecord& record);

  const AuditContext& context_;
  const Epoch* const epoch_;
  std::deque<PendingRecord> taken_records_;  // The first one has been returned.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<PendingRecord> queued_records_;
  // The reading thread frees them, which keeps that work out of the serial execution.
  std::vector<PendingRecord> used_records_;
  SharedStoredReferences references_;
  PreparationBasis basis_;
  bool is_stopping_ = false;
  bool is_finished_ = false;
  ReadOutcome outcome_;  // The reading thread owns it until is_finished_.

  std::jthread thread_;
};

}  // namespace lemark
