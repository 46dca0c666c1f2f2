#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "common/error.h"
#include "tools/payments/payment_payload.h"
#include "tools/payments/sqlite_connection.h"

namespace lemark {

// The decision about one transaction of a message. A marker's payload has these fields.
struct PaymentRecord {
  std::string reference;
  std::string ledger_reference;
  TransactionKeys identity;
  int64_t payload_key = 0;
  Timestamp created_at = 0;  // 0 unless the payment is about to be sent.
  bool is_certain = true;    // As in Binding.
  bool may_execute = true;   // As in Binding.
  bool keeps_values = true;  // Otherwise its value_key and date_key must not pass for the original's.
  bool is_unflagged = false;
  bool is_origin = false;  // The transaction had no original, so it is a new payment of this message.
  // `reference` is an unused ledger reference, and all that is bound to it moves to `ledger_reference`.
  bool is_replacement = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.reference, self.ledger_reference, self.identity, self.payload_key, self.created_at,
                    self.is_certain, self.may_execute, self.keeps_values, self.is_unflagged, self.is_origin,
                    self.is_replacement);
  }
};

// The state directory's database of one member's ISO 20022 payments. It holds the ledger reference of each
// payment with its TransactionKeys, and the Binding of each reference that a resend has had. MessageLog
// keeps it in step with the ledger.
//
// Threads and processes can share it. Methods throw as those of SqliteConnection do.
class SentMessages {
 public:
  // Returns to the pool when it is destroyed, which must precede the destruction of SentMessages.
  using Connection = std::unique_ptr<SqliteConnection, std::function<void(SqliteConnection*)>>;

  // If `get_state_directory` throws, or its database is unwritable, full or damaged, prints a warning, and
  // keeps the records only while the process runs. It then starts with the database's bindings, if they are
  // readable.
  SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
               const Configuration& genesis, std::string member, Duration lock_timeout);

  // A database in memory with the readable bindings of `source`, which has failed with `error`.
  SentMessages(const SentMessages& source, const Error& error);
  // Returns the database in memory that serves the operations that this one fails. To each other, the two
  // are as the state directories of two hosts. Throws `error` unless it is a failure of a database file.
  SentMessages& open_fallback(const Error& error);

  // As find_binding, but creates no database.
  static std::optional<Binding> find_stored_binding(
      const std::function<std::filesystem::path()>& get_state_directory, const Configuration& genesis,
      const std::string& member, Duration lock_timeout, std::string_view reference);

  const std::string& get_member() const { return member_; }
  Connection acquire_connection();
  // Runs `action` in a write transaction of `connection`, which is durable when this returns.
  void write_records(SqliteConnection& connection, const std::function<void()>& action);
  // The same without a sync, for changes that can be read from the ledger again.
  void write_cached_records(SqliteConnection& connection, const std::function<void()>& action);

  // Waits for no writer. Returns nothing unless `reference` is that of a resend. The first also reads the
  // fallback.
  std::optional<Binding> find_binding(std::string_view reference);
  std::optional<Binding> find_binding(SqliteConnection& connection, std::string_view reference) const;
  // True if a payment is recorded under the ledger reference `reference`.
  bool has_payment(SqliteConnection& connection, std::string_view reference) const;
  // The same, but false while a disaster recovery can have revoked the payment's record.
  bool has_confirmed_payment(SqliteConnection& connection, std::string_view reference) const;
  // True if it has a confirmed payment, and a record describes the entry whose payload has `payload_key`.
  bool has_payload(SqliteConnection& connection, std::string_view reference, int64_t payload_key) const;
  struct Insertions {
    bool has_new_binding = false;
    bool has_new_payment = false;
    bool has_update = false;  // Of a recorded payment, such as a later created_at.
  };
  // These two require write_records. `is_foreign` is set for a record of another state directory.
  Insertions insert_record(SqliteConnection& connection, const PaymentRecord& record, bool is_foreign) const;
  // Stores a payment that a ledger entry or a record of schema version 1 describes.
  void import_payment(SqliteConnection& connection, std::string_view reference,
                      const TransactionKeys& identity, bool is_settled) const;
  // True unless the payment of the ledger reference `reference` is known to have settled.
  // Another sender's original can then have settled since the reference was bound.
  bool is_provisional(SqliteConnection& connection, std::string_view reference) const;

 private:
  SentMessages* get_fallback();
  bool is_file_lost() const;
  void create_schema();
  void open_memory_database(std::string source_path, const Error& error);
  // The ledger may have no marker of a copy, so it cannot execute, and any marker of its message replaces it.
  void copy_bindings(std::string source_path);
  // Returns false if the payment has a row already.
  bool insert_payment(SqliteConnection& connection, std::string_view reference,
                      const TransactionKeys& identity, bool is_imported, const PaymentRecord& record,
                      bool is_foreign) const;
  void replace_reference(SqliteConnection& connection, std::string_view unused_reference,
                         std::string_view new_reference) const;

  const std::string member_;
  const Duration lock_timeout_;
  std::string path_;
  bool is_in_memory_ = false;
  std::optional<uint64_t> inode_;  // Of the file that the constructor has opened.
  std::mutex fallback_mutex_;
  std::unique_ptr<SentMessages> fallback_;
  std::timed_mutex write_mutex_;  // SQLite polls for its own lock.
  std::mutex pool_mutex_;
  std::vector<std::unique_ptr<SqliteConnection>> idle_connections_;
};

}  // namespace lemark
