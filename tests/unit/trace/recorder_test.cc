#include "model/checked_trace_sink.h"
#include "model/table.h"
#include "testing/error_matchers.h"
#include "unit/trace/trace_files.h"

namespace lemark {
namespace {

using RecorderTest = TraceFileTest;

const TraceEvent restart_event{Step::restart, 6, {0, no_replica}, {}, {7, 1, 1}};
// A follower cannot step down.
const TraceEvent illegal_event{Step::step_down, 0, {}, {}, {7, 2, 2}};
// No search has preceded it.
const TraceEvent illegal_answer_event{Step::answer_expired, 1, {5}, {}, {7, 2, 2}};

TEST_F(RecorderTest, HaltsAtAnIllegalStepUntilAnOperatorAcknowledges) {
  int halt_count = 0;
  const TraceRecorderOptions options{
      .directory = directory_, .anchor_path = anchor_path_, .replica = 3, .before_halt = [&] {
        ++halt_count;
      }};
  EXPECT_ERROR(acknowledge_halt(directory_), not_found, "has not halted");
  {
    TraceRecorder recorder(options, make_replica_key(3));
    recorder.record_event(restart_event);
    EXPECT_THAT([&] { recorder.record_event(illegal_event); },
                ::testing::ThrowsMessage<LocalFailure>(::testing::HasSubstr("replicas[3].role = FOLLOWER")));
    EXPECT_THAT([&] { recorder.record_event(restart_event); },
                ::testing::ThrowsMessage<LocalFailure>(::testing::HasSubstr("step_down()")));
  }
  EXPECT_EQ(halt_count, 1);
  EXPECT_EQ(read_trace().events.back().step, Step::step_down);
  EXPECT_ERROR(TraceRecorder(options, make_replica_key(3)), corrupt_data, "lemark trace acknowledge");
  EXPECT_THAT(acknowledge_halt(directory_), ::testing::HasSubstr("replicas[self].role != FOLLOWER"));
  TraceRecorder(options, make_replica_key(3)).record_event(restart_event);
}

TEST_F(RecorderTest, DescribesAnIllegalAnswerWithoutRecordingIt) {
  TraceRecorder recorder({.directory = directory_, .anchor_path = anchor_path_, .replica = 3},
                         make_replica_key(3));
  recorder.record_event(restart_event);
  EXPECT_THAT(recorder.describe_illegal_step(illegal_answer_event), ::testing::HasSubstr("absent_reference"));
  const TraceEvent legal_event{Step::confirm_absence, 3, {5, 1, 2}, {}, {7, 2, 2}};
  EXPECT_EQ(recorder.describe_illegal_step(legal_event), "");
  recorder.record_event(legal_event);
  EXPECT_EQ(recorder.describe_illegal_step(illegal_answer_event), "");
}

TEST_F(RecorderTest, StartsAfterAHaltAtAnAnswer) {
  const TraceRecorderOptions options{.directory = directory_, .anchor_path = anchor_path_, .replica = 3};
  {
    TraceRecorder recorder(options, make_replica_key(3));
    recorder.record_event(restart_event);
    EXPECT_THROW(recorder.record_event(illegal_answer_event), LocalFailure);
  }
  TraceRecorder(options, make_replica_key(3)).record_event(restart_event);
  EXPECT_ERROR(acknowledge_halt(directory_), not_found, "has not halted");
}

TEST(TableTest, AgreesWithAMapAndFlagsPrunedReads) {
  std::mt19937_64 random(1);
  model::Table<model::Value, true> table;
  std::map<uint64_t, uint64_t> expected;
  model::CheckContext context;
  for (uint64_t step = 0; step < 5000; ++step) {
    const uint64_t key = random() % (step + 1);
    ASSERT_EQ(table.read_element(key, context), expected[key]);
    if (random() % 2 == 0) table[key] = expected[key] = random();
  }
  model::prune_tables(table, 1000);
  for (const auto& [key, value] : expected) {
    context.has_read_pruned_element = false;
    ASSERT_EQ(table.read_element(key, context), key < 1000 ? 0 : value);
    ASSERT_EQ(context.has_read_pruned_element, key < 1000);
  }
}

}  // namespace
}  // namespace lemark
