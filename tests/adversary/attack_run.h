#pragma once

#include <sstream>

#include "adversary/bad_replica/bad_replica.h"
#include "simulation/client.h"

namespace lemark::adversary {

// An entry of attacks.toml, which describes the fields.
struct ExpectedRefusal {
  std::string attack_name;
  std::string counter;
  std::string log_text;
  bool loses_leadership = false;
  bool has_mutant = false;
  bool needs_forwarding = false;
  bool controls_cosignatures = false;
};

// Seven simulated replicas under load, of which r1 is bad. Methods throw SimulationFailure.
class AttackRun {
 public:
  // With `shares_blocks`, every origin sends its blocks to all voters.
  explicit AttackRun(uint64_t seed, bool shares_blocks = false);
  ~AttackRun();

  // Puts the bad replica into `role` again and again, until the correct replicas have refused `attack`.
  void provoke_refusal(const Attack& attack, AttackRole role, const ExpectedRefusal& refusal);
  // Changes the bad replica's role at random, and restarts correct replicas, for `duration`.
  void run_random_roles(const Attack& attack, Duration duration);
  // Hands leadership over under `attacks`, and returns the simulated time until a transfer has settled.
  Duration measure_handover(std::vector<Attack> attacks);
  // Requires that a transfer settles and that a majority answers reads, while the attack continues.
  void require_progress(const ExpectedRefusal& refusal);
  // Stops the bad replica, and requires that all others recover, and that ledger and traces are valid.
  void verify_outcome();

 private:
  // Whether the latest heartbeat names the bad replica as the relay of its site.
  bool is_relay();
  void assign_role(AttackRole role);
  void hand_leadership_to(ReplicaId target);
  void reject_forged_commit(ReplicaId replica, const TraceEvent& event);

  std::shared_ptr<BadReplica> bad_replica_;
  simulation::SimulatedCluster cluster_;
  std::deque<simulation::SimulatedClient> clients_;
  std::ostringstream log_;
};

}  // namespace lemark::adversary
