#pragma once

#include "client/client.h"
#include "presentation/formats.h"
#include "tools/cluster/cluster_directory.h"
#include "tools/common/wait_until.h"

namespace lemark {

// The processes of a local cluster.
class LocalCluster {
 public:
  explicit LocalCluster(ClusterDirectory directory);

  // The latest configuration that the directory's history holds.
  std::shared_ptr<const Configuration> get_configuration() const;
  bool is_running(const std::string& process_name) const;

  // `program` takes lemarkd's arguments. By default, it is the lemarkd beside this program.
  void start_replica(ReplicaId id, const std::filesystem::path& program = {}) const;
  void start_validator() const;
  // Stops the replicas among `process_names` first, so that the validator sees their last events.
  void stop_processes(const std::vector<std::string>& process_names) const;
  void stop_all_processes() const;

  // Each throws an Error with the cause after `timeout`, or as soon as the process exits.
  void wait_until_serving(ReplicaId id, Duration timeout) const;
  void wait_until_healthy(ReplicaId id, Duration timeout) const;
  void wait_for_validator(Duration timeout) const;

  // The report of `lemark cluster status`.
  Json describe_cluster() const;

 private:
  // Fails at once if the process exits. An Error from `check_condition` is retried.
  void wait_for_process(const std::string& name, Duration timeout,
                        const ConditionCheck& check_condition) const;
  Json describe_replica(const ReplicaRecord& record) const;
  Json fetch_validator_report() const;
  Json describe_validator() const;
  Json describe_pid(const std::string& process_name) const;

  ClusterDirectory directory_;
  std::unique_ptr<Client> client_;
};

}  // namespace lemark
