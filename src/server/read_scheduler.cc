#include "server/read_scheduler.h"

namespace lemark {

void ReadScheduler::add_reads(std::span<Read> reads) {
  if (reads.empty()) return;
  const TimePoint now = dependencies_.get_time();
  for (Read& read : reads) {
    const void* party = read.party;
    read.arrival_time = now;
    queue_.push_value(party, 1, std::move(read));
  }
  if (!is_slice_scheduled_) run_slice();
}

void ReadScheduler::run_slice() {
  static const Error timeout_error(ErrorCode::overloaded,
                                   "the read timed out behind the caller's other reads");
  const TimePoint now = dependencies_.get_time();
  const bool is_paced = dependencies_.has_write_backlog();
  size_t started_count = 0;
  for (size_t count = 0; count < slice_read_count && !queue_.empty(); ++count) {
    const Read read = queue_.pop_value();
    const bool is_overdue = now - read.arrival_time >= timeout_;
    read.start(is_overdue ? &timeout_error : nullptr);
    if (is_paced && !is_overdue && ++started_count == paced_count_) break;
  }
  is_slice_scheduled_ = started_count > 0 || !queue_.empty();
  if (!is_slice_scheduled_) return;
  dependencies_.schedule_task(pacing_interval * started_count / paced_count_, [this] { run_slice(); });
}

}  // namespace lemark
