#pragma once

#include <deque>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "runtime/runtime.h"

namespace lemark {

// Lets a start replay its log without the filters of the duplicate window, whose size is unbounded.
//
// The replay assumes that a reference is new wherever the stored results say so. For a committed frame,
// the certified root confirms that. For the uncommitted frames, a job looks the references up afterwards,
// and the replica co-signs nothing until it has finished or those frames have committed.
class ReplayCheck : public Component {
 public:
  ReplayCheck(Runtime& runtime, ReplayStatus& status, const Ledger& ledger, const Consensus& consensus)
      : Component(runtime), status_(status), ledger_(ledger), consensus_(consensus) {}

  // Returns the lookup with which to execute the stored `frame`. Throws the errors of StoredReferences.
  // `lookup` is the look_up_batches of `batches` without a source.
  BatchLookup look_up_frame(const Frame& frame, std::span<const SharedBatch> batches, BatchLookup lookup);
  // Call it once the frame of the last look_up_frame has executed.
  void accept_frame(EntryId last_id);
  // Ends the check of the frames through `last_index`, whose root a majority has certified.
  void confirm_frames_through(LogIndex last_index);
  bool is_finished() const { return frames_.empty(); }

  void make_progress() override;

 private:
  struct UncheckedFrame {
    EntryId last_id;
    Timestamp retention_horizon = 0;
    std::vector<RecordKey> keys;  // Assumed to have no retained record among the stored references.
    KeyLists permanent_keys;      // Assumed to be absent from them.
  };

  void remove_decided_frames();
  void check_lookup(const BatchLookup& lookup);

  ReplayStatus& status_;
  const Ledger& ledger_;
  const Consensus& consensus_;

  // Of the last look_up_frame.
  std::vector<RecordKey> assumed_keys_;
  KeyLists assumed_permanent_keys_;
  std::deque<UncheckedFrame> frames_;
  bool is_running_ = false;
};

}  // namespace lemark
