#pragma once

#include "model/rules.h"
#include "trace/event.h"

namespace lemark {

// Replays one replica's events on the local part of the specification.
class ReplicaChecker {
 public:
  ReplicaChecker() = default;
  explicit ReplicaChecker(ReplicaId replica) : replica_(replica) {}

  // Checks the event's stamp, its rule's guard and the state after it. Throws model::ConditionFailure.
  void check_event(const TraceEvent& event);
  // Checks only the arguments and the guard, and changes no state. Throws model::ConditionFailure.
  void check_guard(const TraceEvent& event) const;
  // The next process start is then not compared with the state before it. That holds for the first too.
  void forget_state() { is_state_known_ = false; }

  const model::ReplicaState& get_state() const { return state_.replica; }

  static auto tie_fields(auto& self) {
    return std::tie(self.replica_, self.state_, self.is_state_known_, self.stamp_, self.pruning_);
  }

 private:
  void check_stamp(const TraceEvent& event) const;
  void check_summary(const StateSummary& summary) const;

  ReplicaId replica_ = 0;
  model::LocalState state_;
  bool is_state_known_ = false;
  Stamp stamp_;
  model::PruningSchedule pruning_;
};

}  // namespace lemark
