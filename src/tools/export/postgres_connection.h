#pragma once

#include <memory>
#include <string>
#include <vector>

struct pg_conn;

namespace lemark {

enum class CopyFormat : uint8_t { text, binary };

// A blocking libpq connection. A failure throws Error(unavailable) if a new connection may succeed, as after
// a restart or a failover of the server, and otherwise Error(invalid_argument).
class PostgresConnection {
 public:
  // `url` is a connection URI or a list of keyword=value pairs. No message quotes it.
  explicit PostgresConnection(const std::string& url);

  // Runs one statement, and returns the columns of its first row, or nothing. NULL is an empty string.
  std::vector<std::string> run_query(const std::string& sql, const std::vector<std::string>& parameters = {});
  // Runs several statements without parameters.
  void run_script(const std::string& sql);
  // Appends `parts`, which are rows in a format of COPY, to `table_name`.
  void copy_rows(const std::string& table_name, CopyFormat format, std::vector<std::string_view> parts);
  std::string quote_identifier(const std::string& name);

 private:
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
};

}  // namespace lemark
