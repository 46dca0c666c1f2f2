// Every attack of a bad replica on the simulator, with and without the check that stops it.

#include <gtest/gtest.h>
#include <toml++/toml.h>

#include "adversary/attack_run.h"
#include "common/text.h"
#include "mutation/mutant_selector.h"

namespace lemark::adversary {

void PrintTo(const ExpectedRefusal& refusal, std::ostream* stream) { *stream << refusal.attack_name; }

namespace {

using namespace std::chrono_literals;

// Most mutants fail with the first seed. One that only loses a race needs more.
constexpr uint64_t max_mutant_seed = 100;

std::vector<ExpectedRefusal> load_refusals(bool needs_mutant) {
  std::vector<ExpectedRefusal> refusals;
  for (const auto& [name, node] : toml::parse_file(LEMARK_ATTACK_TABLE)) {
    const toml::table& fields = *node.as_table();
    const ExpectedRefusal refusal{std::string(name.str()),
                                  fields["counter"].value<std::string>().value(),
                                  fields["log_text"].value_or(""),
                                  fields["loses_leadership"].value_or(false),
                                  !fields["edits"].as_array()->empty(),
                                  fields["needs_forwarding"].value_or(false),
                                  fields["controls_cosignatures"].value_or(false)};
    if (refusal.has_mutant || !needs_mutant) refusals.push_back(refusal);
  }
  return refusals;
}

// LEMARK_SEED_COUNT extends the run beyond that of CI.
uint64_t get_seed_count(uint64_t default_count) {
  const char* text = std::getenv("LEMARK_SEED_COUNT");
  return text != nullptr ? parse_decimal("LEMARK_SEED_COUNT", text) : default_count;
}

// Returns the failure, or "".
std::string run_attack(const ExpectedRefusal& refusal, uint64_t seed) {
  try {
    const Attack& attack = get_attack(refusal.attack_name);
    AttackRun run(seed);
    run.provoke_refusal(attack, attack.role, refusal);
    run.require_progress(refusal);
    run.verify_outcome();
    return "";
  } catch (const simulation::SimulationFailure& failure) {
    return failure.what();
  }
}

std::string format_test_name(const testing::TestParamInfo<ExpectedRefusal>& info) {
  return info.param.attack_name;
}

class AttackTest : public testing::TestWithParam<ExpectedRefusal> {};

TEST_P(AttackTest, IsRefused) {
  for (uint64_t seed = 1; seed <= get_seed_count(1); ++seed) {
    ASSERT_EQ(run_attack(GetParam(), seed), "") << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(All, AttackTest, testing::ValuesIn(load_refusals(false)), format_test_name);

// Replicas that receive each other's co-signatures may not need the attack's refusal, but must stay correct.
TEST(SharedCoSignaturesTest, AttacksThatHideCommitsDoNoHarm) {
  for (const ExpectedRefusal& refusal : load_refusals(false)) {
    if (!refusal.controls_cosignatures) continue;
    const Attack& attack = get_attack(refusal.attack_name);
    for (uint64_t seed = 1; seed <= get_seed_count(2); ++seed) {
      try {
        AttackRun run(seed);
        // It counts an attempt only for a CertificateNotice, which is rare here.
        if (attack.name != "withhold_certificates")
          run.provoke_refusal(attack, attack.role, {.counter = "attempted_" + refusal.attack_name});
        run.run_random_roles(attack, 5s);
        run.verify_outcome();
      } catch (const simulation::SimulationFailure& failure) {
        ADD_FAILURE() << attack.name << ", seed " << seed << ": " << failure.what();
      }
    }
  }
}

// Its attempts count only the padded frames.
TEST(FloodAttackTest, WithholdsACertificateNotice) {
  const Attack& attack = get_attack("flood_uncommitted_frames");
  AttackRun run(1);
  EXPECT_NO_THROW(run.provoke_refusal(
      attack, attack.role, {.counter = "certificate_notice_withheld", .controls_cosignatures = true}));
}

class RemovedCheckTest : public testing::TestWithParam<ExpectedRefusal> {};

TEST_P(RemovedCheckTest, FailsTheAttackTest) {
  mutation::get_active_mutant() = GetParam().attack_name;
  std::string failure;
  for (uint64_t seed = 1; seed <= max_mutant_seed && failure.empty(); ++seed)
    failure = run_attack(GetParam(), seed);
  mutation::get_active_mutant().clear();
  EXPECT_NE(failure, "");
  fmt::print("{}\n", failure.substr(0, failure.find('\n')));
}

INSTANTIATE_TEST_SUITE_P(All, RemovedCheckTest, testing::ValuesIn(load_refusals(true)), format_test_name);

// split_in_half forks the ledger, so only test_bad_replica.py runs it. The attacks of a `server` need the
// client libraries, which the simulator lacks.
TEST(AttackTableTest, ListsEveryOtherAttack) {
  EXPECT_EQ(
      load_refusals(false).size() + 1 + std::ranges::count(get_attacks(), AttackRole::server, &Attack::role),
      get_attacks().size());
}

TEST(ElectionTest, FinishesWhileAReplicaClaimsHigherTerms) {
  std::vector<Duration> outages;
  for (uint64_t seed = 1; seed <= get_seed_count(5); ++seed) {
    AttackRun run(seed);
    for (int round = 0; round < 8; ++round) {
      outages.push_back(
          run.measure_handover({get_attack("claim_absurd_term"), get_attack("disrupt_elections")}));
    }
    run.verify_outcome();
  }
  std::ranges::sort(outages);
  fmt::print("median {} ms, p90 {} ms, maximum {} ms\n", outages[outages.size() / 2] / 1ms,
             outages[outages.size() * 9 / 10] / 1ms, outages.back() / 1ms);
}

class RandomRoleTest : public testing::TestWithParam<const char*> {};

void run_random_seeds(const Attack& attack, bool shares_blocks) {
  for (uint64_t seed = 1; seed <= get_seed_count(4); ++seed) {
    try {
      AttackRun run(seed, shares_blocks);
      run.run_random_roles(attack, 5s);
      run.verify_outcome();
    } catch (const simulation::SimulationFailure& failure) {
      ADD_FAILURE() << "seed " << seed << ": " << failure.what();
    }
  }
}

TEST_P(RandomRoleTest, NoCorrectReplicaStopsOrIsCharged) {
  run_random_seeds(get_attack(GetParam()), /*shares_blocks=*/false);
}

TEST_P(RandomRoleTest, NoCorrectReplicaStopsOrIsChargedWithSharedBlocks) {
  run_random_seeds(get_attack(GetParam()), /*shares_blocks=*/true);
}

INSTANTIATE_TEST_SUITE_P(All, RandomRoleTest, testing::Values("randomize_fields", "replay_messages"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace lemark::adversary
