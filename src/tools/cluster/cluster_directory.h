#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "receipt/configuration.h"

namespace lemark {

struct ClusterLayout {
  size_t replica_count = 7;
  size_t site_count = 3;
  size_t member_count = 40;
  // Replica N gets this port plus 3N for peers, then clients and monitoring; the validator gets the next
  // two. With 0, the ports are random free ones.
  uint16_t base_port = 0;
  uint64_t duplicate_window_seconds = Configuration().duplicate_window_seconds;
};

struct ValidatorAddresses {
  std::string listen_address;
  std::string metrics_address;
};

// The files of a local cluster. A process's name is "validator" or a replica's name.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path);

  bool has_cluster() const;
  // Throws Error(not_found) unless has_cluster().
  void require_cluster() const;
  // Writes keys, signers, configs and genesis.toml. The directory must be missing or empty.
  // Each of `settings` is "key=value", for every replica's config. A failure leaves no file behind.
  void create_cluster(const ClusterLayout& layout, const std::vector<std::string>& settings) const;
  // Edits the config of replica `id`. Changes nothing if the result is invalid.
  void apply_settings(ReplicaId id, const std::vector<std::string>& settings) const;

  // Writes the signer directory and the config of a new replica `id`, which takes the site and the settings
  // of `predecessor`. Returns its record.
  ReplicaRecord create_successor(const Configuration& configuration, const ReplicaRecord& predecessor,
                                 ReplicaId id) const;

  ValidatorAddresses load_validator_addresses() const;
  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_genesis_path() const { return path_ / "genesis.toml"; }
  std::filesystem::path get_key_path(const std::string& party) const {
    return path_ / "keys" / (party + ".pem");
  }
  std::filesystem::path get_config_path(const std::string& name) const {
    return path_ / "config" / (name + ".toml");
  }
  std::filesystem::path get_log_path(const std::string& name) const {
    return path_ / "logs" / (name + ".log");
  }
  std::filesystem::path get_lock_path(const std::string& name) const {
    return path_ / "run" / (name + ".lock");
  }

 private:
  // Includes those of stopped processes, which appear free.
  std::set<uint16_t> list_assigned_ports(const Configuration& configuration) const;
  void write_files(const ClusterLayout& layout, const std::vector<std::string>& settings) const;
  PartyRecord create_party(const std::string& name) const;
  void create_parties(const ClusterLayout& layout, Configuration& genesis) const;

  std::filesystem::path path_;
};

}  // namespace lemark
