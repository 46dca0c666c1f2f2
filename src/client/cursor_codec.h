#pragma once

#include "receipt/configuration_history.h"

namespace lemark {

// A position in a feed: a ledger index, plus the offset of the latest disaster recovery that revoked that
// index.
using FeedCursor = uint64_t;

// Converts between ledger indexes and feed cursors. docs/formats.md defines the offsets.
class CursorCodec {
 public:
  CursorCodec() = default;  // For a ledger without a recovery.
  explicit CursorCodec(const ConfigurationHistory& history);

  FeedCursor encode_index(LogIndex index) const;
  // Throws Error(invalid_argument) if a recovery has revoked `cursor`, or if the history lacks its recovery.
  // One in 47 of the latter has the slot of the latest epoch, and decodes to an index beyond the commit
  // index. Only a replica knows that index, and gives the same refusal.
  LogIndex decode_cursor(FeedCursor cursor) const;
  // If a recovery has revoked `cursor`, returns the cursor of the last entry that it did not revoke.
  std::optional<FeedCursor> find_resume_cursor(FeedCursor cursor) const;

  bool operator==(const CursorCodec&) const = default;

 private:
  // The entries from genesis or after a recovery's certified index, through the next one's.
  struct Epoch {
    LogIndex first_index = 0;
    uint64_t offset = 0;

    bool operator==(const Epoch&) const = default;
  };

  // Returns the number of the epoch that issued `cursor`, or epochs_.size() if none did.
  size_t find_epoch(FeedCursor cursor) const;

  std::vector<Epoch> epochs_ = std::vector<Epoch>(1);
  bool is_drill_ = false;
};

}  // namespace lemark
