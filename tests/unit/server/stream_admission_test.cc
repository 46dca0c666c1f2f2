#include "service/stream_admission.h"

#include <gtest/gtest.h>

#include <deque>

#include "server/request_parsing.h"
#include "service/refusals.h"
#include "testing/test_batch.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

using enum StreamAdmission::Decision;

// The origin is overloaded, and `stream_` has been paused at `pause_time_`.
class StreamAdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const Duration end_time = now_ + 1s; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < 2; ++count) tickets_.emplace_back(controller_, &account_, now_, now_);
      tickets_.front().record_departure(now_);
      tickets_.pop_front();
    }
    pause_time_ = now_;
    ASSERT_TRUE(stream_.try_pause_stream(now_, now_));
  }

  void start_turn(Duration pause_duration) {
    now_ += pause_duration;
    stream_.start_turn(now_);
  }

  // Requires that the stream is not paused for the request's message.
  StreamAdmission::Decision send_request(const std::optional<StreamPosition>& position, Duration arrival_time,
                                         std::optional<Duration> timeout = 10s) {
    EXPECT_FALSE(stream_.try_pause_stream(arrival_time, now_));
    request_.arrival_time = arrival_time;
    request_.deadline = StreamAdmission::compute_deadline(arrival_time, timeout);
    request_.find_position = [position] { return position; };
    return stream_.decide_request(request_, now_);
  }

  StreamAdmission::Decision send_waiting_request(const std::optional<StreamPosition>& position,
                                                 std::optional<Duration> timeout = 10s) {
    return send_request(position, pause_time_, timeout);
  }

  AdmissionController controller_;
  AdmissionController::Account account_;
  std::deque<AdmissionController::Ticket> tickets_;
  StreamAdmission stream_{controller_, account_};
  Duration age_{};
  StreamAdmission::Request request_{.get_age = [this] { return age_; }};
  Duration now_ = 1h;
  Duration pause_time_{};
};

TEST_F(StreamAdmissionTest, TurnAdmitsEverythingThatHasArrivedBeforeIt) {
  start_turn(100ms);
  for (uint64_t sequence = 1; sequence <= 1000; ++sequence)
    ASSERT_EQ(send_waiting_request({{1, sequence, true}}), admitted);
  EXPECT_TRUE(stream_.try_pause_stream(now_ + 1ms, now_ + 1ms));
}

TEST_F(StreamAdmissionTest, RequestWithoutPositionIsRefusedAfterALongPauseOrBehindAFullQueue) {
  start_turn(StreamAdmission::max_pause_duration);
  EXPECT_EQ(send_waiting_request({}), overloaded);
  request_.is_refusable = false;
  EXPECT_EQ(send_waiting_request({}, std::nullopt), admitted);
  request_.is_refusable = true;
  tickets_.clear();
  EXPECT_EQ(send_waiting_request({}, std::nullopt), overloaded);
  EXPECT_EQ(send_request({}, pause_time_ + 1ms, std::nullopt), admitted);
  EXPECT_EQ(send_waiting_request({}), admitted);
}

TEST_F(StreamAdmissionTest, AdmitsOlderRequestsFirst) {
  std::array<int, 3> admitted_counts{};
  for (int turn = 0; turn < 40; ++turn) {
    ASSERT_FALSE(controller_.select_account({}, now_));  // Keeps the origin overloaded.
    while (tickets_.size() > 50) tickets_.pop_front();
    pause_time_ = now_;
    start_turn(100ms);
    if (turn == 20) admitted_counts = {};
    for (int count = 0; count < 400; ++count) {
      age_ = 1s * (count % 3 + 1);
      if (send_request({}, pause_time_ + 250us * count) != admitted) continue;
      tickets_.emplace_back(controller_, &account_, now_, now_);
      ++admitted_counts[count % 3];
    }
  }
  EXPECT_LT(admitted_counts[0] + admitted_counts[1], 300);
  EXPECT_GT(admitted_counts[2], 1500);
}

TEST_F(StreamAdmissionTest, SuccessorsOfARefusedBatchAreOutOfOrder) {
  start_turn(100ms);
  EXPECT_EQ(send_waiting_request({{1, 5, true}}, 50ms), overloaded);
  EXPECT_EQ(send_waiting_request({{1, 6, true}}), out_of_order);
  EXPECT_EQ(send_waiting_request({{1, 7, true}}), out_of_order);
  EXPECT_EQ(send_waiting_request({{1, 8, false}}), admitted);
  EXPECT_EQ(send_waiting_request({{1, 9, true}}), admitted);
  EXPECT_EQ(send_waiting_request({{1, 10, true}}, 50ms), overloaded);
  EXPECT_EQ(send_waiting_request({{2, 11, true}}), admitted);
}

TEST_F(StreamAdmissionTest, RefusedBatchesAreAdmittedWhenResentInOrder) {
  start_turn(100ms);
  for (const uint64_t sequence : {5, 6, 7})
    ASSERT_NE(send_waiting_request({{1, sequence, true}}, 50ms), admitted);
  for (const uint64_t sequence : {5, 6, 7}) {
    EXPECT_EQ(send_waiting_request({{1, 8, true}}), out_of_order);
    EXPECT_EQ(send_request({{1, sequence, true}}, now_), admitted);
  }
  EXPECT_EQ(send_waiting_request({{1, 8, true}}), admitted);
}

TEST_F(StreamAdmissionTest, AdmissionWithoutPositionClearsTheRefusals) {
  tickets_.clear();
  start_turn(100ms);
  EXPECT_EQ(send_waiting_request({{1, 5, true}}, 50ms), overloaded);
  EXPECT_EQ(send_waiting_request({}), admitted);
  EXPECT_EQ(send_waiting_request({{1, 6, true}}), admitted);
}

TEST_F(StreamAdmissionTest, TurnLastsUntilTheSuccessorsAreSignedAgainAndExtendsTheirTimeouts) {
  start_turn(100ms);
  EXPECT_EQ(send_waiting_request({{1, 5, true}}, 50ms), overloaded);
  for (const uint64_t sequence : {6, 7}) ASSERT_EQ(send_waiting_request({{1, sequence, true}}), out_of_order);
  now_ += 20ms;
  EXPECT_EQ(send_request({{1, 8, false}}, now_, 1ms), admitted);
  EXPECT_EQ(request_.deadline, now_ + StreamAdmission::min_turn_timeout);
  EXPECT_EQ(send_request({{1, 9, true}}, now_), admitted);
  EXPECT_TRUE(stream_.try_pause_stream(now_, now_));
}

TEST_F(StreamAdmissionTest, UnusedReservationsEndWithTheTurn) {
  start_turn(100ms);
  EXPECT_EQ(send_waiting_request({{1, 5, true}}, 50ms), overloaded);
  EXPECT_EQ(send_waiting_request({{1, 6, true}}), out_of_order);
  now_ += StreamAdmission::max_turn_duration;
  EXPECT_TRUE(stream_.try_pause_stream(now_, now_));
}

TEST_F(StreamAdmissionTest, PredecessorsAreCheckedOnlyAfterARetryableRefusal) {
  stream_.record_update({.is_final = true}, now_);
  stream_.record_update(create_refusal({ErrorCode::bad_signature, "forged"}), now_);
  EXPECT_FALSE(stream_.checks_predecessors(now_));
  for (const SubmitUpdate& update :
       {create_refusal({ErrorCode::overloaded, "full"}),
        create_refusal({ErrorCode::unavailable, "cancelled"}), create_out_of_order_refusal(1)}) {
    stream_.record_update(update, now_);
    EXPECT_TRUE(stream_.checks_predecessors(now_ + 1s));
    now_ += 2s;
    EXPECT_FALSE(stream_.checks_predecessors(now_));
  }
}

TEST(BatchPositionTest, TruncatedBatchHasNoPositionOrTheSignedOne) {
  const StreamPosition position{1, 5, true};
  const SharedBatch signed_batch =
      make_stream_batch("bank01", {{.reference = "first"}, {.reference = "second"}}, position);
  const ByteView batch = signed_batch->encoded.get_view();
  EXPECT_TRUE(peek_batch_position(batch));
  EXPECT_FALSE(peek_batch_position(batch.first(batch.size() / 2)));
  for (size_t size = 0; size <= batch.size(); ++size)
    EXPECT_EQ(peek_batch_position(batch.first(size)).value_or(BatchPosition{position}).position, position);
}

}  // namespace
}  // namespace lemark
