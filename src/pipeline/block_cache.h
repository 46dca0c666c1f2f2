#pragma once

#include <deque>
#include <map>

#include "protocol/local_conditions.h"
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
  BlockCache(Runtime& runtime, const LocalConditions& conditions, Messenger& messenger)
      : Component(runtime), conditions_(conditions), messenger_(messenger) {}

  void handle_message(const Cause& cause, const BlockDelivery& message);
  // Notes that a frame waits for a block that `source` is about to send.
  void expect_reply(ReplicaId source);
  void add_block(ReplicaId sender, const SharedBlock& block);
  // Returns nullptr if the block is not verified yet.
  SharedBlock take_block(const Digest& digest);
  // When the oldest block from `sender` that is not verified yet arrived, or the maximum.
  Duration get_unverified_time(ReplicaId sender) const;
  // Whether megabytes of verified blocks from `sender` wait for a frame.
  bool has_unused_blocks(ReplicaId sender) const;
  // When a frame last used a block from `sender`.
  Duration get_last_use_time(ReplicaId sender) const { return senders_.at(sender).last_use_time; }

  void handle_tick() override;

 private:
  struct ReceivedBlock {
    Cause cause;
    SharedBytes compressed;
    Duration arrival_time{};
    bool is_finished = false;
  };
  struct Sender {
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
    ReplicaId sender = 0;
    SharedBlock block;
  };

  bool is_suspended(const Sender& sender) const;
  void start_verifications(Sender& sender);
  SharedBlock remove_block(const Digest& digest);

  const LocalConditions& conditions_;
  Messenger& messenger_;
  std::array<Sender, max_replica_count> senders_;
  std::map<Digest, CachedBlock> blocks_;
};

}  // namespace lemark
