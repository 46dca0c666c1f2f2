#pragma once

#include "client/client.h"
#include "tools/payments/sent_messages.h"

namespace lemark {

// The number of a ledger's last entries that the search of a large account covers, and that are read again
// after a recovery.
constexpr uint64_t max_recent_entry_count = 500'000;

// Ties one run's use of SentMessages to the last disaster recovery that the client knew at its start.
//
// A recovery deletes no record. It makes every payment provisional and every message outdated, until their
// entries and markers have been read from the recovered ledger.
class RecoveryGuard {
 public:
  // The arguments must outlive the guard.
  RecoveryGuard(Client& client, SentMessages& sent_messages, SqliteConnection& connection);

  // Call it before any other use of the records. A later call only checks.
  void adopt_recovery();
  // Throws Error(unavailable) if the client or the database has adopted another recovery. Each write
  // transaction that stores an answer of the ledger calls it.
  void check_recovery() const;
  // No recovery that the database has adopted has revoked an entry through this index.
  LogIndex read_unrevoked_index() const;
  int64_t get_salt() const { return salt_; }

 private:
  int64_t read_stored_salt() const;

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  const int64_t salt_;
  bool has_adopted_recovery_ = false;
};

// Returns the get_last_recovery_salt of the client's history.
int64_t get_recovery_salt(Client& client);

// The error of an operation that a disaster recovery has interrupted.
Error create_recovery_error();

}  // namespace lemark
