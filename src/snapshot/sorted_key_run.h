#pragma once

// A run of permanent keys is one piece, which holds a static Merkle B-tree:
//   key pages    snapshot/key_page.h
//   index pages  a PageLink for each key page
//   summary      a PageLink for each index page, then the KeyFilter if the run has one
// Only the summary stays in memory. A lookup that passes the filter reads and verifies two pages.

#include <atomic>
#include <mutex>

#include "snapshot/key_filter.h"
#include "snapshot/piece_store.h"

namespace lemark {

struct KeyPiece {
  PieceId id;
  uint32_t key_page_count = 0;
  Digest summary_digest{};  // As compute_piece_id gives it.

  static auto tie_fields(auto& self) { return std::tie(self.id, self.key_page_count, self.summary_digest); }
};

// Thread-safe. Every key that it returns, and every absence, is checked against KeyPiece::summary_digest.
// A method that finds the piece corrupt or absent marks it damaged, and throws Error(corrupt_data).
class SortedKeyRun {
 public:
  struct Probe {
    const SortedKeyRun* run;
    PermanentKey key;  // At least the first key of `run`.

    bool operator==(const Probe&) const = default;
  };

  // Reads nothing.
  SortedKeyRun(const PieceStore& pieces, const KeyPiece& piece) : pieces_(pieces), piece_(piece) {}
  // Writes the piece. `keys` is sorted, distinct and not empty. With a `filter_block_key_count` of 0, the run
  // has no filter.
  SortedKeyRun(const PieceStore& pieces, std::span<const PermanentKey> keys, size_t filter_block_key_count);

  const KeyPiece& get_piece() const { return piece_; }
  uint64_t get_summary_bytes() const;
  // Reads and verifies the summary, unless it is in memory.
  const KeyFilter& load_filter() const {
    if (!is_loaded_.load(std::memory_order_acquire)) read_summary();
    return filter_;
  }
  // Returns the keys from `first_key` on, through the first that is at least `limit`.
  std::vector<PermanentKey> read_keys(const PermanentKey& first_key, const PermanentKey& limit) const;
  // Appends the key of each probe whose run has it, in order. The disk reads of all `probes` overlap.
  static void find_keys(std::span<const Probe> probes, std::vector<PermanentKey>& output);

 private:
  void read_summary() const;
  void adopt_summary(ByteView summary) const;
  // Returns the links of the index pages. Throws MemoryCorruption.
  ByteView load_root_links() const;
  // Returns the result of `read_piece`, and marks the piece if that finds damage.
  auto detect_damage(const auto& read_piece) const;

  PieceStore pieces_;
  KeyPiece piece_;
  mutable std::mutex load_mutex_;
  mutable std::atomic<bool> is_loaded_ = false;  // Once it is set, the members below never change.
  mutable KeyFilter filter_;
  mutable Bytes root_links_;
  mutable uint64_t root_checksum_ = 0;
};

}  // namespace lemark
