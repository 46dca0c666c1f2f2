#pragma once

#include <deque>
#include <map>

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/durable_signer.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

inline uint64_t get_monotonic_milliseconds(Environment& environment) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(environment.get_monotonic_time()).count();
}

// Measures the round trip to every peer, and exchanges the results and this replica's health with them.
class LinkMonitor : public Component {
 public:
  LinkMonitor(Runtime& runtime, LinkStatus& status, const Consensus& consensus,
              const ConfigurationChain& configurations, Messenger& messenger,
              const LeaderMonitor& leader_monitor, const DurableSigner& signer)
      : Component(runtime),
        status_(status),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        signer_(signer) {}

  void handle_message(const Cause& cause, const LinkProbe& message);
  void handle_message(const Cause& cause, const LinkProbeReply& message);
  void handle_disconnect(ReplicaId peer) { links_[peer].report.reset(); }
  void handle_tick() override;

  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  bool is_draining() const { return is_draining_; }
  // Whether the frames to all followers have recently needed over half of a leader's uplink.
  bool is_load_high() const { return runtime_.get_time() < high_load_deadline_; }
  // Returns nullptr unless `replica` is this one, or responds and has sent a report recently.
  const LinkReport* find_report(ReplicaId replica) const;
  // The monotonic clock of `peer` in milliseconds, less the transit time of its last probe. It is empty
  // before that probe.
  std::optional<uint64_t> estimate_peer_time(ReplicaId peer) const;

 private:
  struct Probe {
    uint64_t nonce = 0;
    Duration send_time{};
    std::optional<Duration> round_trip;
  };
  struct Link {
    std::deque<Probe> probes;  // The latest, oldest first.
    std::optional<Duration> min_round_trip;
    std::optional<LinkReport> report;
    Duration report_time{};
    std::optional<int64_t> clock_offset_milliseconds;  // The peer's monotonic clock minus this replica's.
  };

  // In heartbeat intervals. Both ends of a link compute the same.
  int get_probe_interval(ReplicaId peer) const;
  bool is_responsive(ReplicaId peer) const;
  Duration compute_queueing_delay(const Link& link, Duration min_round_trip) const;
  void sample_sync_delay();
  void sample_timer_delay();
  void sample_load();
  void update_own_report();
  void send_probe(ReplicaId peer);

  LinkStatus& status_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  const DurableSigner& signer_;

  std::map<ReplicaId, Link> links_;
  ReplicaSet replicas_ = 0;  // Of the latest configuration, as of the last round.
  LinkReport own_report_;
  Duration next_round_time_{};
  uint64_t round_count_ = 0;
  bool is_draining_ = false;

  Duration sync_delay_{};
  Duration timer_delay_{};
  std::optional<Duration> tick_monotonic_time_;
  EntryId sampled_durable_id_;
  Duration load_sample_time_{};
  uint64_t load_sample_bytes_ = 0;
  Duration high_load_deadline_{};
};

}  // namespace lemark
