#include "pipeline/block_cache.h"

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// Per route. A route at a limit loses its new blocks, so the limits also bound the rate at which blocks
// that no frame names are verified.
constexpr size_t max_memory_bytes = size_t{32} << 20;
constexpr size_t max_unverified_bytes = size_t{12} << 20;
constexpr size_t max_started_count = 4;
// Each block and each batch counts this besides its bytes.
constexpr size_t overhead_bytes = 512;

SharedBlock verify_block(SignatureCache& signatures, const SharedBytes& compressed) {
  std::vector<SharedBatch> batches = decompress_block(compressed.get_view());
  if (batches.size() > max_group_batch_count)
    throw_error(ErrorCode::invalid_argument, "the block has {} batches", batches.size());
  signatures.verify_signatures(batches);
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

bool BlockCache::is_suspended(const Route& route) const {
  return route.memory_bytes >= max_memory_bytes || runtime_.get_time() < route.resume_time;
}

bool BlockCache::has_unused_blocks(ReplicaId origin) const {
  return std::ranges::any_of(routes_.at(origin), [](const auto& entry) {
    return entry.second.memory_bytes >= max_memory_bytes / 16;
  });
}

void BlockCache::expect_reply(ReplicaId source) {
  routes_.at(source)[source].reply_deadline = runtime_.get_time() + runtime_.options.election_timeout;
}

bool BlockCache::accept_block(const Cause& cause, ReplicaId origin, const SharedBytes& compressed) {
  Route& route = routes_.at(origin)[cause.sender];
  // A backlogged replica gets whole frames, and would verify every batch twice.
  if (is_suspended(route) || route.unverified_bytes >= max_unverified_bytes ||
      (has_unused_blocks(origin) && runtime_.status.receiver.is_backlogged &&
       runtime_.get_time() >= route.reply_deadline)) {
    runtime_.environment.increment_counter("block_dropped");
    return false;
  }
  route.unverified_bytes += overhead_bytes + compressed.size();
  route.unverified_blocks.push_back({cause, compressed, runtime_.get_time(), origin != cause.sender});
  start_verifications(route);
  return true;
}

void BlockCache::start_verifications(Route& route) {
  auto& queue = route.unverified_blocks;
  for (; !queue.empty() && queue.front().is_finished; queue.pop_front()) {
    --route.started_count;
    route.unverified_bytes -= overhead_bytes + queue.front().compressed.size();
  }
  for (; queue.size() > route.started_count && is_suspended(route); queue.pop_back()) {
    runtime_.environment.increment_counter("block_dropped");
    route.unverified_bytes -= overhead_bytes + queue.back().compressed.size();
  }
  while (route.started_count < std::min(queue.size(), max_started_count)) {
    ReceivedBlock& received = queue[route.started_count++];
    runtime_.submit_job(JobQueue::pool, [this, &route, &received]() -> Completion {
      auto result =
          capture_error([&] { return verify_block(runtime_.batch_signatures, received.compressed); });
      return [this, &route, &received, result = std::move(result)] {
        if (const auto* error = std::get_if<Error>(&result)) {
          route.resume_time = runtime_.get_time() + runtime_.options.election_timeout;
          // A relay has not verified the block, and the origin may never have sent it.
          if (!received.is_relayed) messenger_.reject_message(received.cause, BlockDelivery::name, *error);
        } else {
          add_block(route, std::get<SharedBlock>(result));
        }
        received.is_finished = true;
        start_verifications(route);
      };
    });
  }
}

void BlockCache::add_block(Route& route, const SharedBlock& block) {
  if (expected_duplicates_.erase(block->digest) > 0) return;
  if (!blocks_.try_emplace(block->digest, CachedBlock{&route, block}).second) return;
  route.memory_bytes += block->memory_bytes;
  route.expiry_queue.emplace_back(
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::block_lifetime, block->digest);
}

SharedBlock BlockCache::remove_block(const Digest& digest) {
  auto node = blocks_.extract(digest);
  if (!node) return nullptr;
  node.mapped().route->memory_bytes -= node.mapped().block->memory_bytes;
  return std::move(node.mapped().block);
}

SharedBlock BlockCache::take_block(const Digest& digest, bool is_requested) {
  const auto entry = blocks_.find(digest);
  if (entry == blocks_.end()) return nullptr;
  entry->second.route->last_use_time = runtime_.get_time();
  if (is_requested)
    expected_duplicates_[digest] =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::block_lifetime;
  return remove_block(digest);
}

Duration BlockCache::get_unverified_time(ReplicaId origin) const {
  Duration time = Duration::max();
  for (const auto& [sender, route] : routes_.at(origin)) {
    if (!route.unverified_blocks.empty()) time = std::min(time, route.unverified_blocks.front().arrival_time);
  }
  return time;
}

Duration BlockCache::get_last_use_time(ReplicaId origin) const {
  Duration time{};
  for (const auto& [sender, route] : routes_.at(origin)) time = std::max(time, route.last_use_time);
  return time;
}

void BlockCache::handle_tick() {
  const Duration now = runtime_.get_time();
  std::erase_if(expected_duplicates_, [now](const auto& entry) { return entry.second <= now; });
  for (auto& routes : routes_) {
    for (auto& [sender, route] : routes) {
      for (auto& queue = route.expiry_queue; !queue.empty() && queue.front().first <= now; queue.pop_front())
        remove_block(queue.front().second);
    }
  }
}

}  // namespace lemark
