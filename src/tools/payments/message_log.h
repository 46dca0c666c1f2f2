#pragma once

#include "client/client.h"
#include "tools/payments/sent_messages.h"

namespace lemark {

// The ledger's copy of the PaymentRecords of each MsgId, which all of a member's senders share.
//
// A MsgId has a sequence of markers: open_account entries without effect, whose references hold the message
// key and a sequence number, and whose payloads hold records. The ledger executes a reference once, so a
// marker commits only if its sender has imported all earlier ones. A record waits in the table `unpublished`
// until then, and is discarded if another state directory's marker commits first.
//
// Methods that call the ledger block, hold no database lock meanwhile, and throw the errors of the client.
class MessageLog {
 public:
  // The arguments must outlive the log.
  MessageLog(Client& client, SentMessages& sent_messages, SqliteConnection& connection);

  // Returns nothing unless `reference` is that of a marker.
  static std::optional<int64_t> parse_message_key(std::string_view reference);
  // True if `reference` is that of a marker that the database of `connection` may lack.
  static bool is_unread_marker(SqliteConnection& connection, std::string_view reference,
                               int64_t recovery_count);

  // Requires write_records. Stores `record`, and queues it for publication if it is new.
  void add_record(const PaymentRecord& record);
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
  };
  // The marker `sequence` was absent at `commit_index`.
  struct Absence {
    int64_t sequence = 0;
    LogIndex commit_index = 0;
  };

  int64_t read_marker_count(int64_t message_key);
  std::vector<int64_t> list_outdated_messages(const std::vector<int64_t>& message_keys);
  void reset_message(int64_t message_key);
  std::map<int64_t, Absence> read_markers(std::vector<int64_t> message_keys);
  std::optional<Marker> create_marker(int64_t message_key, int64_t last_record_id);
  TransferRequest create_transfer(const Marker& marker, bool uses_current_time) const;
  void store_markers(const std::vector<Marker>& markers);
  // Returns false, and changes nothing, unless `records` are the first unpublished ones of `message_key`.
  bool remove_published_records(int64_t message_key, ByteView records);
  void discard_records(int64_t message_key);
  // Adds the other messages that are bound to `reference` to `message_keys`.
  void collect_dependent_messages(std::string_view reference, std::set<int64_t>& message_keys);

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  const int64_t recovery_count_;
};

}  // namespace lemark
