#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "validator/chunk_validator.h"

namespace lemark {

struct DirectoryValidationOptions {
  // Holds r0, r1 and so on, r0.1, r0.2 and so on for earlier holders of an ID, and optionally the live
  // validator's state.
  std::filesystem::path directory;
  // Holds rN/trace-anchor for each replica. Without its anchor, the end of a trace is unconfirmed.
  std::filesystem::path signers_directory;
  TrustedKeys trusted_keys;
  // Replicas whose machines were lost, so that their traces are absent or end early.
  ReplicaSet lost_replicas = 0;
  bool accepts_pruned_traces = false;  // See ChunkValidator.
  std::function<void(uint64_t event_count)> report_progress;
};

struct DirectoryValidation {
  ValidationReport report;
  // Those of report.event_count that the live validator's checkpoint covers. The replay starts from the
  // checkpoint only if files have been pruned.
  uint64_t checkpoint_event_count = 0;
  uint64_t unsealed_event_count = 0;  // At the ends of open traces, and covered by no seal or anchor.
  bool is_authenticated = true;       // Whether every trace is signed with a trusted key.
};

// The subdirectories of `directory` that are named after a replica. Throws Error(not_found) if there is none.
std::map<ReplicaId, std::filesystem::path> find_trace_directories(const std::filesystem::path& directory);

// Validates everything that was recorded before the call. The replicas may be running.
DirectoryValidation validate_trace_directory(const DirectoryValidationOptions& options);

}  // namespace lemark
