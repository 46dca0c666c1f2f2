#include "common/named_thread.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace lemark {
namespace {

// A sixth of the weight of the other threads. SCHED_IDLE could starve snapshots, and with them the log.
constexpr int background_nice_increment = 8;
// A thread that shares its core then waits half as long (journal/slow-leader-machine.md).
constexpr int serial_nice_decrement = 12;

// The argument of sched_setattr(2), for which glibc 2.36 has no declaration.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void set_thread_class(ThreadClass thread_class) {
  // That of the main thread, since the caller has inherited the class of its creator.
  SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, getpid())};
  if (thread_class == ThreadClass::background) {
    attributes.policy = SCHED_BATCH;
    attributes.nice = std::min(attributes.nice + background_nice_increment, PRIO_MAX - 1);
  } else {
    attributes.slice_ns = thread_class == ThreadClass::computation ? 1'000'000 : 150'000;
  }
  // A refusal, as under a seccomp filter, costs only latency.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
  if (thread_class == ThreadClass::serial)
    setpriority(PRIO_PROCESS, 0, attributes.nice - serial_nice_decrement);
}

}  // namespace lemark
