// Who is named for a fork among seven replicas, of which r1 misuses its key.

#include <gtest/gtest.h>

#include "audit/comparison.h"

namespace lemark {
namespace {

constexpr ReplicaSet bad_replica = 0b0000010;
constexpr ReplicaSet first_half = 0b0001101;
constexpr ReplicaSet second_half = 0b1110000;
constexpr Checkpoint common_checkpoint{{1, 10}};

// A ledger that continues common_checkpoint, in `term`, with a checkpoint that `supporters` certify.
AuditedLedger make_branch(Term term, ReplicaId leader, ReplicaSet supporters, ReplicaSet voters) {
  AuditedLedger ledger;
  const Checkpoint checkpoint{{term, 20}, {static_cast<uint8_t>(supporters)}};
  ledger.checkpoints = {{common_checkpoint, first_half | second_half}, {checkpoint, supporters}};
  ElectionCertificate& election = ledger.elections[term];
  election.ballot = {term, leader, common_checkpoint};
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (contains_replica(voters, id)) election.votes.push_back({id});
  }
  return ledger;
}

AuditedLedger make_branch(Term term, ReplicaId leader, ReplicaSet half) {
  return make_branch(term, leader, half | bad_replica, half | bad_replica);
}

void expect_blame(const AuditedLedger& first, const AuditedLedger& second, ReplicaSet culprits,
                  ReplicaSet suspects) {
  for (const Finding& finding : {assign_blame(first, second, 1), assign_blame(second, first, 1)}) {
    EXPECT_EQ(finding.index, common_checkpoint.id.index + 1);
    EXPECT_EQ(finding.culprits, culprits);
    EXPECT_EQ(finding.suspects, suspects);
  }
}

TEST(BlameTest, NamesALeaderThatProposesTwoLogs) {
  const ReplicaSet voters = first_half | second_half | bad_replica;
  expect_blame(make_branch(2, 1, first_half | bad_replica, voters),
               make_branch(2, 1, second_half | bad_replica, voters), bad_replica, 0);
}

TEST(BlameTest, NamesAVoterForTwoCandidates) {
  expect_blame(make_branch(2, 0, first_half), make_branch(2, 4, second_half), bad_replica, 0);
}

TEST(BlameTest, NamesAVoterAgainstItsOwnCoSignature) {
  expect_blame(make_branch(2, 0, first_half), make_branch(3, 4, second_half), bad_replica, 0);
}

TEST(BlameTest, OnlySuspectsIfAnotherTermLiesBetween) {
  expect_blame(make_branch(2, 0, first_half), make_branch(4, 4, second_half), 0, bad_replica);
}

TEST(BlameTest, DoesNotNameSignersWhoseVotesTheLeaderMayHaveAddedLater) {
  const ReplicaSet voters = first_half | second_half | bad_replica;
  expect_blame(make_branch(2, 0, first_half), make_branch(3, 1, second_half | bad_replica, voters), 0,
               first_half | bad_replica);
}

// Appends what `recovery prepare` writes, and a certified checkpoint of the new replica r9.
AuditedLedger recover_branch(AuditedLedger ledger) {
  const Checkpoint resume{{ledger.get_last_checkpoint().id.term, 30}};
  ledger.resume_indexes = {resume.id.index};
  ledger.checkpoints.push_back({resume});
  ledger.checkpoints.push_back({{{9, 33}}, to_replica_set(9)});
  ledger.elections[9] = {{9, 9, resume}, {{9}}};
  return ledger;
}

std::vector<Finding> list_problems(std::vector<AuditedLedger> ledgers) {
  const ConfigurationHistory history{Configuration{}};
  for (AuditedLedger& ledger : ledgers) {
    ledger.history = history;
    ledger.last_index = ledger.commit_index = ledger.get_last_checkpoint().id.index;
  }
  return compare_ledgers(ledgers, {}, history).problems;
}

TEST(BlameTest, DoesNotNameTheLeaderOfTheTermThatARecoveryCutShort) {
  const AuditedLedger salvaged = make_branch(2, 0, first_half);
  AuditedLedger lost = salvaged;
  lost.checkpoints.push_back({{{2, 40}}, first_half | second_half});
  EXPECT_TRUE(list_problems({recover_branch(salvaged), lost}).empty());
}

TEST(BlameTest, NamesAnEquivocationThatPrecedesARecovery) {
  const std::vector<Finding> problems =
      list_problems({recover_branch(make_branch(2, 0, first_half)), make_branch(2, 4, second_half)});
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems.front().culprits, bad_replica);
}

}  // namespace
}  // namespace lemark
