#include "pipeline/block_cache.h"

#include "receipt/batch_signatures.h"

namespace lemark {
namespace {

// Per sender. A sender at a limit loses its new blocks, so the limits also bound the rate at which blocks
// that no frame names are verified.
constexpr size_t max_memory_bytes = size_t{32} << 20;
constexpr size_t max_unverified_bytes = size_t{12} << 20;
constexpr size_t max_started_count = 4;
// Each block and each batch counts this besides its bytes.
constexpr size_t overhead_bytes = 512;
// In election timeouts.
constexpr int block_lifetime = 2;

SharedBlock verify_block(std::string_view origin, const SharedBytes& compressed) {
  std::vector<SharedBatch> batches = decompress_block(compressed.get_view());
  if (batches.size() > max_group_batch_count)
    throw_error(ErrorCode::invalid_argument, "the block has {} batches", batches.size());
  verify_batch_signatures(origin, batches);
  return make_verified_block(compressed, std::move(batches));
}

}  // namespace

SharedBlock make_verified_block(SharedBytes compressed, std::vector<SharedBatch> batches) {
  size_t memory_bytes = overhead_bytes + compressed.size();
  for (const SharedBatch& batch : batches) memory_bytes += overhead_bytes + batch->encoded.size();
  const Digest digest = compute_sha256({compressed.get_view()});
  return std::make_shared<const VerifiedBlock>(
      VerifiedBlock{std::move(compressed), digest, std::move(batches), memory_bytes});
}

bool BlockCache::is_suspended(const Sender& sender) const {
  return sender.memory_bytes >= max_memory_bytes || runtime_.get_time() < sender.resume_time;
}

bool BlockCache::has_unused_blocks(ReplicaId sender) const {
  return senders_.at(sender).memory_bytes >= max_memory_bytes / 16;
}

void BlockCache::expect_reply(ReplicaId source) {
  senders_.at(source).reply_deadline = runtime_.get_time() + runtime_.options.election_timeout;
}

void BlockCache::handle_message(const Cause& cause, const BlockDelivery& message) {
  Sender& sender = senders_.at(cause.sender);
  // A backlogged replica gets whole frames, and would verify every batch twice.
  if (is_suspended(sender) || sender.unverified_bytes >= max_unverified_bytes ||
      (has_unused_blocks(cause.sender) && conditions_.is_backlogged() &&
       runtime_.get_time() >= sender.reply_deadline)) {
    return runtime_.environment.increment_counter("block_dropped");
  }
  sender.unverified_bytes += overhead_bytes + message.tail.size();
  sender.unverified_blocks.push_back({cause, message.tail, runtime_.get_time()});
  start_verifications(sender);
}

void BlockCache::start_verifications(Sender& sender) {
  auto& queue = sender.unverified_blocks;
  for (; !queue.empty() && queue.front().is_finished; queue.pop_front()) {
    --sender.started_count;
    sender.unverified_bytes -= overhead_bytes + queue.front().compressed.size();
  }
  for (; queue.size() > sender.started_count && is_suspended(sender); queue.pop_back()) {
    runtime_.environment.increment_counter("block_dropped");
    sender.unverified_bytes -= overhead_bytes + queue.back().compressed.size();
  }
  while (sender.started_count < std::min(queue.size(), max_started_count)) {
    ReceivedBlock& received = queue[sender.started_count++];
    runtime_.submit_job(JobQueue::pool, [this, &sender, &received]() -> Completion {
      auto result = capture_error([&] { return verify_block(runtime_.get_origin(), received.compressed); });
      return [this, &sender, &received, result = std::move(result)] {
        if (const auto* error = std::get_if<Error>(&result)) {
          sender.resume_time = runtime_.get_time() + runtime_.options.election_timeout;
          messenger_.reject_message(received.cause, BlockDelivery::name, *error);
        } else {
          add_block(received.cause.sender, std::get<SharedBlock>(result));
        }
        received.is_finished = true;
        start_verifications(sender);
      };
    });
  }
}

void BlockCache::add_block(ReplicaId sender, const SharedBlock& block) {
  if (!blocks_.try_emplace(block->digest, CachedBlock{sender, block}).second) return;
  senders_.at(sender).memory_bytes += block->memory_bytes;
  senders_[sender].expiry_queue.emplace_back(
      runtime_.get_time() + runtime_.options.election_timeout * block_lifetime, block->digest);
}

SharedBlock BlockCache::remove_block(const Digest& digest) {
  auto node = blocks_.extract(digest);
  if (!node) return nullptr;
  senders_[node.mapped().sender].memory_bytes -= node.mapped().block->memory_bytes;
  return std::move(node.mapped().block);
}

SharedBlock BlockCache::take_block(const Digest& digest) {
  if (const auto entry = blocks_.find(digest); entry != blocks_.end())
    senders_[entry->second.sender].last_use_time = runtime_.get_time();
  return remove_block(digest);
}

Duration BlockCache::get_unverified_time(ReplicaId sender) const {
  const auto& queue = senders_.at(sender).unverified_blocks;
  return queue.empty() ? Duration::max() : queue.front().arrival_time;
}

void BlockCache::handle_tick() {
  const Duration now = runtime_.get_time();
  for (Sender& sender : senders_) {
    for (auto& queue = sender.expiry_queue; !queue.empty() && queue.front().first <= now; queue.pop_front())
      remove_block(queue.front().second);
  }
}

}  // namespace lemark
