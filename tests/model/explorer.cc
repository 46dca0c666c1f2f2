// Explores the generated model. checkers.py compiles it for each configuration and reads its output.

#include "model/exhaustive_search.h"
#include "model/guided_walk.h"

namespace lemark::model {
namespace {

void print_result(const ExplorationResult& result) {
  std::printf("states %lu\n", result.state_count);
  for (size_t index = 0; index < rules.size(); ++index) {
    std::printf("fired %s %lu\n", std::string(rules[index]->name).c_str(), result.firing_counts[index]);
  }
  if (!result.counterexample) return;
  std::printf("failure %s\n", result.counterexample->failure.c_str());
  for (const RuleInstance& step : result.counterexample->steps) {
    std::printf("step %s\n", format_rule_instance(step).c_str());
  }
}

}  // namespace
}  // namespace lemark::model

int main(int argument_count, char** arguments) {
  using namespace lemark::model;
  const std::string_view mode = argument_count == 4 ? arguments[1] : "";
  if (mode != "search" && mode != "walk") {
    std::fputs("usage: explorer search MAX_STATE_COUNT THREAD_COUNT | walk WALK_COUNT THREAD_COUNT\n",
               stderr);
    return 2;
  }
  const uint64_t count = std::stoull(arguments[2]);
  const auto thread_count = static_cast<unsigned>(std::stoul(arguments[3]));
  print_result(mode == "search" ? ExhaustiveSearch(count).run_search(thread_count)
                                : run_walks(count, thread_count));
}
