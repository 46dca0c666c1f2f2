#pragma once

#include "liveness/bandwidth_monitor.h"
#include "liveness/flow_meter.h"
#include "protocol/messenger.h"
#include "service/leader_stream.h"

namespace lemark {

// A correct leader gives each origin a fair share even under overload. So if an origin's oldest batch is not
// ordered, the origin sends it again, then passes it to the other followers, who send it too, and then
// complains.
class OmissionMonitor : public Component {
 public:
  OmissionMonitor(Runtime& runtime, const Ledger& ledger, Messenger& messenger, LeaderMonitor& leader_monitor,
                  ProtocolLog& log, GroupSender& group_sender, OpenBatches& open_batches,
                  const LinkMonitor& link_monitor, BandwidthMonitor& bandwidth_monitor, OmissionClock& clock,
                  LeaderStream& stream)
      : Component(runtime),
        ledger_(ledger),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log),
        group_sender_(group_sender),
        open_batches_(open_batches),
        link_monitor_(link_monitor),
        bandwidth_monitor_(bandwidth_monitor),
        clock_(clock),
        stream_(stream) {}

  void handle_tick() override;

 private:
  void send_single_batch(ReplicaId peer, const OpenBatch& open);
  void resend_batches(OpenBatch& oldest);
  // Whether a correct leader could need long for the oldest batch.
  bool is_delay_explained() const;
  ReplicaSet get_responsive_followers() const;
  // Whether the bytes in flight would still be on their way to any other leader too.
  bool is_upload_in_progress(const OpenBatch& oldest);
  // Passes `oldest` to one follower, if this replica's link to that follower is fast.
  void bypass_slow_link(const OpenBatch& oldest);
  void time_leader(OpenBatch& oldest, Duration elapsed_time, bool has_slow_link);

  const Ledger& ledger_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  GroupSender& group_sender_;
  OpenBatches& open_batches_;
  const LinkMonitor& link_monitor_;
  BandwidthMonitor& bandwidth_monitor_;
  OmissionClock& clock_;
  LeaderStream& stream_;

  FlowMeter ordered_flow_;
  Duration last_tick_time_{};
};

}  // namespace lemark
