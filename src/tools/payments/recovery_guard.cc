#include "tools/payments/recovery_guard.h"

#include "receipt/recovery.h"

namespace lemark {

int64_t get_recovery_salt(Client& client) {
  return static_cast<int64_t>(get_last_recovery_salt(*client.get_context().get_configurations()));
}

Error create_recovery_error() {
  return {ErrorCode::unavailable, "a disaster recovery can have revoked the markers of the file"};
}

RecoveryGuard::RecoveryGuard(Client& client, SentMessages& sent_messages, SqliteConnection& connection)
    : client_(client),
      sent_messages_(sent_messages),
      connection_(connection),
      salt_(get_recovery_salt(client)) {}

int64_t RecoveryGuard::read_stored_salt() const {
  return connection_.execute_sql("SELECT recovery_salt FROM counters").get_integer(0);
}

LogIndex RecoveryGuard::read_unrevoked_index() const {
  return connection_.execute_sql("SELECT unrevoked_index FROM counters").get_integer(0);
}

void RecoveryGuard::adopt_recovery() {
  if (std::exchange(has_adopted_recovery_, true)) return check_recovery();
  if (read_stored_salt() == salt_) return;
  sent_messages_.write_records(connection_, [this] {
    if (read_stored_salt() == salt_) return;
    const std::vector<Recovery> recoveries = list_recoveries(*client_.get_context().get_configurations());
    connection_.execute_sql(
        "UPDATE counters SET recovery_salt = ?1, unrevoked_index = min(coalesce(unrevoked_index, ?2), ?2), "
        "last_revocable_record_id = (SELECT max(rowid) FROM payments)",
        salt_, static_cast<int64_t>(recoveries.empty() ? 0 : recoveries.front().certified_index));
    const LogIndex unrevoked_index = read_unrevoked_index();
    connection_.execute_script(
        "UPDATE payments SET is_settled = 0 WHERE is_settled; UPDATE messages SET is_outdated = 1");
    connection_.execute_sql("UPDATE payments SET marker_index = 0 WHERE marker_index > ?",
                            static_cast<int64_t>(unrevoked_index));
    for (const char* sql : {"UPDATE feeds SET last_index = min(last_index, ?)",
                            "DELETE FROM unread_entries WHERE ledger_index > ?"})
      connection_.execute_sql(
          sql, static_cast<int64_t>(unrevoked_index - std::min(unrevoked_index, max_recent_entry_count)));
    check_recovery();
  });
}

void RecoveryGuard::check_recovery() const {
  if (read_stored_salt() != salt_ || get_recovery_salt(client_) != salt_) throw create_recovery_error();
}

}  // namespace lemark
