#pragma once

#include <deque>
#include <map>
#include <set>

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/cosignature_schedule.h"
#include "protocol/disaster_recovery.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Makes reads linearizable without leases. A barrier asks a majority for the highest checkpoint that
// each has co-signed, and finishes when the local commit has reached those. It serves all the reads
// that arrived before it started, and no barrier waits for an earlier one.
//
// That majority can share only one replica with a certificate's signers, and that one may lie. So the
// barrier also waits for one more voter, unless no further voter responds in time.
//
// Under load, a barrier starts with a co-signature, and its requests and replies share the packets of
// co-signatures.
class ReadBarrier : public Component {
 public:
  // Gets no error if the committed state may be read now, synchronously.
  using ReadAction = std::function<void(const std::optional<Error>&)>;

  ReadBarrier(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
              Messenger& messenger, DisasterRecovery& recovery)
      : Component(runtime),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        recovery_(recovery),
        last_nonce_(runtime.environment.draw_random_number() / 2) {}

  // Fails after options.read_timeout or `min_timeout`, whichever is longer, plus the allowance for slow
  // syncs.
  // `min_timeout` requires that `min_commit_index` has committed.
  void wait_for_barrier(LogIndex min_commit_index, ReadAction action, Duration min_timeout = {});
  // Call it just before sending co-signatures through the checkpoint at `index`. It answers no read.
  void prepare_cosignature(LogIndex index);
  void handle_message(const Cause& cause, const BarrierRequest& message);
  void handle_message(const Cause& cause, const BarrierReply& message);

  void handle_tick() override;
  void make_progress() override;

 private:
  struct Read {
    LogIndex min_commit_index = 0;
    Duration deadline{};
    ReadAction action;
  };
  struct Reply {
    EntryId highest_signed;
    Cause cause;
  };
  struct Barrier {
    uint64_t nonce = 0;
    Duration start_time{};
    std::vector<Read> reads;
    std::map<ReplicaId, Reply> replies;
    ReplicaSet confirmed_replicas = 0;  // Since it last became the current barrier of Consensus.
    bool is_suspended = false;
    bool needs_check = true;  // It has gained a reply since the last can_finish.
  };

  void defer_read(Read read);
  Read take_deferred_read(uint64_t number);
  std::vector<Read> take_deferred_reads(Duration max_deadline);
  // Moves the deferred reads that may join a barrier to waiting_reads_.
  void release_deferred_reads();
  void fail_reads(Duration deadline, const std::string& reason);
  uint64_t count_proposed_entries() const;
  Duration get_max_send_delay() const { return cosignatures_.get_max_delay(runtime_.get_time()); }
  void restart_void_barriers();
  void start_barrier();
  void send_requests(const Barrier& barrier);
  // Requires that `barrier` is the current one of Consensus.
  void confirm_replies(Barrier& barrier);
  bool can_finish(const Barrier& barrier) const;
  // Whether `confirmed_replicas` remain a quorum without any one peer.
  bool tolerates_false_reply(const Barrier& barrier, ReplicaSet confirmed_replicas) const;
  bool should_wait_for_further_voter(const Barrier& barrier, ReplicaSet confirmed_replicas) const;
  // Whether `peer` has ignored a barrier or a probe since `time`.
  bool is_silent_since(ReplicaId peer, Duration time) const;
  void suspend_newest_barrier();
  // Removes the oldest barrier, which becomes the current one of Consensus.
  Barrier take_oldest_barrier();
  // Finishes the barrier at `index`, which also serves the reads of the earlier ones.
  void finish_barrier(size_t index);

  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  DisasterRecovery& recovery_;

  // Starts at a random value, so that no reply to an earlier process matches.
  uint64_t last_nonce_;
  std::vector<Read> waiting_reads_;  // For the next barrier, by deadline.
  // The reads whose min_commit_index has not committed, by number of arrival, and those numbers by that
  // index.
  std::map<uint64_t, Read> deferred_reads_;
  std::set<std::pair<LogIndex, uint64_t>> deferred_indexes_;
  uint64_t deferred_read_count_ = 0;
  std::deque<Barrier> barriers_;  // Oldest first. All but the newest are suspended.
  // A new commit or a tick makes every barrier need a check.
  std::optional<EntryId> checked_commit_id_;
  Duration last_start_time_{};
  Duration start_repayment_time_{};  // Of the token bucket of barriers.
  Duration next_request_time_{};
  WakeupTimer start_timer_;
  CosignatureSchedule cosignatures_;
  // The time of each peer's oldest request without a later reply, during a series of barriers.
  std::array<std::optional<Duration>, max_replica_count> silence_start_times_;
};

}  // namespace lemark
