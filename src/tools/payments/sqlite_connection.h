#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/clock.h"

struct sqlite3;
struct sqlite3_stmt;

namespace lemark {

// The result of one SQL statement. Its destructor ends the statement, and so releases its read lock.
class SqliteRows {
 public:
  explicit SqliteRows(sqlite3_stmt* statement);

  bool has_row() const { return has_row_; }
  void read_next_row();
  int64_t get_integer(int column) const;
  // Reads a BLOB or TEXT value. NULL gives "".
  std::string get_string(int column) const;

 private:
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
  bool has_row_ = false;
};

// One connection to the SQLite database of the state directory, for one thread at a time.
// Methods throw Error(unavailable) if a lock is not released within the timeout, Error(corrupt_data) if the
// file is damaged, and else Error(io_failure).
class SqliteConnection {
 public:
  // `path` can be a `file:` URI.
  SqliteConnection(const std::string& path, Duration lock_timeout);

  void execute_script(const char* sql);
  // Binds a string as a BLOB, and ignores the parameters that follow the last one of `sql`.
  // The previous result of the same `sql` must have been destroyed.
  SqliteRows execute_sql(std::string_view sql, const auto&... parameters) {
    sqlite3_stmt* statement = prepare_statement(sql);
    [[maybe_unused]] int position = 0;
    (bind_parameter(statement, ++position, parameters), ...);
    return SqliteRows(statement);
  }
  // Runs `begin_sql`, `action` and COMMIT, or rolls back at an exception.
  void run_transaction(std::string_view begin_sql, const std::function<void()>& action);
  // The number of rows that the latest INSERT, UPDATE or DELETE has changed.
  int get_change_count() const;

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  sqlite3_stmt* prepare_statement(std::string_view sql);
  static void bind_parameter(sqlite3_stmt* statement, int position, int64_t value);
  static void bind_parameter(sqlite3_stmt* statement, int position, std::string_view value);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  absl::flat_hash_map<std::string, Statement> statements_;
};

}  // namespace lemark
