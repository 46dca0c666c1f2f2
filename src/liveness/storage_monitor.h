#pragma once

#include "liveness/link_monitor.h"

namespace lemark {

// With syncs of 3 s, a commit takes up to 12 s under any leader, and a timeout of 6 s would depose one leader
// after another. So replicas tell each other about slow and full disks, and timeouts allow for those that a
// quorum needs.
//
// A false notice changes StorageStatus::quorum_sync_duration or needed_full_voters only if every quorum needs
// its sender, which could then stop the ledger anyway.
class StorageMonitor : public Component {
 public:
  StorageMonitor(Runtime& runtime, StorageStatus& status, const Consensus& consensus, Messenger& messenger,
                 const DurableSigner& signer, const LinkMonitor& link_monitor)
      : Component(runtime),
        status_(status),
        consensus_(consensus),
        messenger_(messenger),
        signer_(signer),
        link_monitor_(link_monitor) {}

  bool is_backfilling(ReplicaId learner) const { return get_notice(learner).is_backfilling; }

  void handle_message(const Cause& cause, const StorageNotice& message);
  void handle_message(const Cause& cause, const SignerNotice& message);
  void handle_tick() override;

 private:
  struct ReceivedNotice {
    StorageNotice notice;
    Duration expiry_time{};
  };

  StorageNotice get_notice(ReplicaId replica) const;
  void sample_sync_duration();
  void update_own_notice();
  void send_signer_notice();
  ReplicaSet get_unconfirmed_replicas() const;
  void update_status();

  StorageStatus& status_;
  const Consensus& consensus_;
  Messenger& messenger_;
  const DurableSigner& signer_;
  const LinkMonitor& link_monitor_;

  std::array<ReceivedNotice, max_replica_count> notices_{};
  StorageNotice own_notice_;
  Duration next_notice_time_{};
  std::array<Duration, max_replica_count> unconfirmed_expiry_times_{};
  bool was_unconfirmed_ = false;  // As of the last SignerNotice.
  Duration next_signer_notice_time_{};
  Duration sync_duration_{};  // The longest since the last expiry, rounded up.
  Duration sync_expiry_time_{};
  EntryId sampled_mark_;
  Duration max_cycle_age_{};  // Of any sync since sampled_mark_ changed.
};

}  // namespace lemark
