#include "tools/payments/sqlite_connection.h"

#include <sqlite3.h>

#include "common/error.h"

namespace lemark {
namespace {

void check_status(sqlite3* database, int status) {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  const ErrorCode failure_code =
      status == SQLITE_CORRUPT || status == SQLITE_NOTADB ? ErrorCode::corrupt_data : ErrorCode::io_failure;
  throw_error(status == SQLITE_BUSY ? ErrorCode::unavailable : failure_code,
              "the record of sent messages in the state directory: {}", sqlite3_errmsg(database));
}

}  // namespace

SqliteRows::SqliteRows(sqlite3_stmt* statement) : statement_(statement, sqlite3_reset) { read_next_row(); }

void SqliteRows::read_next_row() {
  const int status = sqlite3_step(statement_.get());
  check_status(sqlite3_db_handle(statement_.get()), status);
  has_row_ = status == SQLITE_ROW;
}

int64_t SqliteRows::get_integer(int column) const { return sqlite3_column_int64(statement_.get(), column); }

std::string SqliteRows::get_string(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return data == nullptr ? "" : std::string(data, sqlite3_column_bytes(statement_.get(), column));
}

SqliteConnection::SqliteConnection(const std::string& path, Duration lock_timeout)
    : database_(nullptr, sqlite3_close) {
  sqlite3* database = nullptr;
  const int status = sqlite3_open_v2(
      path.c_str(), &database,
      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(database);
  check_status(database, status);
  sqlite3_busy_timeout(database,
                       static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(lock_timeout).count()));
}

void SqliteConnection::execute_script(const char* sql) {
  check_status(database_.get(), sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr));
}

void SqliteConnection::run_transaction(std::string_view begin_sql, const std::function<void()>& action) {
  execute_sql(begin_sql);
  try {
    action();
    execute_sql("COMMIT");
  } catch (...) {
    sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

int SqliteConnection::get_change_count() const { return sqlite3_changes(database_.get()); }

sqlite3_stmt* SqliteConnection::prepare_statement(std::string_view sql) {
  if (const auto entry = statements_.find(absl::string_view(sql.data(), sql.size()));
      entry != statements_.end())
    return entry->second.get();
  sqlite3_stmt* statement = nullptr;
  check_status(database_.get(), sqlite3_prepare_v2(database_.get(), sql.data(), static_cast<int>(sql.size()),
                                                   &statement, nullptr));
  statements_.emplace(std::string(sql), Statement(statement, sqlite3_finalize));
  return statement;
}

void SqliteConnection::bind_parameter(sqlite3_stmt* statement, int position, int64_t value) {
  if (position > sqlite3_bind_parameter_count(statement)) return;
  check_status(sqlite3_db_handle(statement), sqlite3_bind_int64(statement, position, value));
}

void SqliteConnection::bind_parameter(sqlite3_stmt* statement, int position, std::string_view value) {
  if (position > sqlite3_bind_parameter_count(statement)) return;
  // A null pointer would bind NULL.
  check_status(sqlite3_db_handle(statement),
               sqlite3_bind_blob64(statement, position, value.empty() ? "" : value.data(), value.size(),
                                   SQLITE_TRANSIENT));
}

}  // namespace lemark
