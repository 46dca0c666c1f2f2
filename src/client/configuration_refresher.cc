#include "client/configuration_refresher.h"

namespace lemark {
namespace {

constexpr Duration min_refresh_interval = std::chrono::milliseconds(1);

}  // namespace

void ConfigurationRefresher::refresh_configuration(ConfigurationCallback callback) {
  std::unique_lock lock(mutex_);
  waiting_callbacks_.push_back(std::move(callback));
  if (waiting_callbacks_.size() > 1) return;
  const TimePoint start_time = next_start_time_;
  lock.unlock();
  if (start_time <= Clock::now()) return start_read();
  connections_.get_executor().post_task([this, start_time] {
    connections_.get_executor().schedule_task(connections_.is_closed() ? TimePoint() : start_time,
                                              [this] { start_read(); });
  });
}

// The latest certificate verifies only once the context has the configuration that signed it.
void ConfigurationRefresher::start_read() {
  std::unique_lock lock(mutex_);
  next_start_time_ = Clock::now() + min_refresh_interval;
  auto answer_calls =
      [this, callbacks = std::exchange(waiting_callbacks_, {})](const Result<ConsistencyAnswer>& result) {
        const auto* error = std::get_if<Error>(&result);
        const auto configuration = connections_.get_context().get_configuration();
        for (const ConfigurationCallback& callback : callbacks)
          error != nullptr ? callback(*error) : callback(configuration);
      };
  lock.unlock();
  reader_.read_consistency({}, no_replica, std::move(answer_calls));
}

}  // namespace lemark
