#include "server/request_pacer.h"

#include <algorithm>

namespace lemark {

bool RequestPacer::Party::can_start_request() {
  Duration active_interval{};
  std::erase_if(permits, [&](const std::weak_ptr<const Duration>& weak_permit) {
    const Permit permit = weak_permit.lock();
    if (permit) active_interval += *permit;
    return permit == nullptr;
  });
  return permits.empty() || active_interval + waiting_requests.front().interval <= max_active_interval;
}

std::optional<Error> RequestPacer::find_refusal(const void* party, Duration interval) const {
  const auto entry = parties_.find(party);
  if (entry == parties_.end() || entry->second.waiting_requests.empty() ||
      entry->second.waiting_interval + interval <= max_waiting_interval)
    return std::nullopt;
  return Error(ErrorCode::overloaded, "too many of the caller's requests of this kind are waiting");
}

void RequestPacer::enqueue_request(const void* party, Request request) {
  // This bounds the number of a party's permits.
  request.interval = std::max<Duration>(request.interval, std::chrono::microseconds(100));
  Party& state = parties_[party];
  if (state.waiting_requests.empty()) waiting_parties_.push_back(&state);
  state.waiting_interval += request.interval;
  state.waiting_requests.push_back(std::move(request));
  if (!is_start_scheduled_) start_requests();
}

void RequestPacer::start_requests() {
  const TimePoint now = dependencies_.get_time();
  next_start_time_ = std::max(next_start_time_, now - poll_interval);
  is_start_scheduled_ = true;
  for (size_t blocked_count = 0; next_start_time_ <= now && blocked_count < waiting_parties_.size();) {
    Party& party = *waiting_parties_.front();
    waiting_parties_.pop_front();
    if (!party.can_start_request()) {
      waiting_parties_.push_back(&party);
      ++blocked_count;
      continue;
    }
    const Request request = std::move(party.waiting_requests.front());
    party.waiting_requests.pop_front();
    party.waiting_interval -= request.interval;
    if (!party.waiting_requests.empty()) waiting_parties_.push_back(&party);
    next_start_time_ += request.interval;
    const auto permit = std::make_shared<const Duration>(request.interval);
    party.permits.push_back(permit);
    request.start(permit);
  }
  is_start_scheduled_ = !waiting_parties_.empty();
  if (!is_start_scheduled_) return;
  const auto delay = std::max(std::chrono::ceil<Duration>(next_start_time_ - now), poll_interval);
  dependencies_.schedule_task(delay, [this] { start_requests(); });
}

}  // namespace lemark
