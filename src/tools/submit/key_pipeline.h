#pragma once

#include <deque>
#include <future>

#include "payments/instruction.h"

namespace lemark {

// The keys of an ISO 20022 transaction cost twice as much as reading it. This class computes them in chunks
// on other threads, while its caller continues to read the file. The handler gets the instructions in their
// order, with their keys, on the caller's thread. Both methods throw the errors of compute_transaction_keys.
class KeyPipeline {
 public:
  explicit KeyPipeline(InstructionHandler handler) : handler_(std::move(handler)) {}

  void add_instruction(const PaymentInstruction& instruction);
  // Passes all remaining instructions to the handler.
  void flush_instructions();

 private:
  using Chunk = std::vector<PaymentInstruction>;

  void start_chunk(std::launch policy);
  void deliver_oldest_chunk();

  InstructionHandler handler_;
  Chunk open_chunk_;  // Those from open_count_ on are kept for their allocations.
  size_t open_count_ = 0;
  size_t open_bytes_ = 0;
  std::deque<std::future<Chunk>> started_chunks_;
};

}  // namespace lemark
