#include "tools/payments/recovery_guard.h"

#include "receipt/recovery.h"

namespace lemark {

int64_t get_recovery_salt(Client& client) {
  const std::vector<Recovery> recoveries = list_recoveries(*client.get_context().get_configurations());
  return recoveries.empty() ? 0 : static_cast<int64_t>(recoveries.back().salt);
}

RecoveryGuard::RecoveryGuard(Client& client, SentMessages& sent_messages, SqliteConnection& connection)
    : client_(client),
      sent_messages_(sent_messages),
      connection_(connection),
      salt_(get_recovery_salt(client)) {}

int64_t RecoveryGuard::read_stored_salt() const {
  return connection_.execute_sql("SELECT recovery_salt FROM counters").get_integer(0);
}

void RecoveryGuard::adopt_recovery() {
  if (std::exchange(has_adopted_recovery_, true)) return check_recovery();
  if (read_stored_salt() == salt_) return;
  sent_messages_.write_records(connection_, [this] {
    if (read_stored_salt() == salt_) return;
    connection_.execute_sql("UPDATE counters SET recovery_salt = ?", salt_);
    connection_.execute_script(
        "UPDATE payments SET is_settled = 0, marker_index = 0 WHERE is_settled OR marker_index; UPDATE "
        "messages SET is_outdated = 1; "
        "DELETE FROM feeds; DELETE FROM unread_entries");
    check_recovery();
  });
}

void RecoveryGuard::check_recovery() const {
  if (read_stored_salt() != salt_ || get_recovery_salt(client_) != salt_)
    throw_error(ErrorCode::unavailable, "a disaster recovery can have revoked the markers of the file");
}

}  // namespace lemark
