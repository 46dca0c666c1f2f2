#include "tools/cluster/local_cluster.h"

#include <fstream>
#include <future>

#include "crypto/key_file.h"
#include "startup/server_config.h"
#include "tools/cluster/background_process.h"
#include "tools/common/connect.h"
#include "trace_stream/validator_status.h"

namespace lemark {
namespace {

constexpr auto status_timeout = std::chrono::seconds(2);

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  const Json record = Json::parse(last_line, nullptr, false);
  return record.is_object() ? record.value("message", last_line) : last_line;
}

}  // namespace

LocalCluster::LocalCluster(ClusterDirectory directory) : directory_(std::move(directory)) {
  directory_.require_cluster();
  client_ = connect_client({.directory = directory_.get_path()}, "operator");
}

std::shared_ptr<const Configuration> LocalCluster::get_configuration() const {
  return client_->get_context().get_configuration();
}

bool LocalCluster::is_running(const std::string& process_name) const {
  return find_background_process(directory_.get_lock_path(process_name)).has_value();
}

void LocalCluster::start_replica(ReplicaId id, const std::filesystem::path& program) const {
  const std::string name = format_replica_name(id);
  start_background_process({program.empty() ? get_sibling_program("lemarkd") : program, "--config",
                            directory_.get_config_path(name)},
                           directory_.get_lock_path(name), directory_.get_log_path(name));
}

void LocalCluster::start_validator() const {
  const ValidatorAddresses addresses = directory_.load_validator_addresses();
  start_background_process({get_sibling_program("lemark"), "validator", "run", "--genesis",
                            directory_.get_genesis_path(), "--key", directory_.get_key_path("validator"),
                            "--state-directory", directory_.get_path() / "traces" / "validator", "--listen",
                            addresses.listen_address, "--metrics-listen", addresses.metrics_address},
                           directory_.get_lock_path("validator"), directory_.get_log_path("validator"));
}

void LocalCluster::stop_processes(const std::vector<std::string>& process_names) const {
  std::vector<std::filesystem::path> replica_locks;
  std::vector<std::filesystem::path> validator_locks;
  for (const std::string& name : process_names) {
    (name == "validator" ? validator_locks : replica_locks).push_back(directory_.get_lock_path(name));
  }
  stop_background_processes(replica_locks);
  stop_background_processes(validator_locks);
}

void LocalCluster::stop_all_processes() const {
  std::vector<std::string> names = {"validator"};
  for (ReplicaId id = 0; id < max_replica_count; ++id) names.push_back(format_replica_name(id));
  stop_processes(names);
}

void LocalCluster::wait_for_process(const std::string& name, Duration timeout,
                                    const ConditionCheck& check_condition) const {
  const std::filesystem::path log_path = directory_.get_log_path(name);
  wait_until(timeout, [&] {
    if (!is_running(name)) {
      throw_error(ErrorCode::unavailable, "{} exited: {} (see {})", name, read_last_line(log_path),
                  log_path.string());
    }
    const Result<std::string> result = capture_error(check_condition);
    const auto* error = std::get_if<Error>(&result);
    const std::string failure = error != nullptr ? error->what() : std::get<std::string>(result);
    return failure.empty() ? failure
                           : fmt::format("{} is not ready: {} (see {})", name, failure, log_path.string());
  });
}

void LocalCluster::wait_until_serving(ReplicaId id, Duration timeout) const {
  wait_for_process(format_replica_name(id), timeout, [&] {
    client_->get_replica_status(id);
    return "";
  });
}

void LocalCluster::wait_until_healthy(ReplicaId id, Duration timeout) const {
  wait_for_process(format_replica_name(id), timeout,
                   [&] { return client_->get_replica_status(id).health_detail; });
}

void LocalCluster::wait_for_validator(Duration timeout) const {
  wait_for_process("validator", timeout, [&] {
    fetch_validator_report();
    return "";
  });
}

Json LocalCluster::describe_pid(const std::string& process_name) const {
  const auto pid = find_background_process(directory_.get_lock_path(process_name));
  return pid ? Json(*pid) : Json();
}

Json LocalCluster::describe_replica(const ReplicaRecord& record) const {
  const std::string name = format_replica_name(record.id);
  const auto config = capture_error([&] { return load_server_config(directory_.get_config_path(name)); });
  const auto* valid_config = std::get_if<ServerConfig>(&config);
  Json report = {
      {"id", name},
      {"site", record.site},
      {"pid", describe_pid(name)},
      {"role", "down"},
      {"term", nullptr},
      {"commit_index", nullptr},
      {"last_index", nullptr},
      {"is_healthy", false},
      {"health_detail", "the process is not running"},
      {"client_address", record.client_address},
      {"peer_address", record.peer_address},
      {"monitoring_address", valid_config != nullptr ? valid_config->monitoring_listen_address : ""}};
  if (report["pid"].is_null()) return report;
  try {
    const ReplicaStatus status = client_->get_replica_status(record.id, status_timeout);
    report.update({{"role", status.role},
                   {"term", status.term.get_number()},
                   {"commit_index", status.commit_index},
                   {"last_index", status.last_index},
                   {"is_healthy", status.is_healthy},
                   {"health_detail", status.health_detail}});
  } catch (const Error& error) {
    report.update({{"role", "unreachable"}, {"health_detail", error.what()}});
  }
  return report;
}

Json LocalCluster::fetch_validator_report() const {
  return fetch_validator_status(directory_.load_validator_addresses().listen_address, *get_configuration(),
                                load_signing_key(directory_.get_key_path("validator")))
      .report;
}

Json LocalCluster::describe_validator() const {
  const ValidatorAddresses addresses = directory_.load_validator_addresses();
  Json report = {{"pid", describe_pid("validator")},
                 {"verdict", "down"},
                 {"address", addresses.listen_address},
                 {"monitoring_address", addresses.metrics_address}};
  if (report["pid"].is_null()) return report;
  try {
    const Json status = fetch_validator_report();
    for (const char* key : {"verdict", "event_count", "lag_ms"}) report[key] = status.at(key);
  } catch (const Error&) {
    report["verdict"] = "unreachable";
  }
  return report;
}

Json LocalCluster::describe_cluster() const {
  const auto configuration = get_configuration();
  std::vector<std::future<Json>> futures;
  for (const ReplicaRecord& record : configuration->replicas) {
    futures.push_back(std::async(std::launch::async, [&] { return describe_replica(record); }));
  }
  Json report = {{"directory", directory_.get_path().string()},
                 {"origin", configuration->origin},
                 {"leader", nullptr},
                 {"replicas", Json::array()},
                 {"validator", describe_validator()}};
  uint64_t leader_term = 0;
  for (auto& future : futures) {
    const Json& replica = report["replicas"].emplace_back(future.get());
    if (replica["role"] != "leader" || replica["term"] < leader_term) continue;
    leader_term = replica["term"];
    report["leader"] = replica["id"];
  }
  return report;
}

}  // namespace lemark
