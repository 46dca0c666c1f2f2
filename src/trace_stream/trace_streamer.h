#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "receipt/configuration_history.h"

namespace lemark {

struct TraceStreamerOptions {
  std::filesystem::path directory;
  std::filesystem::path anchor_path;
  std::string validator_address;
  // Called on the streamer's thread. The result has every configuration whose replicas a recorded event
  // cites.
  std::function<std::shared_ptr<const ConfigurationHistory>()> get_configurations;
  // Of the files that the validator's checkpoint covers, the newest are kept up to this size.
  uint64_t retained_bytes = 0;
};

// Sends a replica's trace files to the live validator from its own thread, reconnects without a limit, and
// removes validated files. It reads only the files, so a slow or dead validator delays nothing. It
// compares them with the anchor, so the validator gets exactly what the process recorded.
class TraceStreamer {
 public:
  TraceStreamer(TraceStreamerOptions options, const SigningKey& key);
  ~TraceStreamer();

  // Waits until a connected validator has every event recorded so far, or for a second at most.
  void flush_events();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
