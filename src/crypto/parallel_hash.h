#pragma once

#include "crypto/hash.h"

namespace lemark {

// Stores the SHA-256 of messages[i] in digests[i]. On x86-64 it hashes up to 16 messages at once in vector
// registers, which is 2.5 times as fast as compute_sha256 for 1 KB each. Thread-safe.
void compute_each_sha256(std::span<const ByteView> messages, std::span<Digest> digests);

// Copies short messages, and hashes them in groups with compute_each_sha256.
class HashQueue {  // NOLINT(*-member-init): only the used part of each array is read.
 public:
  // Stores the SHA-256 of the concatenation of `parts` in `digest`, at the latest in flush_messages.
  void add_message(std::initializer_list<ByteView> parts, Digest& digest);
  void flush_messages();

 private:
  static constexpr size_t max_message_count = 32;

  size_t message_count_ = 0;
  size_t byte_count_ = 0;
  std::array<ByteView, max_message_count> messages_;
  std::array<Digest*, max_message_count> outputs_;
  std::array<uint8_t, 384 * max_message_count> bytes_;
};

}  // namespace lemark
