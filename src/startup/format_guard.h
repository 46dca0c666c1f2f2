#pragma once

#include <atomic>
#include <mutex>

#include "startup/server_config.h"

namespace lemark {

// Leaves files that make the builds of earlier format versions exit before they change a replica's
// directories. Those builds would take the later formats for damage. docs/storage.md lists the files.
class FormatGuard {
 public:
  // Writes the files of min_peer_protocol_version, or of the later version that the directories' identities
  // record. `config` must outlive it.
  explicit FormatGuard(const ServerConfig& config);

  // Durable on return. Call it before anything of `version` is written. Thread-safe.
  void record_version(FormatVersion version);

 private:
  void refuse_builds_below(FormatVersion version) const;

  const ServerConfig& config_;
  std::mutex mutex_;
  std::atomic<FormatVersion> recorded_version_ = initial_format_version;
};

}  // namespace lemark
