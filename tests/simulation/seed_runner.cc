#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "receipt/leaf_salt.h"
#include "simulation/coverage.h"
#include "simulation/random_simulation.h"

namespace lemark::simulation {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedResult, seed, failure, fingerprint, counters)

namespace {

constexpr rlim_t max_seed_cpu_seconds = 120;

struct ChildProcess {
  uint64_t seed = 0;
  int result_descriptor = -1;
};

[[noreturn]] void run_child(const ChildProcess& child, SeedFunction run_function) {
  const rlimit cpu_limit{max_seed_cpu_seconds, max_seed_cpu_seconds};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const std::string text = nlohmann::json(run_function(child.seed, false))
                               .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  _exit(write(child.result_descriptor, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
}

SeedResult read_result(const ChildProcess& child, int wait_status) {
  if (WIFSIGNALED(wait_status)) return {child.seed, fmt::format("ended by signal {}", WTERMSIG(wait_status))};
  if (wait_status != 0) return {child.seed, fmt::format("ended with exit code {}", WEXITSTATUS(wait_status))};
  std::string text(lseek(child.result_descriptor, 0, SEEK_END), '\0');
  LEMARK_CHECK(pread(child.result_descriptor, text.data(), text.size(), 0) == std::ssize(text),
               "reading the result of seed {} failed with errno {}", child.seed, errno);
  return nlohmann::json::parse(text).get<SeedResult>();
}

}  // namespace

SeedResult run_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.is_verbose = is_verbose;
  return run_simulation(options, run_random_simulation);
}

SeedResult run_condition_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.is_verbose = is_verbose;
  options.has_checked_clients = true;
  if (seed % 4 != 0) options.replica.genesis.duplicate_window_seconds = 2 + seed / 4 % 4;
  return run_simulation(options, run_random_simulation);
}

SeedResult run_queue_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.is_verbose = is_verbose;
  options.has_queue_clients = true;
  options.replica.genesis.rules_version =
      seed / 40 % 2 == 1 ? queue_rules_version : configuration_count_rules_version;
  return run_simulation(options, run_random_simulation);
}

SeedResult run_simulation(const ClusterOptions& options, void (*run_workload)(SimulatedCluster&)) {
  SimulatedCluster cluster(options);
  SeedResult result{.seed = options.seed};
  try {
    run_workload(cluster);
  } catch (const SimulationFailure& failure) {
    result.failure = failure.what();
  }
  result.fingerprint = cluster.get_context().get_fingerprint();
  result.counters = collect_counters(cluster);
  return result;
}

void run_seeds(uint64_t first_seed, uint64_t seed_count, size_t job_count,
               const std::function<void(const SeedResult&)>& handle_result, SeedFunction run_function) {
  // The children inherit the libraries' initialization, which would otherwise dominate a short seed.
  const SimulatedCluster warm_up_cluster(make_cluster_options(7));
  std::map<pid_t, ChildProcess> children;
  for (uint64_t started_count = 0; started_count < seed_count || !children.empty();) {
    if (started_count < seed_count && children.size() < job_count) {
      const ChildProcess child{first_seed + started_count++, memfd_create("seed-result", 0)};
      const pid_t process_id = fork();
      LEMARK_CHECK(process_id >= 0 && child.result_descriptor >= 0, "starting seed {} failed with errno {}",
                   child.seed, errno);
      if (process_id == 0) run_child(child, run_function);
      children[process_id] = child;
      continue;
    }
    int wait_status = 0;
    const auto finished = children.extract(wait(&wait_status));
    if (finished.empty()) continue;
    handle_result(read_result(finished.mapped(), wait_status));
    close(finished.mapped().result_descriptor);
  }
}

}  // namespace lemark::simulation
