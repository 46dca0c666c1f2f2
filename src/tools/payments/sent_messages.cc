#include "tools/payments/sent_messages.h"

#include <unistd.h>

#include "api/reference.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "io/file_system.h"

namespace lemark {
namespace {

constexpr int64_t schema_version = 2;

// Version 1 wrote only `chunks`, `transactions` and `aliases`. The keys are those of PaymentIdentity.
constexpr const char* schema = R"(
  CREATE TABLE IF NOT EXISTS chunks(message_key INTEGER, run_id INTEGER, records BLOB);
  CREATE INDEX IF NOT EXISTS chunks_by_message ON chunks(message_key, run_id);
  CREATE TABLE IF NOT EXISTS transactions(message_key INTEGER, transaction_key INTEGER, reference BLOB,
                                          run_id INTEGER, UNIQUE(message_key, transaction_key, reference));
  CREATE TABLE IF NOT EXISTS aliases(account BLOB, reference BLOB, original_reference BLOB,
                                     PRIMARY KEY(account, reference)) WITHOUT ROWID;

  CREATE TABLE IF NOT EXISTS messages(message_key INTEGER PRIMARY KEY);
  CREATE TABLE IF NOT EXISTS payments(reference_key INTEGER, reference BLOB, created_at INTEGER,
      value_key INTEGER, transaction_id_key INTEGER, date_key INTEGER, instruction_key INTEGER,
      message_key INTEGER, is_settled INTEGER, is_unflagged INTEGER, creditor_key INTEGER,
      is_imported INTEGER);
  CREATE UNIQUE INDEX IF NOT EXISTS payments_by_reference ON payments(reference_key, message_key, value_key);
  CREATE INDEX IF NOT EXISTS payments_by_value
      ON payments(value_key, transaction_id_key, date_key, instruction_key, message_key);
  CREATE INDEX IF NOT EXISTS payments_by_transaction_id ON payments(transaction_id_key, message_key)
      WHERE transaction_id_key > 0;
  CREATE INDEX IF NOT EXISTS payments_by_instruction
      ON payments(instruction_key, (transaction_id_key > 0), message_key);
  CREATE TABLE IF NOT EXISTS bindings(account BLOB, reference BLOB, ledger_reference BLOB, is_certain INTEGER,
      payload_key INTEGER, may_execute INTEGER, value_key INTEGER, date_key INTEGER, creditor_key INTEGER,
      instructed_agent_key INTEGER, PRIMARY KEY(account, reference)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS bindings_by_ledger_reference ON bindings(account, ledger_reference);
  PRAGMA user_version = 2)";

std::string format_file_name(const Configuration& genesis) {
  return to_hex(compute_configuration_digest(genesis)) + ".messages-v1";
}

void check_writable(const std::filesystem::path& path) {
  if (access(path.c_str(), W_OK) == 0 || errno == ENOENT) return;
  throw_error(ErrorCode::io_failure, "cannot write {}: {}", path.string(),
              std::generic_category().message(errno));
}

}  // namespace

SentMessages::SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
                           const Configuration& genesis, std::string member, Duration lock_timeout)
    : member_(std::move(member)), lock_timeout_(lock_timeout) {
  try {
    const std::filesystem::path directory = std::filesystem::absolute(get_state_directory());
    get_posix_file_system().create_directories(directory);
    path_ = directory / format_file_name(genesis);
    check_writable(directory);
    check_writable(path_);
  } catch (const Error& error) {
    fmt::print(stderr, "warning: a later command cannot recognise these messages under another UETR: {}\n",
               error.what());
    path_ = fmt::format("file:/{}?vfs=memdb", generate_random_hex(16));
  }
  create_schema();
}

std::optional<Binding> SentMessages::find_stored_binding(
    const std::function<std::filesystem::path()>& get_state_directory, const Configuration& genesis,
    const std::string& member, Duration lock_timeout, std::string_view reference) {
  const auto directory = capture_error(get_state_directory);
  const auto* path = std::get_if<std::filesystem::path>(&directory);
  if (std::error_code error;
      path == nullptr || !std::filesystem::exists(*path / format_file_name(genesis), error))
    return std::nullopt;
  return SentMessages(get_state_directory, genesis, member, lock_timeout).find_binding(reference);
}

void SentMessages::create_schema() {
  const Connection connection = acquire_connection();
  if (connection->execute_sql("PRAGMA user_version").get_integer(0) >= schema_version) return;
  // This fails without waiting if another process uses the file, and that one makes the same change.
  describe_failure([&] { connection->execute_script("PRAGMA journal_mode = WAL"); });
  write_records(*connection, [&] { connection->execute_script(schema); });
}

SentMessages::Connection SentMessages::acquire_connection() {
  std::unique_ptr<SqliteConnection> connection;
  if (const std::lock_guard lock(pool_mutex_); !idle_connections_.empty()) {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }
  if (!connection) {
    connection = std::make_unique<SqliteConnection>(path_, lock_timeout_);
    connection->execute_script(
        "PRAGMA synchronous = FULL; PRAGMA cache_size = -16384; PRAGMA temp.cache_size = -8192; "
        "PRAGMA journal_size_limit = 67108864");
  }
  return {connection.release(), [this](SqliteConnection* released) {
            const std::lock_guard lock(pool_mutex_);
            idle_connections_.emplace_back(released);
          }};
}

void SentMessages::write_records(SqliteConnection& connection, const std::function<void()>& action) {
  // ThreadSanitizer does not intercept a wait on the steady clock.
  const std::unique_lock lock(write_mutex_, std::chrono::system_clock::now() + lock_timeout_);
  if (!lock.owns_lock())
    throw_error(ErrorCode::unavailable, "the record of sent messages in the state directory is locked");
  connection.run_transaction("BEGIN IMMEDIATE", action);
}

std::optional<Binding> SentMessages::find_binding(std::string_view reference) {
  return find_binding(*acquire_connection(), reference);
}

std::optional<Binding> SentMessages::find_binding(SqliteConnection& connection,
                                                  std::string_view reference) const {
  const SqliteRows rows = connection.execute_sql(
      "SELECT ledger_reference, is_certain, payload_key, may_execute, value_key, date_key, creditor_key, "
      "instructed_agent_key FROM bindings WHERE account = ?1 AND reference = ?2 UNION ALL "
      "SELECT original_reference, 1, 0, 1, 0, 0, 0, 0 FROM aliases WHERE account = ?1 AND reference = ?2",
      member_, normalize_reference(reference));
  if (!rows.has_row()) return std::nullopt;
  return Binding{.ledger_reference = rows.get_string(0),
                 .is_certain = rows.get_integer(1) != 0,
                 .payload_key = rows.get_integer(2),
                 .may_execute = rows.get_integer(3) != 0,
                 .value_key = rows.get_integer(4),
                 .date_key = rows.get_integer(5),
                 .creditor_key = rows.get_integer(6),
                 .instructed_agent_key = rows.get_integer(7)};
}

bool SentMessages::has_payment(SqliteConnection& connection, std::string_view reference) const {
  return connection
      .execute_sql("SELECT 1 FROM payments WHERE reference_key = ? AND reference = ?",
                   compute_stable_key(member_, reference), reference)
      .has_row();
}

bool SentMessages::is_provisional(SqliteConnection& connection, std::string_view reference) const {
  return !connection
              .execute_sql("SELECT 1 FROM payments WHERE reference_key = ? AND is_settled",
                           compute_stable_key(member_, reference))
              .has_row();
}

void SentMessages::insert_payment(SqliteConnection& connection, std::string_view reference,
                                  const PaymentIdentity& identity, Timestamp created_at, bool is_settled,
                                  bool is_unflagged, bool is_imported) const {
  connection.execute_sql(
      "INSERT INTO payments VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET "
      "created_at = max(created_at, excluded.created_at), is_settled = max(is_settled, excluded.is_settled), "
      "is_unflagged = max(is_unflagged, excluded.is_unflagged) WHERE created_at < excluded.created_at OR "
      "is_settled < excluded.is_settled OR is_unflagged < excluded.is_unflagged",
      compute_stable_key(member_, reference), reference, static_cast<int64_t>(created_at), identity.value_key,
      identity.transaction_id_key, identity.date_key, identity.instruction_key, identity.message_key,
      is_settled, is_unflagged, identity.creditor_key, is_imported);
  if (identity.message_key != 0)
    connection.execute_sql("INSERT OR IGNORE INTO messages VALUES(?)", identity.message_key);
}

}  // namespace lemark
