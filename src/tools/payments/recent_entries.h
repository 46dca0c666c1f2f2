#pragma once

#include <span>

#include "client/client.h"
#include "tools/payments/recovery_guard.h"

namespace lemark {

// Identifies the currency, the amount and the creditor's institution, since a branch's BIC can have resolved
// to its primary office.
int64_t compute_candidate_key(const Configuration& configuration, const Transfer& transfer);
int64_t compute_candidate_key(const Configuration& configuration, const TransferFields& fields);

// An index, in SentMessages, of the member's entries that other senders have submitted, and whose payloads
// have not been read. It finds the originals that an earlier release sent without a marker, and the markers
// of other MsgIds. Methods block, and throw the errors of the client.
class RecentEntries {
 public:
  struct Entry {
    int64_t candidate_key = 0;
    LogIndex index = 0;
    std::string reference;
    std::optional<int64_t> payload_key;  // Of a transfer, unless schema version 2 has stored the entry.
  };

  // The arguments must outlive the index, which ignores the entries before `first_index`. From read_feed
  // on, it also ignores those that an earlier run with this database has skipped.
  RecentEntries(Client& client, SentMessages& sent_messages, SqliteConnection& connection,
                const RecoveryGuard& recovery_guard, LogIndex first_index)
      : client_(client),
        sent_messages_(sent_messages),
        connection_(connection),
        recovery_guard_(recovery_guard),
        first_index_(first_index) {}

  LogIndex get_first_index() const { return first_index_; }
  // Continues the member's feed from the stored cursor.
  void read_feed();
  // These two return the newest entries after `after_index`.
  std::vector<Entry> list_transfers(int64_t candidate_key, size_t max_count, LogIndex after_index = 0);
  std::vector<Entry> list_markers(size_t max_count, LogIndex after_index);
  // Requires write_records.
  void remove_entries(std::span<const Entry> entries);

 private:
  LogIndex read_cursor(const std::string& name);
  // Requires write_records. Never lowers the cursor.
  void store_cursor(const std::string& name, LogIndex last_index);
  void update_first_index(LogIndex end_index);
  TransferPage read_page(const CursorCodec& codec, LogIndex after_index, LogIndex last_index);
  std::optional<Entry> create_entry(const Configuration& configuration, const Receipt& receipt);
  int64_t get_marker_key() const { return compute_stable_key(sent_messages_.get_member()); }

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  const RecoveryGuard& recovery_guard_;
  LogIndex first_index_;
};

}  // namespace lemark
