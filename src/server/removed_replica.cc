#include "server/removed_replica.h"

#include <spdlog/spdlog.h>

#include "maintenance/saved_configurations.h"
#include "trace/trace_anchor.h"
#include "trace_stream/trace_streamer.h"

namespace lemark {
namespace {

void deliver_trace(const ServerConfig& config, const StreamKey& stream_key) {
  const std::filesystem::path anchor_path = get_anchor_path(config.replica.signer_directory);
  const auto history = std::make_shared<const ConfigurationHistory>(*config.replica.configuration_history);
  if (config.validator_address.empty() || history->get_latest().validators.empty() ||
      !load_trace_anchor(anchor_path))
    return;
  spdlog::info("r{} is removed; it exits once the validator has its trace", config.replica.id);
  TraceStreamer streamer({.directory = config.trace_directory,
                          .anchor_path = anchor_path,
                          .validator_address = config.validator_address,
                          .get_configurations = [history] { return history; },
                          .retention = {.retained_bytes = UINT64_MAX},
                          .grant = stream_key.grant},
                         stream_key.key);
  streamer.wait_for_delivery();
}

}  // namespace

void finish_removal(const ServerConfig& config) {
  FileSystem& file_system = get_posix_file_system();
  const bool is_erased_now = erase_removed_key(file_system, config.replica);
  const std::optional<StreamKey> stream_key = load_stream_key(file_system, config.replica.signer_directory);
  if (!is_erased_now && (!stream_key || exists(config.get_key_path()))) return;
  if (stream_key) deliver_trace(config, *stream_key);
  remove_stream_key(file_system, config.replica.signer_directory);
  throw_error(ErrorCode::invalid_argument, "erased the key {}: governors have removed it",
              config.get_key_path().string());
}

}  // namespace lemark
