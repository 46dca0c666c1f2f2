#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "tools/payments/payment_payload.h"
#include "tools/payments/sqlite_connection.h"

namespace lemark {

// The state directory's database of one member's ISO 20022 payments. It holds the ledger reference of each
// payment with its PaymentIdentity, and the Binding of each reference that a resend has had. A Binding
// changes only from a provisional reference to a settled one.
//
// Threads and processes can share it. Methods throw as those of SqliteConnection do.
class SentMessages {
 public:
  // Returns to the pool when it is destroyed, which must precede the destruction of SentMessages.
  using Connection = std::unique_ptr<SqliteConnection, std::function<void(SqliteConnection*)>>;

  // If `get_state_directory` throws, or its result is not writable, prints a warning and keeps the records
  // only while the process runs.
  SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
               const Configuration& genesis, std::string member, Duration lock_timeout);

  // As find_binding, but creates no database.
  static std::optional<Binding> find_stored_binding(
      const std::function<std::filesystem::path()>& get_state_directory, const Configuration& genesis,
      const std::string& member, Duration lock_timeout, std::string_view reference);

  const std::string& get_member() const { return member_; }
  Connection acquire_connection();
  // Runs `action` in a write transaction of `connection`, which is durable when this returns.
  void write_records(SqliteConnection& connection, const std::function<void()>& action);

  // Waits for no writer. Returns nothing unless `reference` is that of a resend.
  std::optional<Binding> find_binding(std::string_view reference);
  std::optional<Binding> find_binding(SqliteConnection& connection, std::string_view reference) const;
  // True if a payment is recorded under the ledger reference `reference`.
  bool has_payment(SqliteConnection& connection, std::string_view reference) const;
  // Requires write_records. `created_at` is 0 unless the payment is about to be sent.
  // `is_settled` is set if a search has read that outcome, and `is_unflagged` if a message without a resend
  // flag has the payment. `is_imported` is set by OriginalSearch, and a record keeps its first value.
  void insert_payment(SqliteConnection& connection, std::string_view reference,
                      const PaymentIdentity& identity, Timestamp created_at, bool is_settled = false,
                      bool is_unflagged = false, bool is_imported = false) const;
  // True unless the payment of the ledger reference `reference` is known to have settled.
  // Another sender's original can then have settled since the reference was bound.
  bool is_provisional(SqliteConnection& connection, std::string_view reference) const;

 private:
  void create_schema();

  const std::string member_;
  const Duration lock_timeout_;
  std::string path_;
  std::timed_mutex write_mutex_;  // SQLite polls for its own lock.
  std::mutex pool_mutex_;
  std::vector<std::unique_ptr<SqliteConnection>> idle_connections_;
};

}  // namespace lemark
