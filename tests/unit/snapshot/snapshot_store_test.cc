#include "snapshot/snapshot_store.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

const Configuration& get_genesis() {
  static const Configuration genesis = make_test_genesis(3, 2);
  return genesis;
}

ControlEntry make_attestation_entry(const SnapshotId& id, ReplicaId signer_count) {
  SnapshotAttestation attestation{id};
  for (ReplicaId replica = 0; replica < signer_count; ++replica) {
    attestation.signatures.push_back(
        {replica, make_replica_key(replica).sign_message(encode_snapshot_statement(test_origin, id))});
  }
  return {EntryKind::snapshot, encode_fields(attestation)};
}

// A ledger that commits every frame at once, with its snapshot store.
struct SnapshotFixture {
  explicit SnapshotFixture(FileSystem& file_system, uint64_t hash_seed = 1)
      : store(file_system, "/snapshots"), ledger(get_genesis(), hash_seed) {}

  FrameOutput commit_frame(const std::vector<ControlEntry>& entries,
                           const std::vector<SharedBatch>& batches) {
    FrameOutput output = ledger.execute_frame({1, test_time, entries, batches, true});
    ledger.commit_through(ledger.get_tree().get_size() - 1);
    return output;
  }

  Checkpoint compute_checkpoint() const {
    const MerkleTree& tree = ledger.get_tree();
    return {{1, tree.get_size() - 1}, compute_root(tree.get_node_reader(), tree.get_size())};
  }

  // Settles one transfer, and returns the certified snapshot after it without saving it.
  CertifiedSnapshot take_snapshot(const std::string& reference) {
    commit_frame({{EntryKind::snapshot}}, {make_test_batch("bank01", {{.reference = reference}})});
    const Checkpoint checkpoint = compute_checkpoint();
    const BuiltSnapshot built = store.build_snapshot({checkpoint}, ledger.take_deltas().at(0));
    ledger.replace_stored_references(built.references);
    const FrameOutput output = commit_frame({make_attestation_entry(built.snapshot->id, 2)}, {});
    const NodeReader read_node = ledger.get_tree().get_node_reader();
    const uint64_t size = ledger.get_tree().get_size();
    return {built.snapshot,
            {to_bytes(output.leaves.get_leaf(0)), build_inclusion_proof(read_node, output.first_index, size),
             make_test_certificate(compute_checkpoint(), 0b011),
             make_replica_key(0).sign_message(encode_proposal_statement(test_origin, checkpoint))}};
  }

  SnapshotStore store;
  Ledger ledger;
};

struct FileSystemHolder {
  SimulatedFileSystem file_system{1};
};

struct SnapshotStoreTest : testing::Test, FileSystemHolder, SnapshotFixture {
  SnapshotStoreTest() : SnapshotFixture(file_system) {}
};

TEST_F(SnapshotStoreTest, DigestDependsNeitherOnTheHashSeedNorOnARestore) {
  SimulatedFileSystem other_file_system(2);
  SnapshotFixture other(other_file_system, 99);
  for (int round = 0; round < 20; ++round) {
    const CertifiedSnapshot certified = other.take_snapshot(std::to_string(round));
    ASSERT_EQ(take_snapshot(std::to_string(round)).snapshot->id, certified.snapshot->id);
    other.store.save_certified(certified);
    LoadedSnapshot loaded = other.store.load_snapshot(certified.snapshot, round);
    other.ledger = std::move(loaded.ledger);
    other.store.reset_builder(std::move(loaded.builder_state));
    other.commit_frame({make_attestation_entry(certified.snapshot->id, 2)}, {});
  }
}

TEST_F(SnapshotStoreTest, AccountLimitHoldsAfterARollbackAndARestore) {
  const auto make_opening = [](const std::string& reference, const std::string& account) {
    return make_account_operation(Operation::open_account, reference, account);
  };
  const auto open_account = [&](const std::string& reference, const std::string& account) {
    const std::vector batches{
        make_test_batch(get_account_owner(account), {make_opening(reference, account)})};
    return ledger.execute_frame({1, test_time, {}, batches}).results.at(0).result.outcome;
  };
  static_assert(max_accounts_per_member > 1'000'000);
  for (size_t count = get_genesis().members[0].debit_caps.size(); count < max_accounts_per_member - 1;) {
    std::vector<TestTransfer> openings;
    for (; openings.size() < 1024 && count < max_accounts_per_member - 1; ++count)
      openings.push_back(make_opening(std::to_string(count), fmt::format("bank01/{}", count)));
    commit_frame({}, {make_test_batch("bank01", openings)});
  }

  const LogIndex commit_index = ledger.get_tree().get_size() - 1;
  EXPECT_EQ(open_account("a", "bank01/rolled-back"), Outcome::settled);
  EXPECT_EQ(open_account("b", "bank01/last"), Outcome::account_limit_reached);
  ledger.roll_back_to(commit_index);
  EXPECT_EQ(open_account("b", "bank01/last"), Outcome::settled);

  ledger = store.load_snapshot(take_snapshot("transfer").snapshot, 2).ledger;
  EXPECT_EQ(open_account("c", "bank01/excess"), Outcome::account_limit_reached);
  EXPECT_EQ(open_account("d", "bank01/last"), Outcome::settled);
  EXPECT_EQ(open_account("e", "bank02/first"), Outcome::settled);
  ledger.commit_through(ledger.get_tree().get_size() - 1);
  EXPECT_FALSE(ledger.find_committed_account("bank01/excess", "EUR"));
}

TEST_F(SnapshotStoreTest, LaterSnapshotKeepsTheLoadedFilters) {
  const SharedSnapshot first = take_snapshot("a").snapshot;
  const SharedSnapshot second = take_snapshot("b").snapshot;
  store.reset_builder({});
  LoadedSnapshot loaded = store.load_snapshot(first, 1);
  const RunTree::RunList first_runs = loaded.builder_state.runs.list_runs();
  store.reset_builder(std::move(loaded.builder_state));

  const RunTree::RunList second_runs = store.load_snapshot(second, 1).builder_state.runs.list_runs();
  ASSERT_EQ(second_runs.size(), 2);
  EXPECT_EQ(&second_runs.front()->load_filter(), &first_runs.at(0)->load_filter());
}

TEST_F(SnapshotStoreTest, AttestationOfAMinorityIsAnInvalidEntry) {
  const SnapshotId id = take_snapshot("a").snapshot->id;
  EXPECT_ERROR(commit_frame({make_attestation_entry(id, 1)}, {}), invalid_argument, "fewer than a majority");
}

TEST_F(SnapshotStoreTest, ManifestNeedsACertificateThatCoversItsEntry) {
  const CertifiedSnapshot certified = take_snapshot("a");
  const Bytes encoded = encode_manifest(certified.snapshot->manifest);
  EXPECT_EQ(
      verify_manifest(ConfigurationHistory(get_genesis()), certified.proof, encoded).summary.last_id.index,
      3);

  Manifest forged = certified.snapshot->manifest;
  forged.references.runs.clear();
  EXPECT_ERROR(verify_manifest(ConfigurationHistory(get_genesis()), certified.proof, encode_manifest(forged)),
               bad_signature, "digest");
  EXPECT_ERROR(verify_manifest(ConfigurationHistory(make_test_genesis(3, 3)), certified.proof, encoded),
               bad_signature, "genesis");
  SnapshotProof proof = certified.proof;
  proof.proposal_signature[0] ^= 1;
  EXPECT_THROW(verify_manifest(ConfigurationHistory(get_genesis()), proof, encoded), Error);
  proof = certified.proof;
  proof.certificate.signatures.pop_back();
  EXPECT_THROW(verify_manifest(ConfigurationHistory(get_genesis()), proof, encoded), Error);
  proof.certificate = take_snapshot("b").proof.certificate;
  EXPECT_THROW(verify_manifest(ConfigurationHistory(get_genesis()), proof, encoded), Error);
}

TEST_F(SnapshotStoreTest, KeepsOnlyThePiecesOfReferencedSnapshots) {
  SharedSnapshot first = take_snapshot("a").snapshot;
  const CertifiedSnapshot second = take_snapshot("b");
  store.remove_unused_pieces();
  EXPECT_TRUE(store.list_missing_pieces(*first).empty());
  first = nullptr;
  store.remove_unused_pieces();
  EXPECT_EQ(file_system.list_directory("/snapshots/pieces").size(),
            second.snapshot->manifest.list_pieces().size() + 1);
}

TEST_F(SnapshotStoreTest, SubstitutedReferencesAnswerNoReadAndEndAtARollback) {
  SimulatedFileSystem peer_file_system{2};
  SnapshotFixture peer(peer_file_system);
  peer.take_snapshot("first");
  const std::vector<ControlEntry> entries{{EntryKind::snapshot}};
  const std::vector batches{make_test_batch("bank01", {{.reference = "first"}})};
  ledger.execute_frame({1, test_time, entries, batches, true});
  ledger.substitute_stored_references(peer.ledger.get_stored_references(), ledger.get_tree().get_size() - 1);
  EXPECT_THROW(ledger.find_reference("bank01", "first"), Error);

  ledger.roll_back_to(0);
  EXPECT_EQ(commit_frame(entries, batches).results.at(0).disposition, Disposition::appended);
}

TEST_F(SnapshotStoreTest, RestoresAccountsOfSeveralGroups) {
  constexpr size_t account_count = AccountImage::group_account_count + 10;
  std::vector<TestTransfer> transfers;
  for (size_t label = 0; label < account_count; ++label) {
    transfers.push_back(make_account_operation(Operation::open_account, std::to_string(label),
                                               fmt::format("bank01/{}", label)));
    if (transfers.size() == max_batch_transfer_count || label + 1 == account_count) {
      commit_frame({}, {make_test_batch("bank01", std::exchange(transfers, {}))});
    }
  }
  const SharedSnapshot first = take_snapshot("a").snapshot;
  const std::string last_account = fmt::format("bank01/{}", account_count - 1);
  commit_frame({}, {make_test_batch("bank01", {make_transfer("b", "bank01", last_account, 7)})});
  const SharedSnapshot second = take_snapshot("c").snapshot;

  EXPECT_EQ(second->manifest.account_groups.at(1).names, first->manifest.account_groups.at(1).names);
  const Ledger restored = store.load_snapshot(second, 5).ledger;
  EXPECT_EQ(restored.find_committed_account(last_account, "EUR")->balance_minor, 7);
  EXPECT_EQ(restored.find_committed_account("bank01", "EUR")->balance_minor, -207);
  EXPECT_EQ(restored.find_reference("bank01", "0"), 1);
}

// The eighth snapshot compacts the root of the run tree.
struct CompactionScenario : SnapshotFixture {
  explicit CompactionScenario(SimulatedFileSystem& disk) : SnapshotFixture(disk), file_system(disk) {
    while (saved_count < 7) run();
  }
  void run() {
    store.save_certified(take_snapshot(std::to_string(saved_count)));
    ++saved_count;
    store.remove_unused_pieces();
  }
  void check() const {
    SnapshotStore reopened(file_system, "/snapshots");
    const Ledger restored =
        reopened.load_snapshot(reopened.read_certified(get_genesis()).value().snapshot, 1).ledger;
    const uint64_t transfer_count = restored.find_committed_account("bank02", "EUR")->sequence;
    EXPECT_GE(transfer_count, saved_count);
    for (uint64_t offset = 0; offset < transfer_count; ++offset) {
      EXPECT_TRUE(restored.find_reference("bank01", std::to_string(offset)));
    }
  }

  SimulatedFileSystem& file_system;
  uint64_t saved_count = 0;
};

TEST(SnapshotFaultTest, FaultAtAnyCallLeavesACompleteSnapshot) { run_fault_sweep<CompactionScenario>(1); }

}  // namespace
}  // namespace lemark
