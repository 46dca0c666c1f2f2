#pragma once

// Replicas whose steps a test dictates. Consensus checks no guard, so the steps may be illegal.

#include "consensus/consensus.h"
#include "unit/validator/recordings.h"

namespace lemark {

class ScriptedRun {
 public:
  using Replicas = std::vector<ReplicaId>;

  explicit ScriptedRun(ReplicaSet genesis_voters) : genesis_voters_(genesis_voters) {}

  // Starts the replica with an unused signer if it has never run.
  Consensus& operator[](ReplicaId replica);
  // The process is unconfirmed unless `nonce` is 0.
  void restart_replica(ReplicaId replica, SignerState state, uint64_t nonce = 0);
  void restart_without_signer(ReplicaId replica, uint64_t nonce);
  // Removes the replica's last `event_count` events, and restarts it with its saved signer state.
  void cut_power(ReplicaId replica, size_t event_count, bool is_tail_bounded = false);
  Cause cite_latest_event(ReplicaId sender) { return {sender, (*this)[sender].get_stamp()}; }

  void elect_leader(ReplicaId leader, Term term, const Replicas& other_voters);
  // Appends one checkpoint entry, with `quorum` if that is given. `followers` accept it.
  Checkpoint append_checkpoint(ReplicaId leader, const Replicas& followers,
                               std::optional<Quorum> quorum = {});
  void cosign_checkpoint(const Checkpoint& checkpoint, const Replicas& signers);

  const Recording& get_recording() const { return recording_; }

 private:
  struct Process : TraceSink {
    Process(ReplicaId replica, uint64_t incarnation, Recording& events)
        : recording(events), consensus(replica, {}, incarnation, *this) {}
    void record_event(const TraceEvent& event) override {
      recording.push_back({consensus.get_self(), event});
    }

    Recording& recording;
    Consensus consensus;
  };

  Consensus& start_process(ReplicaId replica);
  void observe_term(ReplicaId replica, Term term);

  ReplicaSet genesis_voters_;
  uint64_t process_count_ = 0;
  Recording recording_;
  std::map<ReplicaId, std::unique_ptr<Process>> processes_;
};

}  // namespace lemark
