#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "api/requests.h"

namespace lemark {

// Starts requests whose work on the replica thread grows with their data, so that they take a bounded share
// of it. Parties take turns. Only the replica thread calls it.
class RequestPacer {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;
  struct Dependencies {
    std::function<TimePoint()> get_time;
    std::function<void(Duration delay, std::function<void()> task)> schedule_task;
  };

  // The limits on the sum of the intervals of a party's requests, which its first request may exceed.
  // Started requests can all finish in one task, as after a read barrier.
  static constexpr Duration max_waiting_interval = std::chrono::seconds(1);
  static constexpr Duration max_active_interval = std::chrono::milliseconds(30);
  static constexpr Duration poll_interval = std::chrono::milliseconds(2);

  explicit RequestPacer(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  // The next request starts about `interval` after this one. `start_request` gets a copy of `callback`, and
  // the request is active until that is destroyed. At the limit, `callback` gets `overloaded` instead.
  template <typename Answer, typename Starter>
  void add_request(const void* party, Duration interval, const Callback<Answer>& callback,
                   Starter start_request) {
    if (const auto error = find_refusal(party, interval)) return callback(*error);
    const auto start_with_permit = [callback, start_request](const Permit& permit) {
      start_request([callback, permit](Result<Answer> result) { callback(std::move(result)); });
    };
    enqueue_request(party, {interval, start_with_permit});
  }
  // The error that add_request would give now.
  std::optional<Error> find_refusal(const void* party, Duration interval) const;

 private:
  using Permit = std::shared_ptr<const Duration>;  // The interval of an active request.
  struct Request {
    Duration interval{};
    std::function<void(const Permit&)> start;
  };
  struct Party {
    std::deque<Request> waiting_requests;
    Duration waiting_interval{};
    std::deque<std::weak_ptr<const Duration>> permits;

    bool can_start_request();
  };

  void enqueue_request(const void* party, Request request);
  void start_requests();

  const Dependencies dependencies_;
  std::map<const void*, Party> parties_;
  std::deque<Party*> waiting_parties_;  // Those with waiting requests, in the order of their turns.
  TimePoint next_start_time_;
  bool is_start_scheduled_ = false;
};

}  // namespace lemark
