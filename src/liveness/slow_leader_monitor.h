#pragma once

#include <deque>

#include "liveness/backlog_monitor.h"

namespace lemark {

// A frame of 4 MB needs a minute on slow links. That looks the same as a leader that sends slowly on purpose,
// or whose own uplink is bad, but only in those cases does another leader help.
//
// So once commits have waited for slow frames for a while, each follower broadcasts a probe, as a leader does
// a frame. A follower complains only if most peers' probes arrive several times as fast as the leader's
// frames.
class SlowLeaderMonitor : public Component {
 public:
  SlowLeaderMonitor(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                    LeaderMonitor& leader_monitor, const InputMonitor& input_monitor,
                    const BacklogMonitor& backlog_monitor)
      : Component(runtime),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        input_monitor_(input_monitor),
        backlog_monitor_(backlog_monitor) {}

  void handle_message(const Cause& cause, const BroadcastProbe& message);
  void handle_tick() override;

 private:
  // Rates are in bytes per election timeout.
  struct ReceivedProbe {
    std::optional<uint64_t> nonce;  // While its padding is arriving.
    Duration start_time{};
    uint64_t rate = 0;  // Of the last complete probe.
  };
  struct RateSample {
    Duration start_time{};
    uint64_t start_bytes = 0;
  };
  // It ends with the leader, or when wait_duration returns to zero.
  struct SlowPeriod {
    ReplicaId leader = no_replica;
    Duration wait_duration{};  // At most get_timeout().
    std::optional<RateSample> open_sample;
    std::deque<uint64_t> leader_rates;  // The latest, oldest first.
    std::array<ReceivedProbe, max_replica_count> probes{};
    Duration next_probe_time{};
    int probe_count = 0;
    bool has_complained = false;
  };

  Duration get_timeout() const;
  bool is_waiting_for_leader(ReplicaId leader) const;
  void sample_leader_rate(SlowPeriod& period, bool is_waiting) const;
  void broadcast_probe(SlowPeriod& period);
  bool has_faster_peers(const SlowPeriod& period) const;
  bool does_quorum_need_complainant() const;

  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  const InputMonitor& input_monitor_;
  const BacklogMonitor& backlog_monitor_;

  std::optional<SlowPeriod> period_;
  Duration tick_time_{};
  // The leaders that were replaced in a row. Each doubles the timeout, so that a frame commits even if every
  // comparison is wrong.
  int replacement_count_ = 0;
  Duration last_wait_time_{};
};

}  // namespace lemark
