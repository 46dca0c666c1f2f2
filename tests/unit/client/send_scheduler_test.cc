#include "client/send_scheduler.h"

#include <gmock/gmock.h>

#include <thread>

#include "client/context.h"

namespace lemark {
namespace {

TEST(SendSchedulerTest, BacklogsAlternateAndLeaveTheLoopToOtherTasks) {
  constexpr int slice_count = 50;
  const ClientThread thread = start_client_thread();
  Executor executor(*thread);
  std::string events;
  std::function<void(char, int)> add_backlog = [&](char name, int remaining_count) {
    SendScheduler::add_task(executor, [&, name, remaining_count](TimePoint end_time) {
      if (events.empty()) executor.post_task([&] { events += '-'; });
      events += name;
      std::this_thread::sleep_until(end_time);
      if (remaining_count > 1) add_backlog(name, remaining_count - 1);
    });
  };
  executor.post_task([&] {
    add_backlog('a', slice_count);
    add_backlog('b', slice_count);
  });
  executor.wait_until_idle();
  EXPECT_LE(events.find('-'), SendScheduler::max_iteration_duration / SendScheduler::time_slice);
  std::erase(events, '-');
  EXPECT_THAT(events, testing::MatchesRegex(fmt::format("(ab){{{}}}", slice_count)));
}

}  // namespace
}  // namespace lemark
