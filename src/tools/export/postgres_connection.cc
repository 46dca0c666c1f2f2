#include "tools/export/postgres_connection.h"

#include <libpq-fe.h>

#include "common/text.h"

namespace lemark {
namespace {

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

// The classes of SQLSTATE for connections, rollbacks, resources, shutdowns and system errors; a read-only
// standby; and the timeouts of an idle transaction and of a lock.
bool is_transient_state(std::string_view state) {
  return std::ranges::any_of(std::array{"08", "40", "53", "57", "58", "25006", "25P03", "55P03"},
                             [&](const char* prefix) { return state.starts_with(prefix); });
}

[[noreturn]] void throw_postgres_error(const PGconn* connection, const PGresult* result = nullptr) {
  // Only the server's errors have a state. Those of libpq concern the connection.
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const bool is_transient =
      state == nullptr || is_transient_state(state) || PQstatus(connection) != CONNECTION_OK;
  throw_error(is_transient ? ErrorCode::unavailable : ErrorCode::invalid_argument, "PostgreSQL: {}",
              strip_white_space(PQerrorMessage(connection)));
}

QueryResult check_result(const PGconn* connection, PGresult* raw_result) {
  QueryResult result(raw_result, PQclear);
  const ExecStatusType status = PQresultStatus(raw_result);
  if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK && status != PGRES_COPY_IN)
    throw_postgres_error(connection, raw_result);
  return result;
}

PGconn* connect_server(const std::string& url) {
  // libpq's own message can quote the password.
  PQconninfoOption* options = PQconninfoParse(url.c_str(), nullptr);
  if (options == nullptr) {
    throw_error(ErrorCode::invalid_argument,
                "--url is not a libpq connection string, such as postgresql://USER@HOST:PORT/DATABASE");
  }
  PQconninfoFree(options);
  // Without the timeouts, a call to a host that has vanished blocks for hours. `url` overrides the settings
  // before it.
  const std::array keywords{"connect_timeout",  "keepalives_idle",      "keepalives_interval",
                            "tcp_user_timeout", "target_session_attrs", "fallback_application_name",
                            "dbname",           "client_encoding",      static_cast<const char*>(nullptr)};
  const std::array values{"10",        "10",         "5",
                          "30000",     "read-write", "lemark export",
                          url.c_str(), "UTF8",       static_cast<const char*>(nullptr)};
  return PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1);
}

}  // namespace

PostgresConnection::PostgresConnection(const std::string& url) : connection_(connect_server(url), PQfinish) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) throw_postgres_error(connection_.get());
}

std::vector<std::string> PostgresConnection::run_query(const std::string& sql,
                                                       const std::vector<std::string>& parameters) {
  std::vector<const char*> values(parameters.size());
  std::ranges::transform(parameters, values.begin(), &std::string::c_str);
  const QueryResult result = check_result(
      connection_.get(), PQexecParams(connection_.get(), sql.c_str(), static_cast<int>(values.size()),
                                      nullptr, values.data(), nullptr, nullptr, /*resultFormat=*/0));
  std::vector<std::string> columns;
  for (int column = 0; PQntuples(result.get()) > 0 && column < PQnfields(result.get()); ++column)
    columns.emplace_back(PQgetvalue(result.get(), 0, column));
  return columns;
}

void PostgresConnection::run_script(const std::string& sql) {
  check_result(connection_.get(), PQexec(connection_.get(), sql.c_str()));
}

void PostgresConnection::copy_rows(const std::string& table_name, CopyFormat format,
                                   std::vector<std::string_view> parts) {
  // The server holds each message whole.
  constexpr size_t max_message_bytes = size_t{64} << 10;
  if (std::ranges::all_of(parts, &std::string_view::empty)) return;
  PGconn* connection = connection_.get();
  if (format == CopyFormat::binary) {
    using std::literals::operator""sv;
    parts.insert(parts.begin(), "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0"sv);  // Without flags or an extension.
    parts.push_back("\377\377"sv);
  }
  run_script(fmt::format("COPY {} FROM STDIN {}", table_name,
                         format == CopyFormat::binary ? "(FORMAT binary)" : ""));
  for (const std::string_view part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += max_message_bytes) {
      const std::string_view message = part.substr(offset, max_message_bytes);
      if (PQputCopyData(connection, message.data(), static_cast<int>(message.size())) != 1)
        throw_postgres_error(connection);
    }
  }
  if (PQputCopyEnd(connection, nullptr) != 1) throw_postgres_error(connection);
  while (PGresult* result = PQgetResult(connection)) check_result(connection, result);
}

std::string PostgresConnection::quote_identifier(const std::string& name) {
  const std::unique_ptr<char, decltype(&PQfreemem)> quoted(
      PQescapeIdentifier(connection_.get(), name.data(), name.size()), PQfreemem);
  if (!quoted) throw_error(ErrorCode::invalid_argument, "the name {} is not UTF-8", quote_text(name));
  return quoted.get();
}

}  // namespace lemark
