// An attempt to send a transfer never takes the answer of another attempt for its own.

#include "client/batch_attempts.h"
#include "ledger/batch_summary.h"
#include "unit/payment_history/ledger_pair.h"

namespace lemark {
namespace {

Digest compute_attempt_key(const TransferCondition& condition, uint64_t sequence = 1) {
  return compute_batch_key(
      *make_stream_batch("bank01", {{.condition = condition}}, StreamPosition{1, sequence}));
}

TEST(ConcurrentAttemptTest, OnlyBatchesWithEqualConditionsShareAResult) {
  const PaymentIdentity identity{.fingerprints = {{FingerprintKind::values, 1}}};
  const std::vector<TransferCondition> conditions{{},
                                                  {true},
                                                  {true, identity},
                                                  {true, identity, EntryId{1, 1}},
                                                  {.is_checked = true, .deadline = test_time}};
  std::set<Digest> keys;
  for (const TransferCondition& condition : conditions) {
    EXPECT_TRUE(keys.insert(compute_attempt_key(condition)).second);
    EXPECT_EQ(compute_attempt_key(condition), compute_attempt_key(condition, /*sequence=*/2));
  }
}

TEST(ConcurrentAttemptTest, FinalLeafOfAClaimedOpeningEventIsAReplay) {
  const auto create_leaf = [](LogIndex index, std::string_view reference, Outcome outcome) {
    Leaf leaf;
    leaf.kind = outcome == Outcome::queued ? EntryKind::event : EntryKind::transfer;
    leaf.id = {1, index};
    leaf.body = TransferBody{.fields = {.reference = reference}, .result = {outcome}};
    return leaf;
  };
  BatchAttempts attempts;
  attempts.add_attempt({});
  EXPECT_FALSE(attempts.resolve_replay(create_leaf(1, "queued", Outcome::queued)));
  EXPECT_FALSE(attempts.resolve_replay(create_leaf(2, "queued", Outcome::duplicate)));
  EXPECT_FALSE(attempts.resolve_replay(create_leaf(3, "other", Outcome::settled)));
  EXPECT_TRUE(attempts.resolve_replay(create_leaf(4, "queued", Outcome::settled)));
}

}  // namespace
}  // namespace lemark
