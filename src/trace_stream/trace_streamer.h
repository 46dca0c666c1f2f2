#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "io/disk_space.h"
#include "receipt/configuration_history.h"
#include "signer/stream_key.h"
#include "trace_stream/trace_pruning.h"

namespace lemark {

struct TraceStreamerOptions {
  std::filesystem::path directory;
  std::filesystem::path anchor_path;
  std::string validator_address;
  // Called on the streamer's thread. The result has every configuration whose replicas a recorded event
  // cites.
  std::function<std::shared_ptr<const ConfigurationHistory>()> get_configurations;
  TraceRetention retention;
  std::optional<StreamKeyGrant> grant;  // Set if the streamer's key is a StreamKey.
  // Both are set while the replica runs.
  DiskSpace* disk_space = nullptr;
  std::function<void()> wait_for_writes;  // As in TraceWriter.
};

// Sends a replica's trace files to the live validator from its own thread, reconnects without a limit, and
// removes validated files. It reads only the files, so a slow or dead validator delays nothing. It
// compares them with the anchor, so the validator gets exactly what the process recorded.
class TraceStreamer {
 public:
  TraceStreamer(TraceStreamerOptions options, const SigningKey& key);
  ~TraceStreamer();

  // Waits until a connected validator has every event recorded so far, or for a second at most. Returns
  // whether it has them.
  bool flush_events();
  // As flush_events, but for a trace that has ended, and without a timeout. It also returns if the validator
  // refuses the key for good.
  void wait_for_delivery();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
