#pragma once

#include <deque>

#include "consensus/consensus.h"
#include "history/history.h"
#include "runtime/runtime.h"

namespace lemark {

// After a start, reads the local copy of every sealed segment once, and marks those that are incomplete or
// edited as damaged. The replay covers only the log after the snapshot, and a scrub can take days.
class HistoryVerifier : public Component {
 public:
  HistoryVerifier(Runtime& runtime, const Consensus& consensus, const History& history);

  // The segments that may have no intact copy: those in no archive that are not verified yet, and those that
  // have failed and are not marked yet.
  size_t get_unverified_count() const { return unverified_count_; }

  void make_progress() override;

 private:
  void verify_segment(const SegmentRecord& record);
  void confirm_damage(const SegmentRecord& record);

  const Consensus& consensus_;
  SegmentStore& store_;

  std::deque<SegmentRecord> queued_records_;  // Those in no archive come first.
  size_t unverified_count_ = 0;
  size_t running_job_count_ = 0;
};

}  // namespace lemark
