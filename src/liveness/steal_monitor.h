#pragma once

#include <map>

#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"

namespace lemark {

// Every transfer passes about twelve wakeups on the leader's machine, and each waits while the hypervisor
// runs other tenants. So the followers tell the leader their stolen time. Unlike a measured delay, it does
// not rise because a replica leads (journal/stolen-time.md).
class StealMonitor : public Component {
 public:
  StealMonitor(Runtime& runtime, Messenger& messenger, const LeaderMonitor& leader_monitor)
      : Component(runtime), messenger_(messenger), leader_monitor_(leader_monitor) {}

  void handle_message(const Cause& cause, const StealNotice& message);
  void handle_tick() override;

  // What stolen time would add to each commit if `replica` led. Without a recent notice, it is that of this
  // replica. The notice of `ignored` counts only if another follower's is as low.
  Duration estimate_leader_delay(ReplicaId replica, ReplicaId ignored = no_replica) const;

 private:
  struct Report {
    Duration delay{};
    Duration expiry_time{};
  };

  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;

  std::map<ReplicaId, Report> reports_;
  Duration own_delay_{};
  Duration next_sample_time_{};
};

}  // namespace lemark
