// Starts without a volatile record, and machines that are reverted to a snapshot of their disks.

#include "scenario/scripts/script.h"

namespace lemark::simulation {

static bool is_unconfirmed(Script& script, ReplicaId replica) {
  return script.get_status(replica).health_detail.find("unconfirmed") != std::string::npos;
}

// A transfer commits on exactly four of seven, and r3 is then reverted to before it. Returns its ID.
static EntryId revert_deciding_signer(Script& script) {
  script.start_cluster(7);
  const DiskSnapshot snapshot = script.get_host(3).take_disk_snapshot();
  script.get_network().isolate_group(make_set({4, 5, 6}));
  const EntryId id = script.commit_transfer();
  script.get_host(3).revert_disk(snapshot);
  return id;
}

LEMARK_SCENARIO(reverted_replica_forms_no_majority_even_after_second_start, 3) {
  const EntryId id = revert_deciding_signer(script);
  const ReplicaSet group = make_set({3, 4, 5, 6});
  script.heal_network();
  script.get_network().isolate_group(group);
  for (int start_count = 0; start_count < 2; ++start_count) {
    script.crash_replicas(make_set({3}), CrashKind::kill);
    script.start_processes(group);
    require_group_is_silent(script, group);
    LEMARK_REQUIRE(is_unconfirmed(script, 3));
  }
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_status(3, id) == TransferStatus::committed);
}

// The fifth replica is the only one of the five that has the transfer. It shows r3 a certificate with a
// co-signature that r3 has forgotten, unless the power loss took that certificate.
LEMARK_SCENARIO(reverted_replica_among_five_hides_no_receipt, 6) {
  const EntryId id = revert_deciding_signer(script);
  script.crash_replicas(all_replicas);
  script.heal_network();
  script.start_processes(make_set({2, 3, 4, 5, 6}));
  script.run_for(5s);
  for (const ReplicaId replica : {3, 4}) {
    const auto status = script.read_status(replica, id);
    LEMARK_REQUIRE(!status || status == TransferStatus::committed);
  }
  script.start_processes(make_set({1}));
  script.commit_transfer();
}

// The reverted leader's pre-vote and election receive the replies that it got before.
LEMARK_SCENARIO(reverted_leader_does_not_lead_its_term_again, 5) {
  script.start_cluster(3);
  const DiskSnapshot snapshot = script.get_host(1).take_disk_snapshot();
  script.crash_replicas(make_set({0}), CrashKind::kill);
  script.start_processes(make_set({0}));
  script.hold_messages<PreVoteReply, VoteReply>(all_replicas, make_set({1}));
  script.drop_messages<PreVoteRequest>(make_set({0, 2}));
  std::vector<Packet> replies;
  while (script.get_cluster().find_leader() != 1) {
    script.run_for(1ms);
    std::ranges::copy(script.get_network().take_held_packets(), std::back_inserter(replies));
    if (std::ranges::count(replies, 0, &Packet::sender) == 0 ||
        std::ranges::count(replies, 2, &Packet::sender) == 0)
      continue;
    for (const Packet& reply : replies) script.get_network().inject_packet(reply);
  }
  script.clear_message_rules();
  const Term term = script.get_status(1).term;
  script.commit_transfer();

  script.get_host(1).revert_disk(snapshot);
  script
      .drop_messages<Heartbeat, HeartbeatReply, PreVoteReply, PreVoteRequest, VoteRequest, CertificateNotice>(
          all_replicas);
  script.start_processes(make_set({1}));
  // r1 stands only once the later checkpoints that its peers report no longer hold it back.
  script.run_for(5s);
  for (int round = 0; round < 200; ++round) {
    for (const Packet& reply : replies) script.get_network().inject_packet(reply);
    script.run_for(10ms);
  }
  LEMARK_REQUIRE(script.get_status(1).term == term && script.get_step_count(1, Step::start_election) == 2);
  LEMARK_REQUIRE(script.get_step_count(1, Step::become_leader) == 1);
}

LEMARK_SCENARIO(forgotten_vote_elects_no_second_leader, 3) {
  script.start_cluster(5);
  const DiskSnapshot snapshot = script.get_host(2).take_disk_snapshot();
  script.crash_replicas(make_set({0, 1}), CrashKind::kill);
  script.elect_leader(4);
  script.get_host(2).revert_disk(snapshot);
  script.get_network().isolate_group(make_set({0, 1, 2}));
  script.start_processes(all_replicas);
  require_group_is_silent(script, make_set({0, 1, 2}));
}

// Each seed selects another of the 21 sets of five. The power fails with a transfer in flight.
LEMARK_SCENARIO(any_five_resume_after_power_loss_and_then_four_after_kills, 21) {
  std::vector<ReplicaSet> groups;
  for (ReplicaSet set = 0; set < 128; ++set) {
    if (std::popcount(set) == 5) groups.push_back(set);
  }
  const ReplicaSet five = groups.at(script.get_options().seed - 1);
  const ReplicaSet four = five & (five - 1);
  script.start_cluster(7);
  const EntryId id = script.commit_transfer();
  script.submit_batch(0, script.make_batch());
  script.run_for(script.get_cluster().get_context().get_random().draw_duration(0us, 10ms));
  script.crash_replicas(all_replicas);

  script.start_processes(four);
  require_group_is_silent(script, four);
  script.start_processes(five);
  script.wait_until_converged(five);
  script.crash_replicas(five, CrashKind::kill);
  script.start_processes(four);
  script.commit_transfer();
  for (const ReplicaId replica : list_replica_ids(four))
    LEMARK_REQUIRE(script.read_status(replica, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(bare_majority_needs_the_confirmation_of_each_rebooted_replica, 3) {
  script.start_cluster(3);
  script.crash_replicas(all_replicas);
  script.start_processes(make_set({0, 1}));
  script.get_host(0).vouch_for_signer();
  require_group_is_silent(script, make_set({0, 1}));
  LEMARK_REQUIRE(!is_unconfirmed(script, 0) && is_unconfirmed(script, 1));
  script.get_host(1).vouch_for_signer();
  script.commit_transfer();
}

// r1 and r2 follow r0, and r3 and r4 are down.
LEMARK_SCENARIO(rebooted_follower_completes_no_certificate, 3) {
  script.start_cluster(5);
  script.crash_replicas(make_set({2, 3, 4}));
  script.start_processes(make_set({2}));
  const auto record = script.submit_batch(0, script.make_batch());
  script.wait_for_step(2, Step::cosign_checkpoint);
  script.run_for(200ms);
  LEMARK_REQUIRE(!record->has_receipts() && !script.read_settled_count(1));
  script.get_host(2).vouch_for_signer();
  script.wait_until([&] { return script.read_settled_count(1) == 2; });
}

// Its disk may be from before the ledger gained other replicas.
LEMARK_SCENARIO(only_replica_resumes_after_power_loss_once_confirmed, 1) {
  script.start_cluster(1);
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  require_group_is_silent(script, make_set({0}));
  LEMARK_REQUIRE(is_unconfirmed(script, 0));
  script.vouch_for_signers(all_replicas);
  script.commit_transfer();
}

LEMARK_SCENARIO(new_ledger_without_volatile_records_needs_five_of_seven, 3) {
  script.start_replicas(7);
  script.crash_replicas(all_replicas);
  script.start_processes(make_set({0, 1, 2, 3}));
  require_group_is_silent(script, make_set({0, 1, 2, 3}));
  script.start_processes(make_set({4}));
  script.commit_transfer();
  script.wait_until_converged(make_set({0, 1, 2, 3, 4}));
}

}  // namespace lemark::simulation
