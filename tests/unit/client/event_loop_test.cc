#include "client/event_loop.h"

#include <gtest/gtest.h>

#include <future>

namespace lemark {
namespace {

TEST(EventLoopTest, SlowTimersDoNotStarveReadyCompletions) {
  constexpr size_t completion_count = 200;
  std::vector<grpc::Alarm> alarms(completion_count);
  size_t completed_count = 0;
  size_t timer_count = 0;
  std::promise<void> done;
  EventLoop::Task run_timer;
  EventLoop loop;
  run_timer = [&] {
    if (completed_count == completion_count) return done.set_value();
    ++timer_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    loop.schedule_task(Clock::now(), run_timer);
  };
  loop.post_task([&] {
    for (grpc::Alarm& alarm : alarms) {
      alarm.Set(&loop.get_queue(), gpr_inf_past(GPR_CLOCK_MONOTONIC),
                EventLoop::create_tag([&](bool /*is_ok*/) { ++completed_count; }));
    }
    run_timer();
  });
  done.get_future().wait();
  EXPECT_LT(timer_count, completion_count / 2);
}

}  // namespace
}  // namespace lemark
