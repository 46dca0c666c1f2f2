#include "startup/archive_path.h"

#include <future>
#include <optional>

#include "common/named_thread.h"

namespace lemark {
namespace {

using std::filesystem::path;

constexpr auto call_timeout = std::chrono::seconds(1);
constexpr unsigned max_link_count = 8;

// Returns nothing if `call` fails or times out. A call to a hung file system cannot be interrupted.
std::optional<path> try_path_call(path (*call)(const path&, std::error_code&), const path& argument) {
  const auto promise = std::make_shared<std::promise<std::optional<path>>>();
  auto future = promise->get_future();
  start_named_thread("archive-path", ThreadClass::background, [=] {
    std::error_code error;
    const path result = call(argument, error);
    promise->set_value(error ? std::nullopt : std::optional(result));
  }).detach();
  return future.wait_for(call_timeout) == std::future_status::ready ? future.get() : std::nullopt;
}

path resolve_path(const path& location, unsigned link_count) {
  if (auto resolved = try_path_call(std::filesystem::weakly_canonical, location)) return *resolved;
  if (!location.has_relative_path()) return location;
  const path parent = resolve_path(location.parent_path(), link_count);
  if (!location.has_filename()) return parent;
  const path child = (parent / location.filename()).lexically_normal();
  const auto target =
      link_count < max_link_count ? try_path_call(std::filesystem::read_symlink, child) : std::nullopt;
  return target ? resolve_path(parent / *target, link_count + 1) : child;
}

}  // namespace

path resolve_archive_path(const path& location) {
  return resolve_path(std::filesystem::absolute(location), 0);
}

}  // namespace lemark
