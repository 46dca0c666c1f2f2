#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>

#include "common/named_thread.h"
#include "runtime/batching_interval.h"
#include "server/callers.h"
#include "server/scheduling_delay.h"
#include "server/send_queue.h"
#include "server/task_loop.h"
#include "server/worker_pool.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

TEST(ThreadClass, OnlyTheSerialThreadHasAHigherWeight) {
  const int process_nice = getpriority(PRIO_PROCESS, getpid());
  bool may_raise_weight = false;
  std::jthread([&] { may_raise_weight = setpriority(PRIO_PROCESS, 0, process_nice - 12) == 0; }).join();
  start_named_thread("serial", ThreadClass::serial, [&] {
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0),
              may_raise_weight ? std::max(process_nice - 12, PRIO_MIN) : process_nice);
    start_named_thread("child", ThreadClass::relay,
                       [&] { EXPECT_EQ(getpriority(PRIO_PROCESS, 0), process_nice); });
  });
}

TEST(SchedulingDelayTest, FollowsASustainedDelayAndIgnoresOnePause) {
  SchedulingDelay delay;
  delay.add_sample(10s);
  EXPECT_LT(delay.get_average(), 100us);
  for (const Duration sample : {2000us, 50us}) {
    for (int count = 0; count < 2000; ++count) delay.add_sample(sample);
    EXPECT_EQ(delay.get_average(), sample);
  }
}

TEST(WorkerPoolTest, EveryThreadWakesForABurstOfTasks) {
  constexpr size_t thread_count = 4;
  WorkerPool pool("test", thread_count);
  for (int round = 0; round < 200; ++round) {
    const auto have_started = std::make_shared<std::latch>(thread_count);
    for (size_t index = 0; index < thread_count; ++index)
      pool.submit_task([have_started] { have_started->arrive_and_wait(); });
    have_started->wait();
  }
}

TEST(WorkerPoolTest, BackloggedSharesGetEqualCost) {
  std::latch is_queued(1);
  std::latch is_done(9);
  std::string order;
  WorkerPool pool("test", 1);
  pool.submit_task([&] { is_queued.wait(); });
  const auto submit_tasks = [&](char name, size_t task_count, uint64_t cost) {
    WorkerPool::FairShare share;
    for (size_t index = 0; index < task_count; ++index) {
      pool.submit_fair_task(share, cost, [&, name] {
        order += name;
        is_done.count_down();
      });
    }
  };
  submit_tasks('A', 5, 20);
  submit_tasks('b', 4, 10);
  is_queued.count_down();
  is_done.wait();
  EXPECT_EQ(order, "AbbAbbAAA");
}

TEST(WorkerPoolTest, ParallelLoopCallsEachIndexOnceOnSeveralThreads) {
  constexpr size_t helper_count = 3;
  WorkerPool pool("test", helper_count);
  std::latch running_threads(helper_count + 1);
  std::vector<int> call_counts(1000);
  pool.run_parallel_loop(call_counts.size(), helper_count, [&](size_t index) {
    if (index <= helper_count) running_threads.arrive_and_wait();
    ++call_counts[index];
  });
  EXPECT_THAT(call_counts, testing::Each(1));
}

TEST(WorkerPoolTest, ParallelLoopFinishesWhileNoHelperIsFree) {
  std::latch is_done(1);
  size_t call_count = 0;
  WorkerPool pool("test", 1);
  pool.submit_task([&] {
    for (const size_t count : {0, 10}) pool.run_parallel_loop(count, 4, [&](size_t) { ++call_count; });
    is_done.count_down();
  });
  is_done.wait();
  EXPECT_EQ(call_count, 10);
}

TEST(WorkerPoolTest, ParallelLoopRethrowsExceptionOfHelper) {
  WorkerPool pool("test", 1);
  std::latch running_threads(2);
  const auto throw_on_helper = [&, caller_id = std::this_thread::get_id()](size_t) {
    running_threads.arrive_and_wait();
    if (std::this_thread::get_id() != caller_id) throw_error(ErrorCode::bad_signature, "on the helper");
  };
  EXPECT_THROW(pool.run_parallel_loop(2, 1, throw_on_helper), Error);
}

TEST(TaskLoopTest, UrgentTasksAndTimersOvertakeBacklog) {
  TaskLoop loop;
  std::vector<std::string> order;
  loop.post_task([&] {
    loop.schedule_task({}, [&] {
      order.emplace_back("zero delay");
      loop.stop_loop();
    });
    loop.schedule_task(1ms, [&] { order.emplace_back("timer"); });
    std::this_thread::sleep_for(2ms);
    loop.post_urgent_task([&] { order.emplace_back("urgent"); });
  });
  loop.post_task([&] { order.emplace_back("backlog"); });
  loop.run_loop();
  EXPECT_THAT(order, testing::ElementsAre("urgent", "timer", "backlog", "zero delay"));
}

TEST(TaskLoopTest, EndOfDeferralFollowsDeferredTasks) {
  TaskLoop loop;
  std::vector<std::string> order;
  loop.defer_wakeups(1ms, [&] {
    order.emplace_back("end");
    loop.stop_loop();
  });
  loop.post_deferrable_task([&] { order.emplace_back("first"); });
  loop.post_deferrable_task([&] { order.emplace_back("second"); });
  std::this_thread::sleep_for(2ms);
  loop.run_loop();
  EXPECT_THAT(order, testing::ElementsAre("first", "second", "end"));
}

TEST(TaskLoopTest, DeferrableTaskWakesLoopAfterDeferral) {
  TaskLoop loop;
  std::latch deferral_end(1);
  loop.defer_wakeups(1ms, [&] { deferral_end.count_down(); });
  const std::jthread thread([&] { loop.run_loop(); });
  deferral_end.wait();
  std::latch task_end(1);
  loop.post_deferrable_task([&] { task_end.count_down(); });
  task_end.wait();
  loop.stop_loop();
}

TEST(TaskLoopTest, ReportsBacklogOnlyAfterMillisecondsOfTasks) {
  TaskLoop loop;
  EXPECT_FALSE(loop.has_backlog());
  loop.post_task([] { std::this_thread::sleep_for(3ms); });
  std::function<void()> stop_after_wait = [&] {
    if (loop.has_backlog()) return loop.schedule_task(1ms, stop_after_wait);
    loop.stop_loop();
  };
  loop.post_task([&] {
    EXPECT_TRUE(loop.has_backlog());
    stop_after_wait();
  });
  loop.run_loop();
}

TEST(SendQueueTest, QueuedMessagesKeepTheirOrderAndShareCompatibleWrites) {
  std::latch may_write(1);
  std::latch has_written(1);
  std::vector<std::string> writes;
  SendQueue queue([&, caller_id = std::this_thread::get_id()](const PeerWrite& write) {
    const bool is_on_caller = std::this_thread::get_id() == caller_id;
    if (!is_on_caller) may_write.wait();
    std::string& text = writes.emplace_back(is_on_caller ? "caller:" : "");
    for (const Bytes& message : write.earlier_messages) text += to_string_view(message);
    text += to_string_view(write.head);
    if (text == "z") has_written.count_down();
  });
  const auto send_message = [&](uint8_t name, PeerWrite write, bool has_backlog = false) {
    write.head = {name};
    queue.send_messages(std::move(write), has_backlog);
  };
  send_message('a', {});
  send_message('b', {.channel = Channel::frames}, /*has_backlog=*/true);
  send_message('c', {});
  send_message('d', {.peer = 1});
  send_message('e', {.channel = Channel::frames});
  send_message('g', {.earlier_messages = {Bytes{'f'}}, .tail = SharedBytes(Bytes{0})});
  send_message('h', {});
  send_message('i', {.connection_generation = 1});
  send_message('z', {.version = max_format_version, .connection_generation = 1});
  may_write.count_down();
  has_written.wait();
  EXPECT_THAT(writes, testing::ElementsAre("caller:a", "b", "cfg", "d", "e", "h", "i", "z"));
}

TEST(BatchingIntervalTest, GrowsWithBatchRateUpToLimitAndShrinksAgain) {
  const ReplicaOptions options;
  BatchingInterval interval(options);
  const auto apply_load = [&](uint64_t batch_rate, uint64_t entry_rate, Duration scheduling_delay = {}) {
    for (int tick = 0; tick < 100; ++tick) {
      interval.count_frame(batch_rate / 100, entry_rate / 100);
      interval.update_interval(10ms, scheduling_delay);
    }
    return interval.get_interval();
  };
  EXPECT_EQ(apply_load(1'000, 1'000, /*scheduling_delay=*/5ms), 3ms);
  EXPECT_EQ(apply_load(51'000, 51'000), 4ms);
  EXPECT_EQ(apply_load(51'000, 51'000, /*scheduling_delay=*/750us), 6ms);
  EXPECT_LT(apply_load(51'000, 51'000, /*scheduling_delay=*/5ms), 6500us);
  EXPECT_EQ(apply_load(1'000'000, 1'000'000), 11ms);
  EXPECT_EQ(apply_load(3'000, 300'000), 3ms);
  EXPECT_EQ(apply_load(3'000, 300'000, /*scheduling_delay=*/1ms), 8ms);
  EXPECT_EQ(apply_load(0, 0), 3ms);
}

TEST(RateLimiterTest, AllowsBurstAndThenSpacesEvents) {
  http2::RateLimiter limiter(1000);
  const auto now = std::chrono::steady_clock::now();
  EXPECT_EQ(limiter.reserve_events(100, now), 0ms);
  EXPECT_EQ(limiter.reserve_events(5, now), 0ms);
  EXPECT_EQ(limiter.reserve_events(1, now), 5ms);
  EXPECT_EQ(limiter.reserve_events(300, now + 1h), 0ms);
  EXPECT_EQ(limiter.reserve_events(1, now + 1h), 200ms);
}

TEST(RateLimiterTest, RefusedEventsAddNoDebt) {
  http2::RateLimiter limiter(1000);
  const auto now = std::chrono::steady_clock::now();
  int reserved_count = 0;
  for (int count = 0; count < 10'000; ++count)
    reserved_count += limiter.try_reserve_events(1, now, 1s) ? 1 : 0;
  EXPECT_EQ(reserved_count, 1101);
  EXPECT_EQ(limiter.try_reserve_events(1, now + 1ms, 1s), 1s);
}

TEST(WaitingBytesTest, TotalIsBoundedAndEachMemberHasAShare) {
  constexpr size_t request_bytes = 8192;
  SubmitCredits credits(size_t{16} << 20);
  std::vector<SubmitCredits::Account> accounts(2000);
  size_t total_bytes = 0;
  for (SubmitCredits::Account& account : accounts) {
    while (credits.try_add_waiting_bytes(account, request_bytes, accounts.size()))
      total_bytes += request_bytes;
    EXPECT_GT(account.waiting_bytes, 0);
  }
  EXPECT_LE(total_bytes, 2 * SubmitCredits::shared_waiting_bytes + accounts.size() * request_bytes);
  for (SubmitCredits::Account& account : accounts)
    credits.remove_waiting_bytes(account, account.waiting_bytes);
  while (credits.try_add_waiting_bytes(accounts.back(), request_bytes, accounts.size())) continue;
  EXPECT_EQ(accounts.back().waiting_bytes, SubmitCredits::max_waiting_bytes);
}

}  // namespace
}  // namespace lemark
