// Who is named for a fork among seven replicas, of which r1 misuses its key.

#include <gtest/gtest.h>

#include "tools/audit/comparison.h"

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

}  // namespace
}  // namespace lemark
