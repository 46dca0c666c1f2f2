// A proof of a fork stops every replica, and nothing else that looks like one does.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

CommitCertificate certify_other_root(CommitCertificate certificate, ReplicaSet signers) {
  certificate.checkpoint.root[0] ^= 1;
  certificate.signatures.clear();
  const std::string text = format_checkpoint_text(test_origin, certificate.checkpoint);
  for (const ReplicaId replica : list_replica_ids(signers))
    certificate.signatures.push_back({replica, make_replica_key(replica).sign_message(to_byte_view(text))});
  return certificate;
}

CommitCertificate commit_and_get_certificate(Script& script) {
  return *script.commit_batch(script.make_batch()).receipts.front().receipts.certificate;
}

void send_fork_report(Script& script, ReplicaId receiver, const ForkReport& report) {
  script.get_host(receiver).post_call(
      [report](Replica& replica) { replica.exchange_fork_report("bank01", report); });
  script.run_for(500ms);
}

// Afterwards it removes the saved proofs, so that the scenario can end with the usual audit.
void require_permanent_stop(Script& script, EntryId committed_id) {
  const ReplicaSet replicas = script.get_cluster().get_replicas();
  for (int start_count = 0; start_count < 2; ++start_count) {
    script.vouch_for_signers(all_replicas);
    for (const ReplicaId replica : list_replica_ids(replicas)) {
      LEMARK_REQUIRE(script.get_status(replica).health_detail.starts_with("the ledger has forked"));
      LEMARK_REQUIRE(!script.read_status(replica, committed_id));
    }
    script.run_for(1s);
    require_group_is_silent(script, replicas);
    script.drop_messages<ForkNotice>(all_replicas);
    script.crash_replicas(all_replicas);
    script.start_processes(all_replicas);
  }
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.run_for(1s);
  for (const ReplicaId replica : list_replica_ids(replicas))
    script.get_host(replica).get_disk().remove_file("/signer/fork-proof");
  script.start_processes(all_replicas);
  script.vouch_for_signers(all_replicas);
}

// Replaces the snapshot signatures that r0 gets by a majority's for another manifest.
void forge_snapshot_mismatch(Script& script) {
  script.get_options().replica.snapshots.interval_entry_count = 400;
  script.start_cluster(3);
  script.hold_messages<SnapshotSignature>(all_replicas);
  script.commit_batch(script.make_batch(400));
  SnapshotId id =
      std::get<SnapshotSignature>(decode_envelope(script.wait_for_held_packets().front().bytes).message)
          .snapshot;
  id.manifest.digest[0] ^= 1;
  for (const ReplicaId sender : {1, 2}) {
    const Signature signature =
        make_replica_key(sender).sign_message(encode_snapshot_statement(test_origin, id));
    script.forge_message(sender, 0, SnapshotSignature{id, signature});
  }
  script.wait_until([&] { return script.get_counter("snapshot_mismatch") == 1; });
}

}  // namespace

LEMARK_SCENARIO(snapshot_mismatch_with_a_fork_proof_is_no_memory_corruption, 1) {
  forge_snapshot_mismatch(script);
  const EntryId id = script.commit_transfer();
  send_fork_report(script, 1, {certify_other_root(commit_and_get_certificate(script), make_set({1, 2}))});
  script.run_for(10s);
  script.clear_message_rules();
  require_permanent_stop(script, id);
}

LEMARK_SCENARIO(snapshot_mismatch_without_a_fork_proof_reloads_the_replica, 1) {
  forge_snapshot_mismatch(script);
  script.hold_messages<CertificateNotice>(make_set({0}));
  try {
    script.run_for(1s);
  } catch (const SimulationFailure&) {
    // The simulator reports a reload as a halt.
  }
  const std::vector<std::string> failures = script.get_cluster().get_context().take_failures();
  LEMARK_REQUIRE(failures.size() == 1 && failures[0].starts_with("r0 halted: this replica's state at index"));
  LEMARK_REQUIRE(std::ranges::any_of(script.wait_for_held_packets(), is_message<CertificateNotice>));
}

// The seeds select a peer or a client as the source, and the latest, a recent or an old checkpoint.
LEMARK_SCENARIO(conflicting_certificate_stops_every_replica, 6) {
  const uint64_t seed = script.get_options().seed;
  script.get_options().replica.frame_cache_bytes = 4096;
  script.start_cluster(5);
  const EntryId id = script.commit_transfer();
  const CommitCertificate other = certify_other_root(commit_and_get_certificate(script), make_set({2, 3, 4}));
  for (int count = 0; count < std::array{0, 1, 200}.at(seed % 3); ++count) script.commit_transfer();
  script.wait_until_converged();
  script.run_for(500ms);
  script.crash_replicas(make_set({3}));
  if (seed % 2 == 0) {
    send_fork_report(script, 1, {other});
  } else {
    script.forge_message(4, 1, CertificateNotice{other});
  }
  script.run_for(1s);
  script.start_processes(all_replicas);
  script.run_for(1s);
  require_permanent_stop(script, id);
}

LEMARK_SCENARIO(conflicting_certificates_beyond_the_commit_stop_every_replica, 1) {
  script.start_cluster(5);
  const EntryId id = script.commit_transfer();
  script.wait_until_converged();
  script.drop_messages<FrameDelivery>(all_replicas, make_set({1}));
  const CommitCertificate certificate = commit_and_get_certificate(script);
  script.forge_message(2, 1, CertificateNotice{certificate});
  script.forge_message(4, 1, CertificateNotice{certify_other_root(certificate, make_set({2, 3, 4}))});
  script.run_for(500ms);
  script.heal_network();
  script.run_for(1s);
  require_permanent_stop(script, id);
}

LEMARK_SCENARIO(proof_from_a_client_stops_the_only_replica, 1) {
  script.start_cluster(1);
  const EntryId id = script.commit_transfer();
  const CommitCertificate certificate = commit_and_get_certificate(script);
  send_fork_report(script, 0,
                   {.proof = find_fork(certificate, certify_other_root(certificate, make_set({0})))});
  const auto record = script.submit_batch(0, script.make_batch());
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts());
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  require_permanent_stop(script, id);
}

LEMARK_SCENARIO(invalid_fork_proof_stops_no_replica, 1) {
  script.start_cluster(5);
  script.get_cluster().get_trace_monitor().excuse_replica(4);
  const CommitCertificate first = commit_and_get_certificate(script);
  const CommitCertificate second = commit_and_get_certificate(script);
  const CommitCertificate minority = certify_other_root(second, make_set({3, 4}));
  send_fork_report(script, 1, {minority});
  for (const ForkProof& proof :
       {*find_fork(second, minority), ForkProof{first, second, first.checkpoint.root},
        ForkProof{second, first, first.checkpoint.root}, ForkProof{second, second, second.checkpoint.root},
        ForkProof{second, second, minority.checkpoint.root}}) {
    send_fork_report(script, 1, {.proof = proof});
    script.forge_message(4, 2, ForkNotice{proof});
  }
  LEMARK_REQUIRE(script.get_counter("fork_proof_invalid") == 6 &&
                 script.get_step_count(2, Step::reject_message) == 5);
  LEMARK_REQUIRE(script.get_counter("fork_detected") == 0);
}

}  // namespace lemark::simulation
