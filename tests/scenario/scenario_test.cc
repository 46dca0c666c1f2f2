#include <gtest/gtest.h>

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

std::vector<std::string> list_scenario_names() {
  std::vector<std::string> names;
  for (const auto& [name, scenario] : get_scenarios()) names.push_back(name);
  return names;
}

class ScenarioTest : public testing::TestWithParam<std::string> {};

// The seed varies the latencies and the timeouts, and selects the crash point where a script has several.
TEST_P(ScenarioTest, Passes) {
  const Scenario& scenario = get_scenarios().at(GetParam());
  const char* selected_seed = std::getenv("LEMARK_SCENARIO_SEED");  // NOLINT(concurrency-mt-unsafe)
  const uint64_t first_seed = selected_seed != nullptr ? std::stoull(selected_seed) : 1;
  const uint64_t last_seed =
      selected_seed != nullptr ? first_seed : std::min<uint64_t>(scenario.seed_count, LEMARK_MAX_SEED_COUNT);
  for (uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Script script(seed);
    script.run_scenario(scenario);
  }
}

INSTANTIATE_TEST_SUITE_P(All, ScenarioTest, testing::ValuesIn(list_scenario_names()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace lemark::simulation
