#include "server/process.h"

#include <fcntl.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/error.h"
#include "common/memory_corruption.h"
#include "runtime/reload_required.h"
#include "server/log_sink.h"
#include "server/process_reload.h"

namespace lemark {
namespace {

// A killed process keeps its locks until the kernel has freed its memory.
constexpr int lock_attempt_count = 100;
constexpr auto lock_retry_delay = std::chrono::milliseconds(20);

class JsonMessageFormatter : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& record, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json message = std::string(record.payload.data(), record.payload.size());
    output.append(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFormatter>();
  }
};

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

void handle_bus_error(int /*signal*/) {
  constexpr std::string_view message =
      "lemarkd: stopping: cannot access a mapped page (SIGBUS): the disk of the trace or signer directory is "
      "full or has failed\n";
  [[maybe_unused]] const ssize_t size = write(STDERR_FILENO, message.data(), message.size());
  _exit(1);
}

}  // namespace

void configure_logging(const ServerConfig& config) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFormatter>('*').set_pattern(
      config.use_json_log
          ? R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","replica":"%n","thread":%t,"message":%*})"
          : "%Y-%m-%dT%T.%fZ %n %l: %v");
  const auto logger = std::make_shared<spdlog::logger>(format_replica_name(config.replica.id),
                                                       create_non_blocking_sink(STDERR_FILENO));
  logger->set_formatter(std::move(formatter));
  logger->set_level(spdlog::level::from_str(config.log_level));
  spdlog::set_default_logger(logger);
  silence_protobuf_errors();
}

void exit_process(int exit_status) {
  spdlog::default_logger()->flush();
  _exit(exit_status);
}

void run_or_exit(const std::function<void()>& function) {
  try {
    function();
  } catch (const MemoryCorruption& error) {
    spdlog::critical("reloading from the disk, because memory is corrupt: {}", error.what());
    reload_process(ReloadCause::memory_corruption);
  } catch (const ReloadRequired& error) {
    spdlog::error("reloading from the disk: {}", error.what());
    reload_process(ReloadCause::damaged_file);
  } catch (const std::exception& error) {
    spdlog::critical("stopping: {}", error.what());
    exit_process(1);
  }
}

void lock_directory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  for (int attempt = 0; descriptor >= 0 && attempt < lock_attempt_count; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(lock_retry_delay);
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return;
  }
  if (errno == EWOULDBLOCK) {
    throw_error(ErrorCode::unavailable, "another process is using {}", directory.string());
  }
  throw_error(ErrorCode::io_failure, "cannot lock {}: {}", directory.string(),
              std::generic_category().message(errno));
}

void block_signals() {
  sigset_t signals = get_stop_signals();
  // These two then surface as errors of the failing write.
  sigaddset(&signals, SIGPIPE);
  sigaddset(&signals, SIGXFSZ);
  // Operators send SIGHUP to reload certificates, which lemarkd does without it.
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void exit_on_bus_error() {
  struct sigaction action {};
  action.sa_handler = handle_bus_error;
  sigaction(SIGBUS, &action, nullptr);
}

bool wait_for_stop_signal(Duration timeout) {
  const sigset_t signals = get_stop_signals();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec interval{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  return sigtimedwait(&signals, nullptr, &interval) > 0;
}

}  // namespace lemark
