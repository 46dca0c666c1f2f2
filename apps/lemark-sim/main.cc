#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/standard_output.h"
#include "simulation/coverage.h"
#include "simulation/recovery/random_disasters.h"
#include "simulation/stream_simulation.h"

namespace lemark::simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  bool has_disasters = false;
  bool has_streams = false;
  bool has_conditions = false;
  bool has_outages = false;
  bool has_queues = false;
  bool is_verbose = false;
  bool prints_coverage = false;
  bool requires_coverage = false;
  bool prints_json = false;
};

struct Summary {
  std::map<uint64_t, std::string> failures;
  Counters counters;
  uint64_t fingerprint = 0;  // The sum over all seeds.
};

Summary run_requested_seeds(const Arguments& arguments) {
  Summary summary;
  const auto add_result = [&](const SeedResult& result) {
    summary.fingerprint += result.fingerprint;
    for (const auto& [name, count] : result.counters) summary.counters[name] += count;
    if (result.failure.empty()) return;
    summary.failures[result.seed] = result.failure;
    fmt::print(stderr, "seed {} failed: {}\n", result.seed, result.failure);
  };
  SeedFunction run_function = arguments.has_disasters ? run_disaster_seed : run_seed;
  if (arguments.has_streams) run_function = run_stream_seed;
  if (arguments.has_conditions) run_function = run_condition_seed;
  if (arguments.has_outages) run_function = run_outage_seed;
  if (arguments.has_queues) run_function = run_queue_seed;
  if (arguments.seed_count == 1) {
    add_result(run_function(arguments.first_seed, arguments.is_verbose));
  } else {
    run_seeds(arguments.first_seed, arguments.seed_count, arguments.job_count, add_result, run_function);
  }
  return summary;
}

int run_command(const Arguments& arguments) {
  const Summary summary = run_requested_seeds(arguments);
  const std::vector<std::string> uncovered = list_uncovered_counters(summary.counters);
  const std::string fingerprint = fmt::format("{:016x}", summary.fingerprint);
  if (arguments.prints_json) {
    const nlohmann::json report{{"first_seed", arguments.first_seed}, {"seed_count", arguments.seed_count},
                                {"failures", summary.failures},       {"fingerprint", fingerprint},
                                {"counters", summary.counters},       {"uncovered", uncovered}};
    fmt::print("{}\n", report.dump(2));
  } else {
    if (arguments.prints_coverage) {
      for (const auto& [name, count] : summary.counters) fmt::print("{:>12} {}\n", count, name);
    }
    if (arguments.prints_coverage || arguments.requires_coverage) {
      for (const std::string& name : uncovered) fmt::print("never ran: {}\n", name);
    }
    fmt::print("{} of {} seeds passed; fingerprint {}\n", arguments.seed_count - summary.failures.size(),
               arguments.seed_count, fingerprint);
  }
  return summary.failures.empty() && (uncovered.empty() || !arguments.requires_coverage) ? 0 : 1;
}

}  // namespace
}  // namespace lemark::simulation

int main(int argc, char** argv) {
  lemark::simulation::Arguments arguments;
  CLI::App app("Runs Lemark's replica code under random faults on a simulated network, disk and clock.");
  app.add_option("--seed", arguments.first_seed, "The first seed")->capture_default_str();
  auto* count = app.add_option("--count", arguments.seed_count, "The number of consecutive seeds")
                    ->check(CLI::PositiveNumber)
                    ->capture_default_str();
  app.add_option("--jobs", arguments.job_count, "The number of parallel processes")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--disasters", arguments.has_disasters, "Begin each seed with one or two disaster recoveries");
  app.add_flag("--streams", arguments.has_streams,
               "Check the order of streams, is_replay and abandoned batches")
      ->excludes("--disasters");
  app.add_flag("--conditions", arguments.has_conditions,
               "Add clients that pay UUIDs in batches of versions 3 and 4")
      ->excludes("--disasters", "--streams");
  app.add_flag("--outages", arguments.has_outages,
               "Check the time limit on abandoned batches in a long outage")
      ->excludes("--disasters", "--streams", "--conditions");
  app.add_flag("--queues", arguments.has_queues, "Add clients that queue, cancel and amend payments")
      ->excludes("--disasters", "--streams", "--conditions", "--outages");
  app.add_flag("--verbose", arguments.is_verbose, "Print every fault, message and step of one seed")
      ->excludes(count);
  app.add_flag("--coverage", arguments.prints_coverage, "Print how often each fault, step and rare path ran");
  app.add_flag("--require-coverage", arguments.requires_coverage, "Fail if a step or rare path never ran");
  app.add_flag("--json", arguments.prints_json, "Print the result as JSON");
  CLI11_PARSE(app, argc, argv);
  return lemark::finish_standard_output("lemark-sim", lemark::simulation::run_command(arguments));
}
