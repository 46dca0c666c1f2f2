#include "maintenance/saved_configurations.h"
#include "scenario/scripts/script.h"
#include "simulation/reconfiguration.h"

namespace lemark::simulation {
namespace {

constexpr ReplicaSet old_voters = make_set({0, 1, 2});
constexpr ReplicaSet new_voters = make_set({3, 4, 5});

using ProposalRecord = std::optional<Result<std::string>>;

std::shared_ptr<const ProposalRecord> submit_change(Script& script, ReplicaId leader,
                                                    const Proposal& proposal) {
  const auto record = std::make_shared<ProposalRecord>();
  script.get_cluster().submit_proposal(leader, proposal,
                                       [record](Result<std::string> result) { *record = std::move(result); });
  return record;
}

void commit_change(Script& script, ReplicaSet voters, ReplicaSet learners) {
  const Proposal proposal = make_replica_proposal(script.get_cluster(), voters, learners);
  for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
    const auto record = submit_change(script, wait_for_leader(script.get_cluster(), all_replicas), proposal);
    script.wait_until([&] { return record->has_value(); });
    if (std::holds_alternative<std::string>(**record)) return;
    script.run_for(100ms);
  }
  LEMARK_REQUIRE(false);
}

// r0 leads the old voters, and the new voters are learners that have caught up.
void start_with_learners(Script& script) {
  script.start_cluster(3);
  commit_change(script, old_voters, new_voters);
  script.wait_until_converged();
  script.run_for(200ms);
}

// Returns directly after r0 has appended the governance entry that swaps voters and learners.
void begin_swap(Script& script) {
  submit_change(script, 0, make_replica_proposal(script.get_cluster(), new_voters, old_voters));
  script.wait_for_step(0, Step::stage_quorum);
}

void wait_for_last_index(Script& script, ReplicaSet replicas, LogIndex index) {
  for (const ReplicaId replica : list_replica_ids(replicas)) {
    script.wait_until([&] { return script.get_status(replica).durable_index >= index; });
  }
}

uint64_t count_steps(Script& script, ReplicaSet replicas, Step step) {
  uint64_t step_count = 0;
  for (const ReplicaId replica : list_replica_ids(replicas))
    step_count += script.get_step_count(replica, step);
  return step_count;
}

}  // namespace

// CCF issue 4018. Four of the six replicas are a majority of the union, but hold only one old voter.
LEMARK_SCENARIO(election_needs_majority_of_each_voter_set, 5) {
  start_with_learners(script);
  script.get_network().isolate_group(make_set({1, 2}));
  begin_swap(script);
  wait_for_last_index(script, new_voters, script.get_status(0).last_index);
  script.crash_replicas(make_set({0}));
  script.start_processes(make_set({0}));
  script.vouch_for_signers(make_set({0}));
  script.run_for(5s);
  LEMARK_REQUIRE(count_steps(script, new_voters | make_set({0}), Step::become_leader) == 1);
  script.commit_transfer(make_set({1, 2}));
  LEMARK_REQUIRE(script.get_status(1).configuration_number == 1);
}

LEMARK_SCENARIO(voters_confirm_rebooted_learners, 2) {
  start_with_learners(script);
  script.crash_replicas(new_voters);
  script.start_processes(new_voters);
  script.wait_until_converged();
  LEMARK_REQUIRE(count_steps(script, new_voters, Step::confirm_signer) == 3);
}

// Five of the six replicas run, but one voter set has none to spare.
LEMARK_SCENARIO(joint_quorum_of_rebooted_replicas_needs_one_more_voter_of_each_set, 4) {
  start_with_learners(script);
  script.drop_messages<CoSignature>(all_replicas);
  begin_swap(script);
  wait_for_last_index(script, old_voters | new_voters, script.get_status(0).last_index);
  script.crash_replicas(all_replicas);
  script.heal_network();
  const ReplicaSet group = (old_voters | new_voters) &
                           ~make_set({script.get_options().seed % 2 == 0 ? ReplicaId{2} : ReplicaId{5}});
  script.start_processes(group);
  require_group_is_silent(script, group);
  script.start_processes(all_replicas);
  script.commit_transfer(new_voters);
}

// Neither the old voters nor the new ones commit a joint checkpoint alone, and no transfer follows it.
LEMARK_SCENARIO(joint_checkpoint_needs_both_majorities, 6) {
  start_with_learners(script);
  const LogIndex commit_index = script.get_status(0).commit_index;
  script.drop_messages<CoSignature, CertificateNotice>(script.get_options().seed % 2 == 0 ? make_set({1, 2})
                                                                                          : make_set({4, 5}));
  begin_swap(script);
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(0).commit_index == commit_index && record->pending.empty());
  script.heal_network();
  script.commit_transfer(new_voters);
  script.crash_replicas(old_voters);
  script.commit_transfer(new_voters);
}

// The learners sign a checkpoint for which each voter has only its own co-signature.
LEMARK_SCENARIO(cosignatures_of_learners_form_no_certificate, 2) {
  start_with_learners(script);
  script.drop_messages<CoSignature>(all_replicas);
  const EntryId id = script.append_batch(0, script.make_batch());
  script.run_for(20ms);
  Checkpoint checkpoint;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    const SharedFrame frame = find_delivered_frame(packet);
    if (frame && frame->proposal) checkpoint = frame->proposal->checkpoint;
  }
  for (const auto& [learner, signature] : make_test_certificate(checkpoint, new_voters).signatures) {
    for (const ReplicaId voter : {0, 1})
      script.forge_message(learner, voter, CoSignature{checkpoint.id, signature});
  }
  for (const ReplicaId voter : {0, 1})
    LEMARK_REQUIRE(checkpoint.id > id && script.get_status(voter).commit_index < id.index);
}

// The seed selects how many trace events after the governance entry the leader loses power.
LEMARK_SCENARIO(leader_crashes_during_change, 24) {
  start_with_learners(script);
  begin_swap(script);
  script.get_host(0).crash_at_trace_event(script.get_options().seed / 2 + 1, CrashKind::power_loss);
  script.run_for(100ms);
  script.crash_replicas(make_set({0}));
  script.commit_transfer();
  if (script.get_cluster().get_configurations().get_latest().number == 1)
    commit_change(script, new_voters, old_voters);
  LEMARK_REQUIRE(script.get_cluster().get_configurations().get_latest().get_voters() == new_voters);
}

// Only the old voters hold the configuration entry. They refuse the new voters' shorter logs, so one of
// them must lead although it no longer votes.
LEMARK_SCENARIO(demoted_replica_finishes_change, 5) {
  start_with_learners(script);
  begin_swap(script);
  wait_for_last_index(script, new_voters, script.get_status(0).last_index);
  script.drop_messages<FrameDelivery>(all_replicas, new_voters);
  script.wait_until([&] { return script.get_status(0).configuration_number == 2; });
  wait_for_last_index(script, old_voters, script.get_status(0).last_index);
  script.crash_replicas(all_replicas);
  script.heal_network();
  script.start_processes(all_replicas);
  script.commit_transfer(new_voters);
  LEMARK_REQUIRE(count_steps(script, old_voters, Step::become_leader) >= 2);
}

// The learners answer r5's barrier before their promotion, and have co-signed nothing then. Those answers
// must not finish the barrier once r5's log makes them the voters, because r5's commit is still old.
LEMARK_SCENARIO(barrier_is_repeated_across_change, 5) {
  start_with_learners(script);
  script.drop_messages<BarrierReply>(old_voters);
  script.drop_messages<CertificateNotice, CoSignature, Heartbeat, FrameDelivery>(all_replicas, make_set({5}));
  script.commit_transfer();
  const auto answer = std::make_shared<std::optional<Result<BalanceAnswer>>>();
  script.get_cluster().read_balance(5, {"bank02", "EUR"},
                                    [answer](Result<BalanceAnswer> result) { *answer = std::move(result); });
  script.wait_for_step(5, Step::start_barrier);
  script.run_for(10ms);
  script.heal_network();
  script.drop_messages<BarrierReply>(old_voters);
  commit_change(script, new_voters, old_voters);
  script.heal_network();
  script.wait_until([&] { return answer->has_value(); });
  const auto* balance = std::get_if<BalanceAnswer>(&**answer);
  LEMARK_REQUIRE(balance != nullptr && balance->balance_minor == 2);
  LEMARK_REQUIRE(script.get_counter("barrier_repeated_for_new_quorum") > 0);
}

// CCF issue 3343. Replicas that joined later serve receipts for entries that only removed replicas signed.
LEMARK_SCENARIO(old_receipt_is_served_after_all_keys_changed, 3) {
  start_with_learners(script);
  const EntryId id = script.commit_transfer();
  commit_change(script, new_voters, old_voters);
  commit_change(script, new_voters, 0);
  script.run_for(2s);
  for (const ReplicaId replica : list_replica_ids(old_voters)) {
    SimulatedHost& host = script.get_host(replica);
    LEMARK_REQUIRE(!host.get_disk().has_path(host.get_options().signer_directory / "key.pem"));
  }
  script.crash_replicas(make_set({3}));
  script.get_host(3).restore_data_directory({});
  script.start_processes(make_set({3}));
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_status(3, id) == TransferStatus::committed);
}

// The learners start from a snapshot. Promoting them before their backfill would let the next change
// remove the only copies of the older entries. With a seed above 2, the leader lacks them too.
LEMARK_SCENARIO(learner_is_promoted_only_after_backfill, 4) {
  const ReplicaId leader = script.get_options().seed > 2 ? 2 : 0;
  script.get_options().replica.snapshots = {.interval_entry_count = 100, .catch_up_entry_count = 1};
  script.get_options().replica.history.segment_entry_count = 32;
  script.start_cluster(3);
  if (leader != 0) script.crash_replicas(make_set({leader}));
  while (script.get_counter("snapshot_certified") < 9) script.commit_batch(script.make_batch(20));
  if (leader != 0) {
    script.drop_messages<HistoryReply, FrameDelivery>(all_replicas, make_set({leader}));
    script.start_processes(make_set({leader}));
    script.wait_for_step(leader, Step::install_snapshot);
    script.heal_network();
  }
  script.drop_messages<HistoryReply>(all_replicas);
  if (leader != 0) {
    script.run_for(1s);
    script.get_host(0).post_call(
        [=](Replica& replica) { replica.hand_over_leadership(leader, [](const auto&) {}); });
    script.wait_for_step(leader, Step::become_leader);
  }
  commit_change(script, old_voters, new_voters);
  script.run_for(3s);
  const auto record =
      submit_change(script, leader, make_replica_proposal(script.get_cluster(), new_voters, old_voters));
  script.wait_until([&] { return record->has_value(); });
  const auto* error = std::get_if<Error>(&**record);
  LEMARK_REQUIRE(error != nullptr &&
                 std::string_view(error->what()).ends_with("still backfilling old entries"));
  script.heal_network();
  commit_change(script, new_voters, old_voters);
}

// Voters that are still filling their gaps may together hold every entry.
LEMARK_SCENARIO(learner_is_not_promoted_while_voters_can_fill_their_gaps, 2) {
  script.get_options().replica.snapshots = {.interval_entry_count = 100, .catch_up_entry_count = 1};
  script.get_options().replica.history.segment_entry_count = 32;
  script.start_cluster(3);
  while (script.get_counter("snapshot_certified") < 9) script.commit_batch(script.make_batch(20));
  script.drop_messages<HistoryReply>(all_replicas);
  commit_change(script, old_voters, new_voters);
  script.run_for(3s);
  script.crash_replicas(old_voters);
  for (const ReplicaId voter : list_replica_ids(old_voters)) {
    SimulatedHost& host = script.get_host(voter);
    host.get_disk().remove_file(host.get_options().data_directory / "history/catalog");
    script.start_processes(make_set({voter}));
    host.get_queues().set_stalled(JobQueue::history, true);
  }
  script.run_for(3s);
  const auto record = submit_change(script, wait_for_leader(script.get_cluster(), old_voters),
                                    make_replica_proposal(script.get_cluster(), new_voters, old_voters));
  script.wait_until([&] { return record->has_value(); });
  const auto* error = std::get_if<Error>(&**record);
  LEMARK_REQUIRE(error != nullptr &&
                 std::string_view(error->what()).ends_with("still backfilling old entries"));
}

// Former voters that kept their keys sign a later term. A replica that has committed their demotion refuses
// it.
LEMARK_SCENARIO(demoted_voters_cannot_elect_leader, 1) {
  start_with_learners(script);
  commit_change(script, new_voters, old_voters);
  script.commit_transfer(new_voters);
  script.wait_until_converged();
  const ReplicaStatus status = script.get_status(4);
  ElectionCertificate election{{status.term + 1, 0, {{status.term, status.last_index + 1}, {}, 1}}, {}};
  for (const ReplicaId voter : list_replica_ids(old_voters)) {
    election.votes.push_back(
        {voter, make_replica_key(voter).sign_message(encode_vote_statement(test_origin, election.ballot))});
  }
  script.forge_message(0, 4, Heartbeat{election});
  LEMARK_REQUIRE(script.get_status(4).term == status.term &&
                 script.get_counter("rejected_heartbeat_bad_signature") == 1);
}

// Only r0 holds the promotion of r3, so it needs the vote of r3, which alone holds a later term. r3 cannot
// stand, and r2 is behind r0. So r3 must drop that term.
LEMARK_SCENARIO(learner_with_latest_log_does_not_block_election, 5) {
  script.start_cluster(3);
  commit_change(script, old_voters, make_set({3}));
  script.wait_until_converged();
  script.run_for(200ms);
  script.drop_messages<FrameDelivery>(all_replicas, old_voters);
  script.drop_messages<FrameDelivery>(make_set({0}));
  submit_change(script, 0, make_replica_proposal(script.get_cluster(), old_voters | make_set({3}), 0));
  script.wait_for_step(0, Step::stage_quorum);
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  script.wait_for_step(3, Step::accept_frame);
  script.crash_replicas(make_set({1}));
  script.heal_network();
  script.start_processes(make_set({0}));
  script.vouch_for_signers(make_set({0}));
  script.commit_transfer();
}

// As above, but r2 cannot fetch the log of r3 either: it holds an uncommitted entry of a still earlier term.
LEMARK_SCENARIO(learner_that_diverges_from_every_voter_does_not_block_election, 5) {
  script.start_cluster(3);
  commit_change(script, old_voters, make_set({3}));
  script.wait_until_converged();
  script.drop_messages<FrameDelivery>(make_set({2}));
  script.get_host(0).post_call([](Replica& replica) { replica.hand_over_leadership(2, [](const auto&) {}); });
  script.wait_for_step(2, Step::raise_mark);
  script.run_for(20ms);
  script.crash_replicas(make_set({2}));

  script.elect_leader(0);
  script.wait_until_converged(make_set({0, 1, 3}));
  script.run_for(200ms);
  script.drop_messages<FrameDelivery>(make_set({0}));
  submit_change(script, 0, make_replica_proposal(script.get_cluster(), old_voters | make_set({3}), 0));
  script.wait_for_step(0, Step::stage_quorum);
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));

  script.drop_messages<Subscribe>(make_set({2}));
  script.start_processes(make_set({2}));
  script.vouch_for_signers(make_set({2}));
  script.elect_leader(1);
  script.wait_for_step(3, Step::accept_frame);
  script.crash_replicas(make_set({1}));
  script.heal_network();
  script.start_processes(make_set({0}));
  script.vouch_for_signers(make_set({0}));
  script.commit_transfer();
  LEMARK_REQUIRE(script.get_counter("learner_log_yielded") > 0);
}

LEMARK_SCENARIO(saving_the_configuration_history_delays_no_commit, 2) {
  script.start_cluster(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).get_queues().set_stalled(JobQueue::maintenance, true);
  commit_change(script, old_voters, make_set({3}));
  script.commit_transfer();
  SimulatedHost& leader = script.get_host(0);
  const auto path = get_saved_configurations_path(leader.get_options().signer_directory);
  LEMARK_REQUIRE(!leader.get_disk().has_path(path));
  leader.clear_faults();
  script.wait_until([&] { return leader.get_disk().has_path(path); });
}

LEMARK_SCENARIO(barrier_is_repeated_when_change_is_rolled_back, 1) {
  start_with_learners(script);
  script.get_network().isolate_group(make_set({0}));
  begin_swap(script);
  script.drop_messages<FrameDelivery, BarrierReply>(all_replicas);
  script.elect_leader(1);
  script.get_network().unblock_links(all_replicas, all_replicas);
  script.wait_for_step(0, Step::observe_term);
  script.get_host(0).post_call([](Replica& replica) {
    replica.read_balance({"bank02", "EUR"}, [](const auto&) {});
  });
  script.wait_for_step(0, Step::truncate_log);
  script.clear_message_rules();
  script.drop_messages<FrameDelivery>(all_replicas);
  script.wait_for_step(0, Step::confirm_barrier);
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("barrier_repeated_for_new_quorum") > 0);
}

// The heartbeats arrive together, as they do after a pause of r2.
LEMARK_SCENARIO(sender_of_unknown_configuration_is_throttled_only_if_it_withholds_it, 3) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({2}));
  commit_change(script, old_voters, new_voters);
  script.commit_transfer(make_set({0, 1}));
  script.run_for(200ms);
  script.heal_network();
  script.drop_messages<ConfigurationReply>(all_replicas, make_set({2}));
  script.hold_messages<Heartbeat>(make_set({0}), make_set({2}));
  const Packet heartbeat = script.wait_for_held_packets().back();
  const auto deliver_heartbeats = [&] {
    for (int count = 0; count < 500; ++count) script.get_network().inject_packet(heartbeat);
    script.run_for(1s);
  };
  deliver_heartbeats();
  LEMARK_REQUIRE(script.get_counter("peer_throttled") == 0);
  deliver_heartbeats();
  LEMARK_REQUIRE(script.get_counter("peer_throttled") == 1);
}

}  // namespace lemark::simulation
