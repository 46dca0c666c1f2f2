#pragma once

#include "runtime/runtime.h"

namespace lemark {

struct ReplicaComponents;

// A replica whose jobs hang or queue up should not lead, but those jobs belong to layers above the protocol.
// This component samples them into WorkStatus.
class WorkMonitor : public Component {
 public:
  WorkMonitor(Runtime& runtime, WorkStatus& status, const ReplicaComponents& components)
      : Component(runtime), status_(status), components_(components) {}

  void handle_tick() override;
  void make_progress() override;

 private:
  bool is_backfilling() const;

  WorkStatus& status_;
  const ReplicaComponents& components_;

  std::optional<LogIndex> sampled_snapshot_index_;
};

}  // namespace lemark
