#pragma once

#include <map>

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/disaster_recovery.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Makes reads linearizable without leases. A barrier asks a majority for the highest checkpoint that
// each has co-signed, and finishes when the local commit has reached those. One barrier serves all the
// reads that were waiting when it started.
//
// That majority can share only one replica with a certificate's signers, and that one may lie. So the
// barrier also waits for one more voter, unless no further voter responds in time.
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
        recovery_(recovery) {}

  void wait_for_barrier(LogIndex min_commit_index, ReadAction action);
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

  void fail_reads(Duration deadline, const std::string& reason);
  void start_barrier();
  void send_requests();
  void confirm_replies();
  // Whether the confirmed voters remain a quorum without any one peer.
  bool tolerates_false_reply() const;
  bool should_wait_for_further_voter() const;

  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  DisasterRecovery& recovery_;

  std::vector<Read> waiting_reads_;
  std::vector<Read> active_reads_;  // Empty exactly if no barrier is in progress.
  uint64_t nonce_ = 0;
  std::map<ReplicaId, Reply> replies_;
  ReplicaSet confirmed_replicas_ = 0;
  Duration start_time_{};
  Duration next_request_time_{};
  // The time of each peer's oldest request without a later reply, during a series of barriers.
  std::array<std::optional<Duration>, max_replica_count> silence_start_times_;
};

}  // namespace lemark
