#pragma once

#include <map>

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "runtime/runtime.h"

namespace lemark {

// Sends a removed replica the links that prove its removal, so that it erases its key. The leader does so at
// the removal, and every replica whenever that key tries to connect. The removed replica's own connections
// stay refused. Notices are addressed by key, since the ID may have a new holder.
class RemovalNotifier : public Component {
 public:
  RemovalNotifier(Runtime& runtime, const Consensus& consensus, const ConfigurationChain& configurations)
      : Component(runtime), consensus_(consensus), configurations_(configurations) {}

  // Reports that the holder of `public_key` has tried to connect.
  void handle_refused_key(const PublicKey& public_key);

  void handle_tick() override;
  void make_progress() override;

 private:
  struct KnownReplica {
    ReplicaRecord record;
    uint64_t first_number = 0;  // The configurations that have it.
    uint64_t last_number = 0;
    uint64_t next_number = 0;  // Where the next page of links starts.
    unsigned notice_count = 0;
    Duration deadline{};  // Of the latest notice.
  };

  void start_notice(KnownReplica& replica);
  void announce_receivers();

  const Consensus& consensus_;
  const ConfigurationChain& configurations_;

  std::map<PublicKey, KnownReplica> replicas_;
  uint64_t indexed_count_ = 0;  // replicas_ covers the configurations below it.
  std::map<PublicKey, KnownReplica*> receivers_;
  Duration next_send_time_{};
};

}  // namespace lemark
