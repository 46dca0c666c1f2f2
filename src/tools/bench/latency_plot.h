#pragma once

#include <string>

#include "tools/bench/measurements.h"

namespace lemark {

// An SVG image of the median, 99th percentile and maximum transfer latency over the run.
std::string format_latency_plot(const Measurements& measurements, double rate);

}  // namespace lemark
