#pragma once

#include <deque>
#include <map>

#include "protocol/messenger.h"

namespace lemark {

struct VerifiedBlock {
  SharedBytes compressed;
  Digest digest{};
  std::vector<SharedBatch> batches;
  size_t memory_bytes = 0;
};
using SharedBlock = std::shared_ptr<const VerifiedBlock>;

// The signatures of `batches` are verified, and `compressed` is their block.
SharedBlock make_verified_block(SharedBytes compressed, std::vector<SharedBatch> batches);

// Verifies the blocks that peers send, and keeps each until a frame names it. It is only a cache: any block
// may be dropped, and the frame's source then supplies it.
class BlockCache : public Component {
 public:
  BlockCache(Runtime& runtime, Messenger& messenger) : Component(runtime), messenger_(messenger) {}

  // Returns false if the block is dropped. `origin` differs from the sender if that is a relay.
  bool accept_block(const Cause& cause, ReplicaId origin, const SharedBytes& compressed);
  // Notes that a frame waits for a block that `source` is about to send.
  void expect_reply(ReplicaId source);
  void add_own_block(const SharedBlock& block) {
    add_block(routes_.at(runtime_.get_self())[runtime_.get_self()], block);
  }
  // Returns nullptr if the block is not verified yet. With `is_requested`, the second copy will be discarded.
  SharedBlock take_block(const Digest& digest, bool is_requested);
  // When the oldest block from `origin` that is not verified yet arrived, or the maximum.
  Duration get_unverified_time(ReplicaId origin) const;
  // Whether megabytes of verified blocks from `origin` wait for a frame.
  bool has_unused_blocks(ReplicaId origin) const;
  // When a frame last used a block from `origin`.
  Duration get_last_use_time(ReplicaId origin) const;

  void handle_tick() override;

 private:
  struct ReceivedBlock {
    Cause cause;
    SharedBytes compressed;
    Duration arrival_time{};
    bool is_relayed = false;
    bool is_finished = false;
  };
  // The blocks of one origin from one sender. A bad origin or relay exhausts only its own routes' quotas.
  struct Route {
    std::deque<ReceivedBlock> unverified_blocks;
    size_t started_count = 0;  // The first ones, which are on the pool or finished.
    size_t unverified_bytes = 0;
    std::deque<std::pair<Duration, Digest>> expiry_queue;
    size_t memory_bytes = 0;
    Duration last_use_time{};
    Duration reply_deadline{};
    Duration resume_time{};  // After an invalid block.
  };
  struct CachedBlock {
    Route* route = nullptr;
    SharedBlock block;
  };

  bool is_suspended(const Route& route) const;
  void start_verifications(Route& route);
  void add_block(Route& route, const SharedBlock& block);
  SharedBlock remove_block(const Digest& digest);

  Messenger& messenger_;
  std::array<std::map<ReplicaId, Route>, max_replica_count> routes_;  // By origin and sender.
  std::map<Digest, CachedBlock> blocks_;
  // With their expiry times. No frame would take them, so they would fill a slow origin's quota.
  std::map<Digest, Duration> expected_duplicates_;
};

}  // namespace lemark
