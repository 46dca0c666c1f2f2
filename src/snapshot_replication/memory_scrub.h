#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "runtime/runtime.h"

namespace lemark {

// Checks the ledger's state in memory, a bounded part at a time. Each use of that state checks it too, so the
// scrub finds the corruption of what is rarely used. It throws MemoryCorruption, from a tick or from a job.
class MemoryScrub : public Component {
 public:
  MemoryScrub(Runtime& runtime, const Ledger& ledger, const Consensus& consensus)
      : Component(runtime), ledger_(ledger), consensus_(consensus) {}

  void handle_tick() override;

 private:
  const Ledger& ledger_;
  const Consensus& consensus_;

  uint64_t step_number_ = 0;
  Duration next_step_time_{};
  uint64_t filter_step_number_ = 0;
  bool is_scrubbing_filters_ = false;
};

}  // namespace lemark
