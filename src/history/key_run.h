#pragma once

// A local file with the reference keys of a range of entries. One read of 256 bytes usually decides whether
// it has a key. docs/history.md has the layout.

#include "common/error.h"
#include "crypto/short_hash.h"
#include "history/key_table.h"
#include "io/file_system.h"

namespace lemark {

struct KeyRunSummary {
  IndexRange range;
  TimeRange created_at;    // Of the transfers in `range`.
  uint64_t key_count = 0;  // At least the number of distinct keys.

  static auto tie_fields(auto& self) { return std::tie(self.range, self.created_at, self.key_count); }
};

// Immutable and thread-safe. Every method throws an Error if the file is unreadable or edited.
class KeyRun {
 public:
  KeyRun(std::shared_ptr<const File> file, const Digest& mac_key);

  const KeyRunSummary& get_summary() const { return summary_; }
  uint64_t get_page_count() const { return page_count_; }
  // Exact, except that it is true for the neighbours of thousands of keys that were chosen for their hash.
  bool may_have_key(SearchKey key) const;
  // Appends, in increasing order, the keys of at most `max_count` pages from `first_page` on.
  void read_keys(uint64_t first_page, uint64_t max_count, std::vector<SearchKey>& keys) const;

 private:
  std::shared_ptr<const File> file_;
  KeyRunSummary summary_;
  uint64_t home_page_count_ = 0;
  uint64_t page_count_ = 0;
  ShortHashKey page_key_{};
};

class KeyRunWriter {
 public:
  // `file` is empty.
  KeyRunWriter(std::shared_ptr<File> file, const Digest& mac_key, const KeyRunSummary& summary);

  const KeyRunSummary& get_summary() const { return summary_; }
  // Takes reference keys in increasing order, and drops repeats.
  void append_key(SearchKey key);
  // Writes and syncs the complete pages.
  void flush_pages();
  void finish_file();

 private:
  void close_page(bool has_overflow);

  std::shared_ptr<File> file_;
  Digest mac_key_;
  KeyRunSummary summary_;
  uint64_t home_page_count_;
  ShortHashKey page_key_;
  uint64_t page_count_ = 0;
  uint64_t file_size_ = 0;
  std::optional<uint64_t> last_hash_;
  Bytes deltas_;  // Of the open page.
  Bytes unwritten_pages_;
};

}  // namespace lemark
