#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/error.h"
#include "testing/simulated_file_system.h"

namespace lemark {

enum class FaultKind { single_failure, process_crash, power_loss };

// Runs a Scenario once for each seed, kind of fault and mutating file system call, with the fault at that
// call. A Scenario has a constructor from SimulatedFileSystem&, which runs without faults; run(), which
// may throw Error; and check(), which inspects the disk afterwards.
template <typename Scenario>
void run_fault_sweep(uint64_t seed_count) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    for (const auto kind : {FaultKind::single_failure, FaultKind::process_crash, FaultKind::power_loss}) {
      for (uint64_t success_count = 0, failure_count = 1; failure_count > 0; ++success_count) {
        SCOPED_TRACE(fmt::format("seed {}, fault kind {}, success_count {}", seed, static_cast<int>(kind),
                                 success_count));
        SimulatedFileSystem file_system(seed << 32 | success_count);
        Scenario scenario(file_system);
        file_system.schedule_failures(success_count, kind == FaultKind::single_failure ? 1 : UINT64_MAX);
        try {
          scenario.run();
        } catch (const Error& error) {
          ASSERT_GT(file_system.get_injected_failure_count(), 0) << error.what();
        }
        failure_count = file_system.get_injected_failure_count();
        ASSERT_TRUE(success_count > 0 || failure_count > 0) << "the scenario makes no mutating call";
        file_system.schedule_failures(0, 0);
        if (kind == FaultKind::power_loss) file_system.lose_power();
        scenario.check();
        if (::testing::Test::HasFailure()) return;
      }
    }
  }
}

}  // namespace lemark
