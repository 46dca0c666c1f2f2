#include "startup/server_config.h"

#include <thread>

#include "common/text.h"
#include "common/toml_reader.h"
#include "maintenance/saved_configurations.h"
#include "startup/config_values.h"
#include "startup/history_config.h"
#include "transport/socket_address.h"
#include "wire/frame.h"
#include "wire/snapshot_messages.h"

namespace lemark {
namespace {

constexpr uint64_t max_size = uint64_t{1} << 50;
constexpr uint64_t max_thread_count = 256;

void read_address(TomlReader& file, std::string_view key, std::string& value) {
  if (!file.has_key(key)) return;
  file.parse_string(key, parse_socket_address);
  value = file.get_string(key);
}

std::string read_choice(TomlReader& file, std::string_view key,
                        const std::vector<std::string_view>& choices) {
  std::string value = file.get_string(key, choices.front());
  if (std::ranges::find(choices, value) == choices.end()) {
    file.throw_key_error(key,
                         fmt::format("{} is not one of {}", quote_text(value), fmt::join(choices, ", ")));
  }
  return value;
}

void read_paths(TomlReader& file, const std::filesystem::path& base, ServerConfig& config) {
  config.genesis_path = read_path(file, "genesis", base);
  config.replica.genesis =
      file.parse_string("genesis", [&](auto&) { return load_genesis(config.genesis_path); });
  config.replica.data_directory = read_path(file, "data_directory", base);
  config.replica.signer_directory = read_path(file, "signer_directory", base);
  config.trace_directory = read_path(file, "trace_directory", base);
  if (is_inside(config.replica.signer_directory, config.replica.data_directory)) {
    file.throw_key_error("signer_directory",
                         "must be outside data_directory, which may be restored from a copy");
  }
  if (is_inside(config.trace_directory, config.replica.data_directory) ||
      config.trace_directory == config.replica.signer_directory) {
    file.throw_key_error("trace_directory",
                         "must be outside data_directory and differ from signer_directory");
  }
  if (file.has_key("tls_certificate") || file.has_key("tls_key")) {
    config.tls_certificate_path = base / file.get_string("tls_certificate");
    config.tls_key_path = base / file.get_string("tls_key");
  }
}

void read_configuration_history(TomlReader& file, const std::filesystem::path& base, ServerConfig& config) {
  ReplicaOptions& options = config.replica;
  options.configuration_history =
      file.has_key("configuration_history")
          ? file.parse_string(
                "configuration_history",
                [&](const std::string& path) { return load_history_file(options.genesis, base / path); })
          : load_optional_history(options.genesis, get_default_history_path(config.genesis_path));
  options.configuration_history = load_known_configurations(get_posix_file_system(), options);
}

void read_addresses(TomlReader& file, ServerConfig& config) {
  const ReplicaRecord record = file.parse_string("replica", [&](auto&) {
    return get_current_replica(*config.replica.configuration_history, config.replica.id);
  });
  config.transport.listen_address = record.peer_address;
  config.client_listen_address = record.client_address;
  read_address(file, "peer_listen_address", config.transport.listen_address);
  read_address(file, "client_listen_address", config.client_listen_address);
  read_address(file, "monitoring_listen_address", config.monitoring_listen_address);
  read_address(file, "validator_address", config.validator_address);

  TomlReader overrides = file.get_table("peer_addresses");
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    const std::string name = format_replica_name(peer);
    if (overrides.has_key(name)) read_address(overrides, name, config.transport.peer_addresses[peer]);
  }
  overrides.reject_unknown_keys();
}

// Shorter timeouts expire during an ordinary sync or handshake. Longer ones outlast the timeouts of clients.
void read_timing_options(TomlReader& file, ReplicaOptions& options) {
  read_milliseconds(file, "heartbeat_interval_ms", 1, options.heartbeat_interval, 3'000);
  read_milliseconds(file, "election_timeout_ms", 50, options.election_timeout, 10'000);
  if (options.election_timeout < 3 * options.heartbeat_interval) {
    file.throw_key_error("election_timeout_ms", "must be at least 3 times heartbeat_interval_ms");
  }
  read_milliseconds(file, "checkpoint_interval_ms", 0, options.checkpoint_interval, 1'500);
  if (options.checkpoint_interval > 5 * options.election_timeout) {
    file.throw_key_error("checkpoint_interval_ms", "must be at most 5 times election_timeout_ms");
  }
  read_integer(file, "batch_rate_per_interval_ms", 1, max_size, options.batch_rate_per_interval_millisecond);
  read_milliseconds(file, "read_timeout_ms", 100, options.read_timeout);
}

void read_replica_options(TomlReader& file, ReplicaOptions& options) {
  read_timing_options(file, options);
  read_integer(file, "segment_bytes", 4096, uint64_t{1} << 30, options.log.segment_bytes);
  read_integer(file, "frame_target_bytes", 1, max_frame_batch_bytes - max_batch_bytes,
               options.frame_target_bytes);
  read_integer(file, "frame_cache_bytes", 0, max_size, options.frame_cache_bytes);
  read_integer(file, "max_uncommitted_entry_count", 1, max_size, options.max_uncommitted_entry_count);
  read_integer(file, "max_member_queue_bytes", max_batch_bytes, max_size, options.max_member_queue_bytes);
  read_integer(file, "min_available_disk_bytes", 0, INT64_MAX, options.min_available_disk_bytes);
  read_integer(file, "min_sharing_bytes_per_second", 0, max_size, options.min_sharing_bytes_per_second);
  options.relays_blocks = file.get_boolean("relay_blocks", options.relays_blocks);
  read_integer(file, "max_direct_bytes_per_second", 0, max_size, options.max_direct_bytes_per_second);
  if (file.has_key("topology")) {
    file.throw_key_error(
        "topology", "no longer exists: delete it. The leader uses relays above max_direct_bytes_per_second");
  }
}

void read_snapshot_options(TomlReader& file, SnapshotOptions& options) {
  read_integer(file, "snapshot_interval_entry_count", 50, 100'000'000, options.interval_entry_count);
  read_integer(file, "snapshot_interval_bytes", 4096, max_size, options.interval_bytes);
  read_integer(file, "snapshot_catch_up_entry_count", 1, max_size, options.catch_up_entry_count);
  read_integer(file, "snapshot_chunk_bytes", 256, max_chunk_bytes, options.chunk_bytes);
}

void read_limits(TomlReader& file, CallerLimits& limits) {
  read_integer(file, "max_member_submit_bytes", 1, max_size, limits.max_submit_bytes);
  read_integer(file, "max_member_stream_count", 1, max_size, limits.max_stream_count);
  read_integer(file, "max_party_active_call_count", 8, max_size, limits.max_active_call_count);
  read_integer(file, "max_party_calls_per_second", 10, 1'000'000'000, limits.max_calls_per_second);
  read_integer(file, "max_auditor_calls_per_second", 10, 1'000'000'000, limits.max_auditor_calls_per_second);
}

void read_process_options(TomlReader& file, ServerConfig& config) {
  const uint64_t core_count = std::thread::hardware_concurrency();
  config.rpc_thread_count =
      file.get_integer("rpc_thread_count", 1, max_thread_count, std::clamp<uint64_t>(core_count / 4, 1, 4));
  // Two pools have this size. With more threads than cores, a burst of work delays the serial threads.
  config.worker_thread_count = file.get_integer("worker_thread_count", 1, max_thread_count,
                                                std::clamp<uint64_t>(core_count / 2, 2, 8));
  read_integer(file, "transport_thread_count", 1, max_thread_count, config.transport.thread_count);
  read_milliseconds(file, "peer_timeout_ms", 80, config.transport.peer_timeout, 60'000);
  config.check_steps = file.get_boolean("check_steps", config.check_steps);
  config.sync_trace_before_send = file.get_boolean("sync_trace_before_send", config.sync_trace_before_send);
  read_integer(file, "trace_retention_bytes", 0, max_size, config.trace_retention_bytes);
  config.log_level = read_choice(file, "log_level", {"info", "debug", "warning", "error"});
  config.use_json_log = read_choice(file, "log_format", {"json", "text"}) == "json";
}

// The rest of the file needs a replica of the latest configuration.
ServerConfig read_membership(TomlReader& file, const std::filesystem::path& base_directory) {
  ServerConfig config;
  config.replica.id = file.parse_string("replica", parse_replica_name);
  read_paths(file, base_directory, config);
  read_configuration_history(file, base_directory, config);
  return config;
}

void read_settings(TomlReader& file, const std::filesystem::path& base_directory, ServerConfig& config) {
  read_addresses(file, config);
  read_replica_options(file, config.replica);
  read_snapshot_options(file, config.replica.snapshots);
  read_history_options(file, base_directory, config.replica);
  read_limits(file, config.limits);
  read_process_options(file, config);
  file.reject_unknown_keys();
}

}  // namespace

ServerConfig load_server_config(const std::filesystem::path& path) {
  return parse_server_config(TomlReader::load_file(path), std::filesystem::absolute(path).parent_path());
}

ServerConfig load_membership_config(const std::filesystem::path& path) {
  TomlReader file = TomlReader::load_file(path);
  ServerConfig config = read_membership(file, std::filesystem::absolute(path).parent_path());
  read_address(file, "validator_address", config.validator_address);
  return config;
}

ServerConfig parse_server_config(TomlReader file, const std::filesystem::path& base_directory) {
  ServerConfig config = read_membership(file, base_directory);
  read_settings(file, base_directory, config);
  return config;
}

}  // namespace lemark
