#pragma once

// The config file of lemarkd. packaging/lemarkd.toml documents every key.

#include <filesystem>

#include "runtime/options.h"
#include "transport/peer_transport.h"

namespace lemark {

class TomlReader;

// The limits that each party has on one replica, over all of its connections.
struct CallerLimits {
  // A member's further batches wait, unverified, while it has this much admitted and unanswered.
  size_t max_submit_bytes = size_t{16} << 20;
  size_t max_stream_count = 1024;
  // Further unary calls are refused.
  size_t max_active_call_count = 4096;
  // Faster unary calls are delayed. A refused batch counts as several calls.
  uint64_t max_calls_per_second = 10'000;
  uint64_t max_auditor_calls_per_second = 50'000;
};

struct ServerConfig {
  ReplicaOptions replica;
  TransportOptions transport;
  CallerLimits limits;
  std::filesystem::path genesis_path;
  std::filesystem::path trace_directory;
  bool check_steps = true;
  bool sync_trace_before_send = false;
  uint64_t trace_retention_bytes = uint64_t{256} << 20;
  std::string validator_address;  // Empty if traces are not streamed.

  std::string client_listen_address;
  std::string monitoring_listen_address;  // Empty if there is no HTTP endpoint.
  // Both are empty if lemarkd issues and renews its own certificate.
  std::filesystem::path tls_certificate_path;
  std::filesystem::path tls_key_path;

  size_t rpc_thread_count = 0;
  size_t worker_thread_count = 0;
  std::string log_level = "info";
  bool use_json_log = true;

  std::filesystem::path get_key_path() const { return replica.signer_directory / "key.pem"; }
};

// Relative paths are relative to the file. Throws an Error that names the file, the key and the cause.
ServerConfig load_server_config(const std::filesystem::path& path);
// Reads only the ID, the paths, the history and validator_address, which a removed replica has too.
ServerConfig load_membership_config(const std::filesystem::path& path);
ServerConfig parse_server_config(TomlReader file, const std::filesystem::path& base_directory);

}  // namespace lemark
