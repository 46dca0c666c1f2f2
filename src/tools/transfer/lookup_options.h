#pragma once

// The options of the commands that read from a replica or look up one transfer.

#include "client/client.h"
#include "tools/common/options.h"

namespace lemark {

struct ReadOptions {
  ConnectionOptions connection;
  std::string replica_name;
  bool use_json = false;

  ReplicaId get_replica() const {
    return replica_name.empty() ? no_replica : parse_replica_name(replica_name);
  }
};

struct LookupOptions : ReadOptions {
  std::string member;
  std::string reference;
  std::string created_at;
  std::string date;
  std::string transaction_id;
  LogIndex min_commit_index = 0;
  std::filesystem::path receipt_path;
};

void add_read_options(CLI::App& command, ReadOptions& options);
void add_min_commit_index_option(CLI::App& command, LogIndex& min_commit_index);
void add_lookup_options(CLI::App& command, LookupOptions& options);

// Without --member, a lookup by transaction ID in a cluster directory acts as the auditor.
std::unique_ptr<Client> connect_for_lookup(const LookupOptions& options);
TransferAnswer look_up_transfer(Client& client, const LookupOptions& options, bool include_receipt);
// Throws Error(not_found) unless the transfer has committed.
Receipt look_up_receipt(Client& client, const LookupOptions& options);

}  // namespace lemark
