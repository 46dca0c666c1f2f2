#include "server/refill_probe.h"

#include <thread>

#include "history/archive_refill.h"

namespace lemark {
namespace {

constexpr auto read_timeout = std::chrono::seconds(1);

}  // namespace

std::optional<std::string> RefillProbe::read_request_id() {
  const std::scoped_lock lock(mutex_);
  if (hung_read_.valid() && hung_read_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return std::nullopt;
  std::packaged_task task([directory = signer_directory_] {
    std::optional<std::string> request_id;
    describe_failure([&] { request_id = read_refill_request_id(get_posix_file_system(), directory); });
    return request_id;
  });
  hung_read_ = task.get_future();
  std::thread(std::move(task)).detach();
  return hung_read_.wait_for(read_timeout) == std::future_status::ready ? hung_read_.get() : std::nullopt;
}

}  // namespace lemark
