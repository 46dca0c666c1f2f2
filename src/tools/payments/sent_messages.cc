#include "tools/payments/sent_messages.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <sys/stat.h>
#include <unistd.h>

#include "api/reference.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "io/file_system.h"

namespace lemark {
namespace {

constexpr int64_t schema_version = 3;

// Version 1 wrote only `chunks`, `transactions` and `aliases`, and version 2 lacks the index
// `adopted_payments`. The keys are those of TransactionKeys.
constexpr const char* schema = R"(
  CREATE TABLE IF NOT EXISTS chunks(message_key INTEGER, run_id INTEGER, records BLOB);
  CREATE INDEX IF NOT EXISTS chunks_by_message ON chunks(message_key, run_id);
  CREATE TABLE IF NOT EXISTS transactions(message_key INTEGER, transaction_key INTEGER, reference BLOB,
                                          run_id INTEGER, UNIQUE(message_key, transaction_key, reference));
  CREATE INDEX IF NOT EXISTS transactions_by_reference ON transactions(reference);
  CREATE TABLE IF NOT EXISTS aliases(account BLOB, reference BLOB, original_reference BLOB,
                                     PRIMARY KEY(account, reference)) WITHOUT ROWID;

  CREATE TABLE IF NOT EXISTS messages(message_key INTEGER PRIMARY KEY, marker_count INTEGER,
      is_outdated INTEGER, has_import INTEGER);
  CREATE TABLE IF NOT EXISTS markers(message_key INTEGER, sequence INTEGER, records BLOB,
      UNIQUE(message_key, sequence));
  CREATE TABLE IF NOT EXISTS payments(reference_key INTEGER, reference BLOB, created_at INTEGER,
      value_key INTEGER, transaction_id_key INTEGER, date_key INTEGER, instruction_key INTEGER,
      message_key INTEGER, is_settled INTEGER, is_unflagged INTEGER, creditor_key INTEGER,
      is_imported INTEGER, is_origin INTEGER, is_foreign INTEGER, marker_index INTEGER,
      payload_key INTEGER);
  CREATE INDEX IF NOT EXISTS settled_payments ON payments(reference_key) WHERE is_settled;
  CREATE INDEX IF NOT EXISTS flagged_origins ON payments(marker_index) WHERE marker_index > 0;
  CREATE INDEX IF NOT EXISTS possible_resends ON payments(transaction_id_key)
      WHERE transaction_id_key > 0 AND NOT is_unflagged;
  CREATE INDEX IF NOT EXISTS imported_payments ON payments(message_key) WHERE is_imported;
  CREATE INDEX IF NOT EXISTS adopted_payments ON payments(message_key)
      WHERE NOT is_origin AND NOT is_imported;
  CREATE UNIQUE INDEX IF NOT EXISTS payments_by_reference ON payments(reference_key, message_key, value_key);
  CREATE INDEX IF NOT EXISTS payments_by_value
      ON payments(value_key, transaction_id_key, date_key, instruction_key, message_key);
  CREATE INDEX IF NOT EXISTS payments_by_transaction_id ON payments(transaction_id_key, message_key)
      WHERE transaction_id_key > 0;
  CREATE INDEX IF NOT EXISTS payments_by_instruction
      ON payments(instruction_key, (transaction_id_key > 0), message_key);
  CREATE TABLE IF NOT EXISTS bindings(account BLOB, reference BLOB, ledger_reference BLOB, is_certain INTEGER,
      payload_key INTEGER, may_execute INTEGER, value_key INTEGER, date_key INTEGER, creditor_key INTEGER,
      instructed_agent_key INTEGER, message_key INTEGER, is_copy INTEGER,
      PRIMARY KEY(account, reference)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS copied_bindings ON bindings(message_key) WHERE is_copy;
  CREATE INDEX IF NOT EXISTS bindings_by_ledger_reference ON bindings(account, ledger_reference);
  CREATE TABLE IF NOT EXISTS unpublished(record_id INTEGER PRIMARY KEY AUTOINCREMENT, message_key INTEGER,
      record BLOB, has_new_binding INTEGER, has_new_payment INTEGER, is_revoked INTEGER);
  CREATE INDEX IF NOT EXISTS unpublished_by_message ON unpublished(message_key);
  CREATE INDEX IF NOT EXISTS revoked_records ON unpublished(message_key) WHERE is_revoked;
  CREATE TABLE IF NOT EXISTS counters AS SELECT 0 AS discard_count, 0 AS recovery_salt,
      NULL AS unrevoked_index, NULL AS last_revocable_record_id;
  CREATE TABLE IF NOT EXISTS feeds(account BLOB PRIMARY KEY, last_index INTEGER);
  CREATE TABLE IF NOT EXISTS unread_entries(account BLOB, candidate_key INTEGER, ledger_index INTEGER,
      reference BLOB, PRIMARY KEY(account, candidate_key, ledger_index)) WITHOUT ROWID;
  PRAGMA user_version = 3)";

std::string format_file_name(const Configuration& genesis) {
  return to_hex(compute_configuration_digest(genesis)) + (genesis.expects_drill ? ".drill" : "") +
         ".messages-v1";
}

std::optional<uint64_t> find_inode(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional<uint64_t>(status.st_ino) : std::nullopt;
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
    create_schema();
    inode_ = find_inode(path_);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::unavailable) throw;
    open_memory_database(path_, error);
  }
}

SentMessages::SentMessages(const SentMessages& source, const Error& error)
    : member_(source.member_), lock_timeout_(source.lock_timeout_) {
  open_memory_database(source.path_, error);
}

void SentMessages::open_memory_database(std::string source_path, const Error& error) {
  fmt::print(stderr, "warning: the record of sent messages is not kept for later commands: {}\n",
             error.what());
  idle_connections_.clear();
  path_ = fmt::format("file:/{}?vfs=memdb", generate_random_hex(16));
  is_in_memory_ = true;
  create_schema();
  if (!source_path.empty()) copy_bindings(std::move(source_path));
}

SentMessages& SentMessages::open_fallback(const Error& error) {
  if (is_in_memory_ ||
      (error.get_code() != ErrorCode::io_failure && error.get_code() != ErrorCode::corrupt_data))
    throw error;
  const std::lock_guard lock(fallback_mutex_);
  if (fallback_) {
    fallback_->copy_bindings(path_);
  } else {
    fallback_ = std::make_unique<SentMessages>(*this, error);
  }
  return *fallback_;
}

SentMessages* SentMessages::get_fallback() {
  const std::lock_guard lock(fallback_mutex_);
  return fallback_.get();
}

void SentMessages::copy_bindings(std::string source_path) {
  const Connection connection = acquire_connection();
  absl::StrReplaceAll({{"%", "%25"}, {"?", "%3f"}, {"#", "%23"}}, &source_path);
  const std::string uri = "file:" + source_path + "?vfs=unix&";
  // Without space for its shared memory file, SQLite reads only a database that it takes for immutable.
  for (const char* option : {"mode=ro", "mode=ro&immutable=1"}) {
    describe_failure([&] {
      connection->execute_sql("ATTACH CAST(? AS TEXT) AS source", uri + option);
      connection->execute_script(
          "INSERT OR IGNORE INTO aliases SELECT * FROM source.aliases; "
          "INSERT OR IGNORE INTO bindings SELECT account, reference, ledger_reference, is_certain, "
          "payload_key, 0, "
          "value_key, date_key, creditor_key, instructed_agent_key, message_key, 1 FROM source.bindings "
          "WHERE "
          "message_key NOT IN (SELECT message_key FROM main.messages WHERE marker_count > 0)");
    });
    describe_failure([&] { connection->execute_script("DETACH source"); });
  }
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

// An open connection keeps the inode from being reused.
bool SentMessages::is_file_lost() const { return inode_ && find_inode(path_) != inode_; }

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
    // The connection would create a database without the schema, or open that of another process.
    const auto check_file = [this] {
      if (is_file_lost()) throw_error(ErrorCode::corrupt_data, "{} has been removed", path_);
    };
    check_file();
    connection = std::make_unique<SqliteConnection>(path_, lock_timeout_);
    connection->execute_script(
        "PRAGMA synchronous = FULL; PRAGMA cache_size = -16384; PRAGMA temp.cache_size = -8192; "
        "PRAGMA journal_size_limit = 67108864");
    check_file();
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

void SentMessages::write_cached_records(SqliteConnection& connection, const std::function<void()>& action) {
  connection.execute_script("PRAGMA synchronous = NORMAL");
  const absl::Cleanup restore_setting = [&connection] {
    describe_failure([&] { connection.execute_script("PRAGMA synchronous = FULL"); });
  };
  write_records(connection, action);
}

std::optional<Binding> SentMessages::find_binding(std::string_view reference) {
  try {
    if (std::optional<Binding> binding = find_binding(*acquire_connection(), reference)) return binding;
  } catch (const Error& error) {
    // After any other error, such as a lack of file descriptors, a retry can still find the binding.
    if (error.get_code() != ErrorCode::corrupt_data && !is_file_lost()) throw;
    if (get_fallback() == nullptr) open_fallback(error);
  }
  SentMessages* const fallback = get_fallback();
  return fallback == nullptr ? std::nullopt
                             : fallback->find_binding(*fallback->acquire_connection(), reference);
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

bool SentMessages::has_confirmed_payment(SqliteConnection& connection, std::string_view reference) const {
  return connection
      .execute_sql(
          "SELECT 1 FROM payments LEFT JOIN messages USING(message_key) WHERE reference_key = ? AND "
          "reference = ? AND (is_settled OR (is_outdated IS NOT 1 AND NOT EXISTS(SELECT 1 FROM unpublished "
          "INDEXED BY revoked_records WHERE message_key = payments.message_key AND is_revoked)))",
          compute_stable_key(member_, reference), reference)
      .has_row();
}

bool SentMessages::has_payload(SqliteConnection& connection, std::string_view reference,
                               int64_t payload_key) const {
  // Any other reference than a UUID can have several entries.
  return has_confirmed_payment(connection, reference) &&
         connection
             .execute_sql(
                 "SELECT 1 FROM payments WHERE reference_key = ? AND ((? AND is_settled) OR payload_key = ?)",
                 compute_stable_key(member_, reference), is_uuid(reference), payload_key)
             .has_row();
}

bool SentMessages::is_provisional(SqliteConnection& connection, std::string_view reference) const {
  return !connection
              .execute_sql(
                  "SELECT 1 FROM payments INDEXED BY settled_payments WHERE reference_key = ? AND is_settled",
                  compute_stable_key(member_, reference))
              .has_row();
}

bool SentMessages::insert_payment(SqliteConnection& connection, std::string_view reference,
                                  const TransactionKeys& identity, bool is_imported,
                                  const PaymentRecord& record, bool is_foreign) const {
  connection.execute_sql(
      "INSERT OR IGNORE INTO payments VALUES(?, ?, ?, ?, ?, ?, ?, ?, 0, ?, ?, ?, ?, ?, 0, ?)",
      compute_stable_key(member_, reference), reference, static_cast<int64_t>(record.created_at),
      identity.value_key, identity.transaction_id_key, identity.date_key, identity.instruction_key,
      identity.message_key, record.is_unflagged, identity.creditor_key, is_imported, record.is_origin,
      is_foreign, record.payload_key);
  if (connection.get_change_count() == 0) return false;
  if (identity.message_key != 0) {
    connection.execute_sql(
        "INSERT INTO messages VALUES(?1, 0, 0, ?2) ON CONFLICT DO UPDATE SET has_import = 1 WHERE ?2",
        identity.message_key, is_imported);
  }
  return true;
}

void SentMessages::import_payment(SqliteConnection& connection, std::string_view reference,
                                  const TransactionKeys& identity, bool is_settled) const {
  insert_payment(connection, reference, identity, true, {}, true);
  if (!is_settled) return;
  connection.execute_sql(
      "UPDATE payments INDEXED BY payments_by_reference SET is_settled = 1 WHERE reference_key = ? AND "
      "message_key = ? AND value_key IN (?, nullif(?, 0))",
      compute_stable_key(member_, reference), identity.message_key, identity.value_key,
      -identity.transaction_id_key);
}

void SentMessages::replace_reference(SqliteConnection& connection, std::string_view unused_reference,
                                     std::string_view new_reference) const {
  connection.execute_sql("DELETE FROM bindings WHERE account = ? AND reference = ? AND ledger_reference = ?",
                         member_, normalize_reference(new_reference), unused_reference);
  connection.execute_sql(
      "UPDATE bindings INDEXED BY bindings_by_ledger_reference SET ledger_reference = ? WHERE account = ? "
      "AND "
      "ledger_reference = ?",
      new_reference, member_, unused_reference);
  const int64_t unused_key = compute_stable_key(member_, unused_reference);
  connection.execute_sql(
      "UPDATE OR IGNORE payments SET reference_key = ?, reference = ?, is_origin = 0 WHERE reference_key = ?",
      compute_stable_key(member_, new_reference), new_reference, unused_key);
  connection.execute_sql("DELETE FROM payments WHERE reference_key = ?", unused_key);
}

SentMessages::Insertions SentMessages::insert_record(SqliteConnection& connection,
                                                     const PaymentRecord& record, bool is_foreign) const {
  if (record.is_replacement) replace_reference(connection, record.reference, record.ledger_reference);
  Insertions insertions;
  TransactionKeys identity = record.identity;
  if (record.reference != record.ledger_reference) {
    connection.execute_sql("INSERT OR IGNORE INTO bindings VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0)",
                           member_, normalize_reference(record.reference), record.ledger_reference,
                           record.is_certain, record.payload_key, record.may_execute, identity.value_key,
                           identity.date_key, identity.creditor_key, identity.instructed_agent_key,
                           identity.message_key);
    insertions.has_new_binding = connection.get_change_count() > 0;
  }
  if (!record.keeps_values) identity.value_key = identity.date_key = 0;
  insertions.has_new_payment =
      insert_payment(connection, record.ledger_reference, identity, false, record, is_foreign);
  if (insertions.has_new_payment) return insertions;
  connection.execute_sql(
      "UPDATE payments INDEXED BY payments_by_reference SET created_at = max(created_at, ?1), "
      "is_unflagged = max(is_unflagged, ?2), is_origin = max(is_origin, ?3), "
      "is_imported = is_imported AND NOT ?3 WHERE reference_key = ?4 AND message_key = ?5 AND "
      "value_key = ?6 AND (created_at < ?1 OR is_unflagged < ?2 OR is_origin < ?3)",
      static_cast<int64_t>(record.created_at), record.is_unflagged, record.is_origin,
      compute_stable_key(member_, record.ledger_reference), identity.message_key, identity.value_key);
  insertions.has_update = connection.get_change_count() > 0;
  // A later attempt with another TxId gets a row of its own. Its value_key is the negated transaction_id_key,
  // which is unique and equals no transaction's, so only the rules for changed values match the row.
  if (identity.value_key > 0 && identity.transaction_id_key > 0 &&
      connection
          .execute_sql("SELECT 1 FROM payments INDEXED BY payments_by_reference WHERE reference_key = ? AND "
                       "message_key = ? AND value_key = ? AND transaction_id_key NOT IN (0, ?)",
                       compute_stable_key(member_, record.ledger_reference), identity.message_key,
                       identity.value_key, identity.transaction_id_key)
          .has_row()) {
    identity.value_key = -identity.transaction_id_key;
    insertions.has_update |=
        insert_payment(connection, record.ledger_reference, identity, false, record, is_foreign);
  }
  return insertions;
}

}  // namespace lemark
