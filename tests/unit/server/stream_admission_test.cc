#include "server/stream_admission.h"

#include <gtest/gtest.h>

#include <deque>

#include "server/request_parsing.h"
#include "service/refusals.h"
#include "testing/test_batch.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

v1::SubmitRequest create_positioned_request(const StreamPosition& position) {
  const SharedBatch batch =
      make_stream_batch("bank01", {{.reference = "first"}, {.reference = "second"}}, position);
  v1::SubmitRequest request;
  request.set_age_ms(0);
  request.set_batch(std::string(to_string_view(batch->encoded.get_view())));
  return request;
}

// The controller refuses one request of `stream_`. The queue is then emptied, so the controller itself would
// admit every later request.
class StreamAdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    request_.set_age_ms(0);
    std::deque<AdmissionController::Ticket> tickets;
    for (const Duration end_time = now_ + 1s; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < 2; ++count) tickets.emplace_back(controller_, &account_, now_);
      tickets.front().record_departure(now_);
      tickets.pop_front();
    }
    retry_delay_ = stream_.find_retry_delay(request_, /*is_refusable=*/true, now_).value_or(Duration());
    ASSERT_GE(retry_delay_, AdmissionController::min_retry_delay);
  }

  bool is_refused_out_of_order(const StreamPosition& position) {
    return stream_.find_order_refusal(create_positioned_request(position), now_ + retry_delay_).has_value();
  }

  AdmissionController controller_;
  AdmissionController::Account account_;
  StreamAdmission stream_{controller_, account_};
  v1::SubmitRequest request_;
  Duration now_ = 1h;
  Duration retry_delay_{};
};

TEST_F(StreamAdmissionTest, RefusesLaterRequestsUntilTheRetryDelayEnds) {
  const Duration retry_time = now_ + retry_delay_;
  EXPECT_EQ(stream_.find_retry_delay(request_, /*is_refusable=*/true, now_), retry_delay_);
  EXPECT_EQ(stream_.find_retry_delay(request_, /*is_refusable=*/false, retry_time - 5ms), 5ms);
  EXPECT_EQ(stream_.find_retry_delay(request_, /*is_refusable=*/true, retry_time - 1us), 1us);
  EXPECT_EQ(stream_.find_retry_delay(request_, /*is_refusable=*/true, retry_time), std::nullopt);
}

TEST_F(StreamAdmissionTest, RetryDelayDoesNotApplyWithoutAge) {
  request_.clear_age_ms();
  EXPECT_EQ(stream_.find_retry_delay(request_, /*is_refusable=*/true, now_), std::nullopt);
}

TEST_F(StreamAdmissionTest, RetryDelayDoesNotApplyToAnotherStream) {
  StreamAdmission other_stream(controller_, account_);
  EXPECT_EQ(other_stream.find_retry_delay(request_, /*is_refusable=*/true, now_), std::nullopt);
}

TEST_F(StreamAdmissionTest, SuccessorsOfARefusedBatchAreOutOfOrderAfterTheRetryDelay) {
  stream_.record_refusal(create_positioned_request({1, 5, true}));
  const v1::SubmitRequest successor = create_positioned_request({1, 6, true});
  EXPECT_FALSE(stream_.find_order_refusal(successor, now_ + retry_delay_ - 1us));
  const SubmitUpdate refusal =
      stream_.find_order_refusal(successor, now_ + retry_delay_).value_or(SubmitUpdate());
  EXPECT_TRUE(refusal.is_final);
  ASSERT_EQ(refusal.skipped_transfers.size(), 2);
  EXPECT_EQ(refusal.skipped_transfers[1].offset, 1);
  EXPECT_EQ(refusal.skipped_transfers[1].reason, SkipReason::out_of_order);
  EXPECT_TRUE(is_refused_out_of_order({1, 7, true}));
  EXPECT_FALSE(is_refused_out_of_order({1, 8, false}));
  EXPECT_FALSE(is_refused_out_of_order({1, 9, true}));
  EXPECT_FALSE(is_refused_out_of_order({2, 6, true}));
}

TEST_F(StreamAdmissionTest, RefusedBatchesAreAdmittedWhenResentInOrder) {
  for (const uint64_t sequence : {5, 6, 7})
    stream_.record_refusal(create_positioned_request({1, sequence, true}));
  for (const uint64_t sequence : {5, 6, 7}) {
    EXPECT_TRUE(is_refused_out_of_order({1, 8, true}));
    EXPECT_FALSE(is_refused_out_of_order({1, sequence, true}));
    stream_.record_admission(create_positioned_request({1, sequence, true}));
  }
  EXPECT_FALSE(is_refused_out_of_order({1, 8, true}));
}

TEST_F(StreamAdmissionTest, AdmissionOfACompressedBatchClearsTheRefusals) {
  stream_.record_refusal(create_positioned_request({1, 5, true}));
  request_.set_uncompressed_size(1000);
  stream_.record_admission(request_);
  EXPECT_FALSE(is_refused_out_of_order({1, 6, true}));
}

TEST_F(StreamAdmissionTest, PredecessorsAreCheckedOnlyAfterARetryableRefusal) {
  stream_.record_update({.is_final = true}, now_);
  stream_.record_update(create_refusal({ErrorCode::bad_signature, "forged"}), now_);
  EXPECT_FALSE(stream_.checks_predecessors(now_));
  for (const SubmitUpdate& update :
       {create_refusal({ErrorCode::overloaded, "full"}),
        create_refusal({ErrorCode::unavailable, "cancelled"}), create_out_of_order_refusal(1)}) {
    stream_.record_update(update, now_);
    EXPECT_TRUE(stream_.checks_predecessors(now_ + AdmissionController::max_retry_delay));
    now_ += 2 * AdmissionController::max_retry_delay;
    EXPECT_FALSE(stream_.checks_predecessors(now_));
  }
}

TEST(BatchPositionTest, TruncatedBatchHasNoPositionOrTheSignedOne) {
  const StreamPosition position{1, 5, true};
  const v1::SubmitRequest request = create_positioned_request(position);
  const ByteView batch = to_byte_view(request.batch());
  EXPECT_TRUE(peek_batch_position(batch));
  EXPECT_FALSE(peek_batch_position(batch.first(batch.size() / 2)));
  for (size_t size = 0; size <= batch.size(); ++size)
    EXPECT_EQ(peek_batch_position(batch.first(size)).value_or(BatchPosition{position}).position, position);
}

}  // namespace
}  // namespace lemark
