#include <gtest/gtest.h>

#include <set>

#include "simulation/seed_runner.h"

namespace lemark::simulation {
namespace {

// The second run of each seed follows other seeds in this process, so it has other heap addresses and caches.
TEST(SimulationTest, SeedReproducesRunExactly) {
  constexpr uint64_t seed_count = 12;
  std::vector<SeedResult> results;
  run_seeds(1, seed_count, 2, [&](const SeedResult& result) { results.push_back(result); });
  std::set<uint64_t> fingerprints;
  for (const SeedResult& expected : results) {
    const SeedResult actual = run_seed(expected.seed);
    EXPECT_EQ(actual.fingerprint, expected.fingerprint) << "seed " << expected.seed;
    EXPECT_EQ(actual.counters, expected.counters) << "seed " << expected.seed;
    fingerprints.insert(actual.fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), seed_count);
}

}  // namespace
}  // namespace lemark::simulation
