#pragma once

#include "tools/bench/options.h"

namespace lemark {

// Runs the benchmark and prints its report. Returns false if the report lists a failure.
bool run_bench(const BenchOptions& options);

}  // namespace lemark
