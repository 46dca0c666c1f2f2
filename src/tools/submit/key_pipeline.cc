#include "tools/submit/key_pipeline.h"

#include "payments/payment_payload.h"

namespace lemark {
namespace {

constexpr size_t key_chunk_bytes = size_t{256} << 10;
constexpr size_t max_started_chunk_count = 6;

}  // namespace

void KeyPipeline::add_instruction(const PaymentInstruction& instruction) {
  if (!instruction.is_iso20022()) {
    flush_instructions();
    return handler_(instruction);
  }
  if (open_count_ == open_chunk_.size()) open_chunk_.emplace_back();
  open_chunk_[open_count_++] = instruction;
  open_bytes_ += instruction.transfer.payload.size();
  if (open_bytes_ < key_chunk_bytes) return;
  start_chunk(std::launch::async);
  if (started_chunks_.size() > max_started_chunk_count) deliver_oldest_chunk();
}

void KeyPipeline::flush_instructions() {
  if (open_count_ > 0) start_chunk(std::launch::deferred);
  while (!started_chunks_.empty()) deliver_oldest_chunk();
}

void KeyPipeline::start_chunk(std::launch policy) {
  open_chunk_.resize(std::exchange(open_count_, 0));
  open_bytes_ = 0;
  const auto add_keys = [](Chunk chunk) {
    for (PaymentInstruction& instruction : chunk)
      instruction.keys = compute_transaction_keys(instruction.transfer);
    return chunk;
  };
  started_chunks_.push_back(std::async(policy, add_keys, std::exchange(open_chunk_, {})));
}

void KeyPipeline::deliver_oldest_chunk() {
  std::future<Chunk> oldest_chunk = std::move(started_chunks_.front());
  started_chunks_.pop_front();
  LEMARK_CHECK(open_count_ == 0, "open_chunk_ has {} instructions that have not started", open_count_);
  open_chunk_ = oldest_chunk.get();
  for (const PaymentInstruction& instruction : open_chunk_) handler_(instruction);
}

}  // namespace lemark
