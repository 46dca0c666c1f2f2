// A library for LD_PRELOAD, ahead of libfaketime. That one shifts an absolute timerfd by the fake offset even
// on CLOCK_MONOTONIC, which a real clock step does not. Asio sets one when a timer is overdue, and would then
// run no timer again.

#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* value,
                               itimerspec* old_value) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, descriptor, flags, value, old_value));
}
