// Records a stopped local cluster's events again at a fixed rate, and streams them to its live validator,
// which must be new. That measures the validator at rates which the replicas cannot reach on one host.

#include <spdlog/spdlog.h>

#include <thread>

#include "common/temporary_directory.h"
#include "crypto/key_file.h"
#include "tools/common/formats.h"
#include "tools/common/validator_address.h"
#include "tools/trace/merged_reader.h"
#include "trace/trace_writer.h"
#include "trace_stream/trace_streamer.h"
#include "trace_stream/validator_status.h"

namespace lemark {
namespace {

constexpr uint64_t burst_event_count = 256;
constexpr Duration catch_up_timeout = std::chrono::seconds(60);

struct ReplayedReplica {
  ReplayedReplica(ReplicaId id, const TraceStreamerOptions& options, const SigningKey& key)
      : writer({options.directory, options.anchor_path, id}, key), streamer(options, key) {}

  TraceWriter writer;
  TraceStreamer streamer;
};

Json replay_traces(const std::filesystem::path& directory, double events_per_second) {
  const ConnectionOptions connection{.directory = directory};
  const Configuration genesis = load_history(connection).get_genesis();
  const std::string address = find_validator_address(connection, "");
  const TemporaryDirectory output_directory;
  std::map<ReplicaId, ReplayedReplica> replicas;
  for (const ReplicaRecord& record : genesis.replicas) {
    const std::string name = format_replica_name(record.id);
    replicas.try_emplace(record.id, record.id,
                         TraceStreamerOptions{output_directory.get_path() / name,
                                              output_directory.get_path() / (name + ".anchor"), address,
                                              [key = get_validator_key(genesis)] { return key; }},
                         load_signing_key(directory / "signers" / name / "key.pem"));
  }

  MergedTraceReader reader(directory / "traces");
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t event_count = 0;
  while (const std::optional<ReplicaStep> step = reader.read_step()) {
    replicas.at(step->replica).writer.record_event(step->record.event);
    if (++event_count % burst_event_count != 0) continue;
    std::this_thread::sleep_until(start_time +
                                  to_duration(static_cast<double>(event_count) / events_per_second));
  }
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  const ValidatorStatus status =
      fetch_validator_status(address, genesis, load_identity(connection, "operator").key, catch_up_timeout);
  if (!status.report.at("valid") || status.report.at("event_count") != event_count) {
    throw_error(ErrorCode::corrupt_data, "after {} events, the validator reports {}", event_count,
                status.report_text);
  }
  return {{"replay_seconds", seconds},
          {"replay_events_per_second", static_cast<double>(event_count) / seconds},
          {"replay_lag_p99_ms", compute_lag_quantile_ms({}, status, 0.99)}};
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: trace-replay CLUSTER_DIRECTORY EVENTS_PER_SECOND\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  lemark::print_json(lemark::replay_traces(arguments[1], std::stod(arguments[2])));
}
