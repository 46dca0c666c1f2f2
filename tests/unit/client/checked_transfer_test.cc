#include "client/reference_hold.h"
#include "testing/error_matchers.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

class CheckedTransferTest : public testing::Test {
 protected:
  CheckedTransferTest() { cluster_.set_nearest_replica(0); }

  static PaymentIdentity make_identity(ShortDigest message_digest) {
    return {
        .message_key = 7, .message_digest = message_digest, .fingerprints = {{FingerprintKind::values, 9}}};
  }

  // A history with candidates at the indexes 10, 20 and 30, in pages of 20 entries.
  static PaymentAnswer find_payments(const PaymentQuery& query) {
    const PaymentIdentity identity = make_identity(1);
    if (query.first_index > 20) return {{{30, identity}}, {1, 40}, 40};
    return {{{10, identity}, {20, identity}}, {1, 20}, 40};
  }

  void expect_complete_search(const std::function<void(PaymentAnswer&)>& edit_nearest_answer) {
    for (const ReplicaId replica : {1, 2}) cluster_.set_behavior(replica, {.find_payments = find_payments});
    const auto find_false_payments = [edit_nearest_answer](const PaymentQuery& query) {
      PaymentAnswer answer = find_payments(query);
      edit_nearest_answer(answer);
      return answer;
    };
    cluster_.set_behavior(0, {.find_payments = find_false_payments});
    const PaymentAnswer answer = client_->find_payments({.payments = {{make_identity(3)}}});
    EXPECT_TRUE(std::ranges::equal(answer.candidates, std::array<LogIndex, 3>{10, 20, 30}, {},
                                   &PaymentCandidate::index));
    EXPECT_EQ(answer.searched_id.index, 40);
  }

  MockCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
};

TEST_F(CheckedTransferTest, UuidIsAReplayWithAnyTimeAndSpellingAndOtherContentIsADuplicate) {
  const TransferAnswer original =
      client_->submit_transfer(make_transfer("0a1b2c3d-0000-4000-8000-00000000000a"));
  TransferRequest retry = make_transfer(" 0A1B2C3D-0000-4000-8000-00000000000A");
  const TransferAnswer replay = client_->submit_transfer(retry);
  EXPECT_TRUE(!original.is_replay && replay.is_replay && replay.id == original.id);
  ++retry.amount_minor;
  const TransferAnswer duplicate = client_->submit_transfer(retry);
  EXPECT_TRUE(is_rejected_as_duplicate(duplicate) && !duplicate.is_replay);
  const TransferAnswer repeated = client_->submit_by_reference(retry);
  EXPECT_TRUE(repeated.is_replay && repeated.id == duplicate.id);
}

TEST_F(CheckedTransferTest, CallerResolvesTheSkipsOfATransferWithAnIdentity) {
  TransferRequest transfer = make_transfer("a");
  transfer.condition.identity = make_identity(1);
  const Receipt original = client_->submit_transfer(transfer).receipt.value();
  ++transfer.created_at;
  const TransferAnswer used = client_->submit_transfer(transfer);
  EXPECT_EQ(used.skip_reason, SkipReason::reference_used);
  EXPECT_TRUE(used.is_replay_of(original));

  transfer.reference = "b";
  transfer.condition.identity = make_identity(3);
  EXPECT_EQ(client_->submit_transfer(transfer).skip_reason, SkipReason::search_required);
  transfer.condition.duplicate_of = original.get_index();
  EXPECT_ERROR(client_->submit_transfer(transfer), invalid_argument, "requires searched_id");
  transfer.condition.searched_id = original.get_leaf().id;
  EXPECT_TRUE(is_rejected_as_duplicate(client_->submit_transfer(transfer)));
}

TEST_F(CheckedTransferTest, SubmissionAndLookupShareOneTimeout) {
  client_->submit_by_reference(make_transfer("a"));
  const auto start_time = std::chrono::steady_clock::now();
  const auto refuse_batch = [start_time] {
    const bool is_early = std::chrono::steady_clock::now() < start_time + 2s;
    return is_early ? std::optional(Error(ErrorCode::unavailable, "no majority")) : std::nullopt;
  };
  for (const ReplicaId replica : {0, 1, 2})
    cluster_.set_behavior(
        replica, {.refuse_batch = refuse_batch, .edit_read_response = &v1::ReadResponse::clear_answers});
  EXPECT_ERROR(cluster_.create_client({.timeout = 4s})->submit_by_reference(make_transfer("a")), unavailable,
               "timed out");
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 5800ms);
}

TEST(ReferenceHoldTest, HoldOfAPostdatedTransferIsNotPostdated) {
  const Timestamp hold_time = create_hold_request("bank01", {.created_at = UINT64_MAX}).created_at;
  EXPECT_LE(hold_time, get_current_timestamp());
  EXPECT_EQ(create_hold_request("bank01", {.created_at = 7}).created_at, 7);
}

TEST_F(CheckedTransferTest, OneReplicaCannotFalsifyASearch) {
  expect_complete_search([](PaymentAnswer&) {});
  expect_complete_search([](PaymentAnswer& answer) { answer.candidates.pop_back(); });
  expect_complete_search([](PaymentAnswer& answer) { answer.candidates.front().index -= 1; });
  expect_complete_search([](PaymentAnswer& answer) { answer = {{}, {1, 5}, 5}; });
  expect_complete_search(
      [](PaymentAnswer& answer) { answer.commit_index = answer.searched_id.index = 1000; });
}

}  // namespace
}  // namespace lemark
