#include "server/read_scheduler.h"

namespace lemark {

void ReadScheduler::add_reads(std::span<Read> reads) {
  if (reads.empty()) return;
  const TimePoint now = dependencies_.get_time();
  static const Error overload_error(ErrorCode::overloaded,
                                    "the read would time out behind the caller's other reads");
  // Only earlier calls count, since the pacing of one burst may end at any time.
  if (!queue_.empty() && dependencies_.has_write_backlog()) {
    for (Read& read : reads) {
      if (estimate_paced_delay(read.party) > timeout_ / 2)
        std::exchange(read.start, nullptr)(&overload_error);
    }
  }
  for (Read& read : reads) {
    if (!read.start) continue;
    const void* party = read.party;
    read.arrival_time = now;
    ++waiting_counts_[party];
    queue_.push_value(party, 1, std::move(read));
  }
  if (!is_slice_scheduled_) run_slice();
}

// Until the party's reads have started, each other party starts at most as many.
Duration ReadScheduler::estimate_paced_delay(const void* party) const {
  const auto entry = waiting_counts_.find(party);
  if (entry == waiting_counts_.end()) return {};
  return pacing_interval * std::min(entry->second * waiting_counts_.size(), queue_.get_byte_count()) /
         paced_count_;
}

void ReadScheduler::run_slice() {
  static const Error timeout_error(ErrorCode::overloaded,
                                   "the read timed out behind the caller's other reads");
  const TimePoint now = dependencies_.get_time();
  const bool is_paced = dependencies_.has_write_backlog();
  size_t started_count = 0;
  for (size_t count = 0; count < slice_read_count && !queue_.empty(); ++count) {
    const Read read = queue_.pop_value();
    if (--waiting_counts_.at(read.party) == 0) waiting_counts_.erase(read.party);
    const bool is_overdue = now - read.arrival_time >= timeout_;
    read.start(is_overdue ? &timeout_error : nullptr);
    if (is_paced && !is_overdue && ++started_count == paced_count_) break;
  }
  is_slice_scheduled_ = started_count > 0 || !queue_.empty();
  if (!is_slice_scheduled_) return;
  dependencies_.schedule_task(pacing_interval * started_count / paced_count_, [this] { run_slice(); });
}

}  // namespace lemark
