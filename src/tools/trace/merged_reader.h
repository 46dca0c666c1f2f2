#pragma once

#include <filesystem>
#include <memory>

#include "validator/report.h"

namespace lemark {

// Reads the events of several replicas in the order of their wall times, and each replica's in their own.
class MergedTraceReader {
 public:
  // `directory` is one replica's trace directory, or holds one for each.
  explicit MergedTraceReader(const std::filesystem::path& directory);
  ~MergedTraceReader();

  // Returns nothing at the end. Throws Error(corrupt_data) once the events before some damage are read.
  std::optional<ReplicaStep> read_step();

 private:
  class RecordSource;
  std::vector<std::unique_ptr<RecordSource>> sources_;
};

}  // namespace lemark
