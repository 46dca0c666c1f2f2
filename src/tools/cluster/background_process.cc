#include "tools/cluster/background_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "common/error.h"

namespace lemark {
namespace {

constexpr int stop_timeout_ms = 15'000;

// Runs between fork and exec, so it calls only async-signal-safe functions. Returns only on failure.
void execute_child(char* const* arguments, const char* lock_path, const char* log_path) {
  if (setsid() < 0 || close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) return;
  const int input = open("/dev/null", O_RDONLY | O_CLOEXEC);
  const int output = open(log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // This descriptor stays open across exec, and with it the lock.
  const int lock_file = open(lock_path, O_WRONLY | O_CREAT, 0600);
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (input < 0 || output < 0 || lock_file < 0 || fcntl(lock_file, F_SETLK, &lock) != 0) return;
  if (dup2(input, STDIN_FILENO) < 0 || dup2(output, STDOUT_FILENO) < 0 || dup2(output, STDERR_FILENO) < 0)
    return;
  execv(arguments[0], arguments);
}

[[noreturn]] void throw_start_error(const std::string& program, int error_number) {
  throw_error(ErrorCode::io_failure, "cannot start {}: {}", program,
              std::generic_category().message(error_number));
}

int open_process(pid_t pid) { return static_cast<int>(syscall(SYS_pidfd_open, pid, 0)); }

// A killed process keeps its lock and its ports until the kernel has freed its memory.
bool is_being_killed(pid_t pid) {
  std::ifstream status_file(fmt::format("/proc/{}/status", pid));
  for (std::string word; status_file >> word;) {
    uint64_t pending_signals = 0;
    if (word == "ShdPnd:" && status_file >> std::hex >> pending_signals) {
      return ((pending_signals >> (SIGKILL - 1)) & 1U) != 0;
    }
  }
  return false;
}

bool wait_for_exit(int process_descriptor) {
  pollfd request{.fd = process_descriptor, .events = POLLIN};
  return poll(&request, 1, stop_timeout_ms) > 0;
}

void send_signal(int process_descriptor, int signal_number) {
  syscall(SYS_pidfd_send_signal, process_descriptor, signal_number, nullptr, 0);
}

}  // namespace

pid_t start_background_process(const std::vector<std::string>& arguments,
                               const std::filesystem::path& lock_path,
                               const std::filesystem::path& log_path) {
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, pointers.begin(),
                         [](const std::string& argument) { return const_cast<char*>(argument.c_str()); });
  // The child writes errno to the pipe if it fails. A successful exec closes the pipe.
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) throw_start_error(arguments.front(), errno);
  const pid_t pid = fork();
  if (pid == 0) {
    execute_child(pointers.data(), lock_path.c_str(), log_path.c_str());
    _exit(write(error_pipe[1], &errno, sizeof errno) > 0 ? 1 : 2);
  }
  int error_number = errno;
  close(error_pipe[1]);
  const bool has_failed = pid < 0 || read(error_pipe[0], &error_number, sizeof error_number) != 0;
  close(error_pipe[0]);
  if (has_failed) throw_start_error(arguments.front(), error_number);
  return pid;
}

std::optional<pid_t> find_background_process(const std::filesystem::path& lock_path) {
  const int lock_file = open(lock_path.c_str(), O_RDONLY | O_CLOEXEC);
  if (lock_file < 0) return std::nullopt;
  struct flock lock {
    .l_type = F_WRLCK
  };
  const bool is_locked = fcntl(lock_file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(lock_file);
  if (!is_locked) return std::nullopt;
  if (!is_being_killed(lock.l_pid)) return lock.l_pid;
  const int descriptor = open_process(lock.l_pid);
  if (descriptor >= 0) wait_for_exit(descriptor);
  close(descriptor);
  return std::nullopt;
}

void stop_background_processes(const std::vector<std::filesystem::path>& lock_paths) {
  std::vector<int> process_descriptors;
  for (const auto& lock_path : lock_paths) {
    const auto pid = find_background_process(lock_path);
    const int descriptor = pid ? open_process(*pid) : -1;
    if (descriptor < 0) continue;
    send_signal(descriptor, SIGTERM);
    send_signal(descriptor, SIGCONT);
    process_descriptors.push_back(descriptor);
  }
  for (const int descriptor : process_descriptors) {
    if (!wait_for_exit(descriptor)) {
      send_signal(descriptor, SIGKILL);
      wait_for_exit(descriptor);
    }
    close(descriptor);
  }
}

std::filesystem::path get_sibling_program(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

}  // namespace lemark
