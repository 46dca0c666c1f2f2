#pragma once

#include "presentation/formats.h"
#include "tools/bench/options.h"

namespace lemark {

// Maps each stage of `lemark_stage_seconds` to its count, mean, median and 99th percentile between two
// /metrics pages of one replica. After a restart, they cover the time since then.
Json summarize_stages(const std::string& initial_page, const std::string& final_page);

// Reads the replicas' /metrics at construction, and again after the run.
class StageMonitor {
 public:
  explicit StageMonitor(const BenchOptions& options);

  // Maps the name of each replica that answers and exports stages to the result of summarize_stages.
  Json summarize_run() const;

 private:
  std::vector<std::string> fetch_pages() const;

  const std::vector<std::string> addresses_;
  const std::vector<std::string> initial_pages_;
};

}  // namespace lemark
