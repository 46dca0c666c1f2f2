#pragma once

#include "client/client.h"
#include "tools/payments/sent_messages.h"

namespace lemark {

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

 private:
  int64_t read_stored_salt() const;

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  const int64_t salt_;
  bool has_adopted_recovery_ = false;
};

// Returns the salt of the last recovery in the client's history, or 0. The number of recoveries does not
// identify it, since a recovery can discard an earlier one.
int64_t get_recovery_salt(Client& client);

}  // namespace lemark
