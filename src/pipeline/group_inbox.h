#pragma once

#include <deque>
#include <map>

#include "pipeline/proposer.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// The most that an origin has sent and not yet seen in its log, apart from its last batch.
constexpr size_t origin_window_bytes = size_t{8} << 20;

// The leader's end of each origin's stream of groups. It takes them without gaps, verifies them on the pool,
// and queues their batches in order.
class GroupInbox : public Component {
 public:
  GroupInbox(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, Messenger& messenger,
             Leadership& leadership, Proposer& proposer)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        messenger_(messenger),
        leadership_(leadership),
        proposer_(proposer) {}

  void handle_message(const Cause& cause, const BatchGroup& message);
  // How long the oldest unverified group has been on the pool, or zero.
  Duration get_verification_duration() const;
  void make_progress() override;

 private:
  struct ReceivedGroup {
    Cause cause;
    BatchGroup message;
    Duration arrival_time{};
    std::optional<Duration> verification_start_time;
    std::optional<Result<QueuedGroup>> verified;
  };
  struct Stream {
    uint64_t id = 0;
    uint64_t next_sequence = 0;
    std::deque<std::shared_ptr<ReceivedGroup>> groups;
    size_t started_group_count = 0;  // The first ones, which are on the pool or verified.
    size_t compressed_bytes = 0;
    uint64_t dropped_bytes = 0;  // Of stale and unauthorized batches. They count as skipped.
    bool is_throttled = false;
    Duration next_request_time{};
    Duration repayment_time{};  // When its allowance has covered the bytes that execution has skipped.
  };

  bool may_start_verification(ReplicaId origin, Stream& stream);
  void start_verification(const std::shared_ptr<ReceivedGroup>& group);
  void queue_batches(Stream& stream, ReceivedGroup& group);

  const Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  Leadership& leadership_;
  Proposer& proposer_;

  std::map<ReplicaId, Stream> streams_;
};

}  // namespace lemark
