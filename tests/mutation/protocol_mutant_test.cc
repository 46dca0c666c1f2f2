#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <toml++/toml.h>

#include "model/event_text.h"
#include "mutation/mutant_selector.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

struct Mutant {
  std::string name;
  std::string scenario;
  std::string detector;
  std::string rule;
  bool diverges_earlier = false;
  bool corrupts_peers = false;
};

void PrintTo(const Mutant& mutant, std::ostream* stream) { *stream << mutant.name; }

std::vector<Mutant> load_mutants() {
  std::vector<Mutant> mutants;
  for (const auto& [name, node] : toml::parse_file(LEMARK_MUTANT_TABLE)) {
    const auto get_field = [&fields = *node.as_table()](std::string_view key) {
      return fields[key].value<std::string>().value();
    };
    mutants.push_back({std::string(name.str()), get_field("scenario"), get_field("detector"),
                       get_field("rule"), node.at_path("diverges_earlier").value_or(false),
                       node.at_path("corrupts_peers").value_or(false)});
  }
  return mutants;
}

// Runs a scenario with the given mutant until its first failure.
class ScenarioRun {
 public:
  ScenarioRun(const std::string& scenario, const std::string& mutant_name) {
    mutation::get_active_mutant() = mutant_name;
    script_.set_event_observer([this](ReplicaId replica, const TraceEvent& event) {
      events_.push_back(fmt::format("r{} {}", replica, format_event(event)));
    });
    try {
      script_.run_scenario(get_scenarios().at(scenario));
    } catch (const SimulationFailure& failure) {
      failures_ = script_.get_cluster().get_context().take_failures();
      if (failures_.empty()) failures_.emplace_back(failure.what());
    }
    mutation::get_active_mutant().clear();
  }

  const std::vector<std::string>& get_events() const { return events_; }
  const std::vector<std::string>& get_failures() const { return failures_; }
  Script& get_script() { return script_; }

 private:
  std::vector<std::string> events_;  // Of all replicas, in the order of their occurrence.
  std::vector<std::string> failures_;
  Script script_{1};
};

void expect_withheld_answer(const Mutant& mutant, const ScenarioRun& original, ScenarioRun& mutated) {
  ASSERT_THAT(mutated.get_failures(), testing::AllOf(testing::Not(testing::IsEmpty()),
                                                     testing::Each(HasSubstr("withheld an answer"))));
  const std::string& failure = mutated.get_failures().front();
  const std::vector<std::string>& events = mutated.get_events();
  const auto rejected = std::ranges::find_if(events, [&](const std::string& event) {
    const size_t offset = event.find(' ');
    return failure.find(event.substr(0, offset) + " withheld an answer:" + event.substr(offset)) !=
           failure.npos;
  });
  ASSERT_NE(rejected, events.end()) << failure;
  ASSERT_THAT(*rejected, HasSubstr(" " + mutant.rule + "("));
  const auto first_difference = std::ranges::mismatch(events, original.get_events()).in1;
  ASSERT_LE(first_difference, rejected);
  EXPECT_TRUE(first_difference == rejected || mutant.diverges_earlier) << *first_difference << "\n"
                                                                       << *rejected;

  SimulatedCluster& cluster = mutated.get_script().get_cluster();
  EXPECT_FALSE(cluster.get_trace_monitor().get_validator().has_violation());
  SimulatedHost& host = cluster.get_host(std::stoi(rejected->substr(1)));
  ASSERT_TRUE(host.is_running());
  // The state of the running replica is still that of the bug.
  host.crash_process(CrashKind::kill);
  if (mutant.corrupts_peers) return;
  mutated.get_script().repair_cluster();
  audit_ledger(cluster);
}

class ProtocolMutantTest : public testing::TestWithParam<Mutant> {};

TEST_P(ProtocolMutantTest, IsDetected) {
  const Mutant& mutant = GetParam();
  const ScenarioRun original(mutant.scenario, "");
  ASSERT_THAT(original.get_failures(), testing::IsEmpty());
  ScenarioRun mutated(mutant.scenario, mutant.name);
  if (mutant.detector == "scenario") {
    EXPECT_THAT(mutated.get_failures(),
                testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(HasSubstr(mutant.rule))));
    return;
  }
  if (mutant.detector == "answer_gate") return expect_withheld_answer(mutant, original, mutated);
  SimulatedCluster& cluster = mutated.get_script().get_cluster();
  ASSERT_THAT(mutated.get_failures(), Contains(StartsWith("P6")));
  const Violation violation = cluster.get_trace_monitor().get_validator().get_violations().at(0);
  if (mutant.detector == "comparison") {
    EXPECT_TRUE(violation.is_unattributed());
    EXPECT_THAT(violation.values, Contains(HasSubstr(mutant.rule + "(")));
    return;
  }
  const TraceEvent& event = violation.record.value().event;
  ASSERT_EQ(format_step_name(event.step), mutant.rule) << format_violation(violation);

  // The events that the two runs share are legal, so the first that differs is the first illegal step.
  const std::vector<std::string>& events = mutated.get_events();
  const auto first_difference = std::ranges::mismatch(events, original.get_events()).in1;
  const auto rejected =
      std::ranges::find(events, fmt::format("r{} {}", violation.replica, format_event(event)));
  ASSERT_LE(first_difference, rejected);
  EXPECT_TRUE(first_difference == rejected || mutant.diverges_earlier) << *first_difference << "\n"
                                                                       << *rejected;

  const auto is_halt_at_event = HasSubstr("halted at an illegal step: " + format_event(event));
  if (mutant.detector != "in_process") {
    // The replica passes that event, although a consequence of the bug may halt it later.
    EXPECT_THAT(mutated.get_failures(), testing::Not(Contains(is_halt_at_event)));
    return;
  }
  EXPECT_THAT(mutated.get_failures(), ElementsAre(StartsWith("P6"), is_halt_at_event));
  EXPECT_EQ(rejected + 1, events.end());
  EXPECT_FALSE(cluster.get_host(violation.replica).is_running());
  if (mutant.corrupts_peers) return;
  // With the bug removed, the final ledger agrees with every receipt and answer of the run.
  mutated.get_script().repair_cluster();
  audit_ledger(cluster);
}

INSTANTIATE_TEST_SUITE_P(All, ProtocolMutantTest, testing::ValuesIn(load_mutants()),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace lemark::simulation
