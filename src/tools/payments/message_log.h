#pragma once

#include "client/client.h"
#include "tools/payments/recovery_guard.h"

namespace lemark {

// The ledger's copy of the PaymentRecords of each MsgId, which all of a member's senders share.
//
// A MsgId has a sequence of markers: open_account entries without effect, whose references hold the message
// key and a sequence number, and whose payloads hold records. The ledger executes a reference once, so a
// marker commits only if its sender has imported all earlier ones. A record waits in the table `unpublished`
// until then, and is discarded if another state directory's marker commits first.
//
// After a disaster recovery, the records of a message return to that table as revoked ones. The markers that
// the ledger has kept remove theirs, and the rest is published again. A revoked record is discarded only if a
// marker of another state directory can have the same payment under another ledger reference.
//
// Methods that call the ledger block, hold no database lock meanwhile, and throw the errors of the client.
class MessageLog {
 public:
  // The arguments must outlive the log.
  MessageLog(Client& client, SentMessages& sent_messages, SqliteConnection& connection,
             const RecoveryGuard& recovery_guard);

  // Returns nothing unless `reference` is that of a marker.
  static std::optional<int64_t> parse_message_key(std::string_view reference);
  // True if `reference` is that of a marker that the database of `connection` may lack.
  static bool is_unread_marker(SqliteConnection& connection, std::string_view reference);

  // Requires write_records. Stores `record`, and queues it for publication if it changes anything.
  void add_record(const PaymentRecord& record);
  // Requires write_records. Stores `replacement`, and queues it for every message that names its `reference`,
  // since an unflagged resend reads only the markers of its own MsgId. Returns the keys of those messages.
  std::vector<int64_t> add_replacement(PaymentRecord replacement);
  // Stores the records of the markers that the database lacks.
  void import_markers(const std::vector<int64_t>& message_keys);
  // Returns once each record of `message_keys` that was queued before the call is published or discarded.
  void publish_records(const std::vector<int64_t>& message_keys);
  // Increases whenever any process discards records. A match that precedes that must be repeated.
  int64_t read_discard_count();

 private:
  struct Marker {
    int64_t message_key = 0;
    int64_t sequence = 0;
    std::string payload;
    LogIndex index = 0;  // Of its entry.
  };
  // The marker `sequence` was absent at `commit_index`.
  struct Absence {
    int64_t sequence = 0;
    LogIndex commit_index = 0;
  };

  int64_t read_marker_count(int64_t message_key);
  std::vector<int64_t> list_outdated_messages(const std::vector<int64_t>& message_keys);
  void requeue_records(int64_t message_key);
  void queue_record(const PaymentRecord& record, SentMessages::Insertions insertions, bool is_revoked);
  std::map<int64_t, Absence> read_markers(std::vector<int64_t> message_keys);
  std::optional<Marker> create_marker(int64_t message_key, int64_t last_record_id);
  TransferRequest create_transfer(const Marker& marker, bool uses_current_time) const;
  void store_markers(const std::vector<Marker>& markers);
  void repeat_queued_replacements(int64_t message_key);
  // Returns false, and changes nothing, unless `records` are the first unpublished ones of `message_key`.
  bool remove_published_records(int64_t message_key, ByteView records);
  // `committed_records` are those of another state directory's marker for `message_key`.
  void discard_records(int64_t message_key, const std::vector<PaymentRecord>& committed_records);
  // Deletes the queued records of `message_key` with their rows, except replacements, and revoked records
  // that do not satisfy `is_superseded`. Returns the ledger references that were new in them.
  std::vector<std::string> delete_records(int64_t message_key,
                                          const std::function<bool(const PaymentRecord&)>& is_superseded,
                                          bool keeps_revoked_bindings);

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  const RecoveryGuard& recovery_guard_;
};

}  // namespace lemark
