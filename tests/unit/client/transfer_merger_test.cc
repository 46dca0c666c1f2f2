#include "client/transfer_merger.h"

#include <gmock/gmock.h>

#include "testing/test_genesis.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

class TransferMergerTest : public testing::Test {
 protected:
  ~TransferMergerTest() override {
    connections_.get_executor().post_task([this] { connections_.close_connections(); });
    connections_.get_executor().wait_until_idle();
  }

  void submit_transfer(const TransferRequest& transfer) {
    merger_.submit_transfer(transfer,
                            [this](const Result<TransferAnswer>& result) {
                              answers_.push_back(std::get<TransferAnswer>(result));
                            },
                            {});
  }

  MockCluster cluster_;
  const TransferRequest transfer_ = make_transfer("a");
  const TransferAnswer final_answer_ = cluster_.create_client()->submit_transfer(transfer_);
  Connections connections_{cluster_.get_context(), "bank01", make_test_key("bank01"), {}};
  std::deque<Callback<TransferAnswer>> requests_;
  CallRelations relations_;  // Of the latest request.
  std::vector<TransferAnswer> answers_;
  TransferMerger merger_{
      connections_, /*has_created_at=*/true,
      [this](const TransferRequest&, Callback<TransferAnswer> callback, TimePoint, CallRelations relations) {
        requests_.push_back(std::move(callback));
        relations_ = std::move(relations);
      }};
};

TEST_F(TransferMergerTest, OpenAnswerReachesOnlyTheCallsThatPrecedeItsRequest) {
  TransferAnswer open_answer = final_answer_;
  open_answer.payment_state = PaymentState::queued;
  for (int count = 0; count < 3; ++count) submit_transfer(transfer_);
  requests_.at(0)(open_answer);
  EXPECT_EQ(answers_.size(), 1);
  submit_transfer(transfer_);
  requests_.at(1)(open_answer);
  EXPECT_EQ(answers_.size(), 3);
  requests_.at(2)(final_answer_);
  ASSERT_EQ(answers_.size(), 4);
  EXPECT_FALSE(answers_.back().is_open());
}

TEST_F(TransferMergerTest, RepetitionThatHasExtendedTheRequestGetsItsDuplicateEntryAsNoReplay) {
  TransferRequest conflict = transfer_;
  ++conflict.amount_minor;
  const TransferAnswer rejection = cluster_.create_client()->submit_transfer(conflict);
  ASSERT_TRUE(is_rejected_as_duplicate(rejection));
  merger_.submit_transfer(conflict, [](const Result<TransferAnswer>&) {}, {});
  submit_transfer(conflict);
  ASSERT_TRUE(relations_.extend_request({ErrorCode::unavailable, "timed out"}, Clock::now()));
  TransferAnswer answer = rejection;
  answer.is_replay = false;
  requests_.at(0)(answer);
  EXPECT_EQ(requests_.size(), 1);
  ASSERT_EQ(answers_.size(), 1);
  EXPECT_FALSE(answers_.front().is_replay);
}

TEST_F(TransferMergerTest, CallWithAnotherConditionOrContentHasItsOwnRequest) {
  TransferRequest checked = transfer_;
  checked.condition.is_checked = true;
  TransferRequest larger = transfer_;
  ++larger.amount_minor;
  for (const TransferRequest& transfer : {transfer_, checked, larger, transfer_}) submit_transfer(transfer);
  EXPECT_EQ(requests_.size(), 3);
}

}  // namespace
}  // namespace lemark
