#include "server/process_reload.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "server/process.h"

namespace lemark {
namespace {

constexpr const char* reload_count_variable = "LEMARK_RELOAD_COUNT";
// Limits the rate of reloads if their cause persists.
constexpr auto min_run_duration = std::chrono::seconds(1);

enum class ReloadState : uint8_t { disabled, enabled, requested, requested_uncounted };

std::atomic<ReloadState>& get_reload_state() {
  static std::atomic<ReloadState> state = ReloadState::disabled;
  return state;
}

std::vector<std::string> read_arguments() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> strings;
  for (std::string text; std::getline(file, text, '\0');) strings.push_back(text);
  return strings;
}

std::vector<std::string> list_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.emplace_back(*entry);
  return entries;
}

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (size_t index = 0; index < strings.size(); ++index) pointers[index] = strings[index].data();
  return pointers;
}

// How the process was started.
class Invocation {
 public:
  Invocation() {
    std::erase_if(environment_,
                  [](const std::string& entry) { return entry.starts_with(reload_count_variable); });
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      if (fcntl(descriptor, F_GETFD) == 0) inherited_descriptors_.push_back(descriptor);
    }
  }

  [[noreturn]] void execute_program(unsigned reload_count) {
    environment_.push_back(fmt::format("{}={}", reload_count_variable, reload_count));
    // Libraries open sockets without FD_CLOEXEC, which would keep the ports in use.
    close_range(0, ~0U, CLOSE_RANGE_CLOEXEC);
    for (const int descriptor : inherited_descriptors_) fcntl(descriptor, F_SETFD, 0);
    execve(program_path_.c_str(), list_pointers(arguments_).data(), list_pointers(environment_).data());
    spdlog::critical("stopping: cannot execute {}: {}", program_path_.string(),
                     std::generic_category().message(errno));
    exit_process(1);
  }

 private:
  std::filesystem::path program_path_ = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> arguments_ = read_arguments();
  std::vector<std::string> environment_ = list_environment();
  std::vector<int> inherited_descriptors_;
};

}  // namespace

// A program inherits the priority of the thread that executes it, so a thread of normal priority does that.
void enable_process_reload() {
  get_reload_state() = ReloadState::enabled;
  std::thread([invocation = Invocation()]() mutable {
    pthread_setname_np(pthread_self(), "reload");
    std::this_thread::sleep_for(min_run_duration);
    get_reload_state().wait(ReloadState::enabled);
    invocation.execute_program(get_reload_count() + (get_reload_state() == ReloadState::requested ? 1 : 0));
  }).detach();
}

void reload_process(ReloadCause cause) {
  if (get_reload_state() == ReloadState::disabled) exit_process(1);
  spdlog::default_logger()->flush();
  get_reload_state() =
      cause == ReloadCause::memory_corruption ? ReloadState::requested : ReloadState::requested_uncounted;
  get_reload_state().notify_all();
  while (true) pause();
}

unsigned get_reload_count() {
  const char* text =
      std::getenv(reload_count_variable);  // NOLINT(concurrency-mt-unsafe): nothing sets variables.
  return text == nullptr ? 0 : std::strtoul(text, nullptr, 10);
}

}  // namespace lemark
