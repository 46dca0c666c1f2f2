#include "tools/export/export_tables.h"

#include "common/text.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr const char* schema_version = "1";
constexpr size_t max_schema_name_bytes = 63;

// A row that fits a page is stored as it is, since the server compresses on the one thread that limits an
// export.
constexpr const char* table_definitions = R"sql(
CREATE TABLE export_state (
  schema_version integer PRIMARY KEY,
  genesis_digest text NOT NULL,
  origin text NOT NULL,
  member text NOT NULL,
  has_payloads boolean NOT NULL,
  has_receipts boolean NOT NULL,
  epoch bigint NOT NULL DEFAULT 0,
  cursor bigint NOT NULL DEFAULT 0,
  last_index bigint NOT NULL DEFAULT 0,
  updated_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE entries (
  entry_index bigint,
  epoch bigint,
  cursor bigint NOT NULL,
  transaction_id text NOT NULL,
  ledger_time timestamptz NOT NULL,
  operation text NOT NULL,
  outcome text NOT NULL,
  reason_code text,
  reason text,
  member text NOT NULL,
  reference text COLLATE "C" NOT NULL,
  created_at timestamptz NOT NULL,
  debtor_account text,
  creditor_account text,
  amount numeric,
  amount_minor numeric(20) NOT NULL,
  currency text,
  debtor_sequence bigint NOT NULL,
  creditor_sequence bigint NOT NULL,
  uetr uuid,
  payload_sha256 bytea NOT NULL,
  details jsonb,
  has_moved_money boolean NOT NULL,
  is_revoked boolean NOT NULL,
  PRIMARY KEY (entry_index, epoch));
CREATE INDEX ON entries (reference);
CREATE INDEX ON entries (uetr) WHERE uetr IS NOT NULL;
CREATE INDEX ON entries (entry_index) WHERE outcome = 'open';
CREATE INDEX ON entries USING brin (ledger_time);
CREATE TABLE payloads (
  entry_index bigint,
  epoch bigint,
  verdict text NOT NULL,
  mismatch text,
  payload bytea,
  PRIMARY KEY (entry_index, epoch)) WITH (toast_tuple_target = 8160);
CREATE TABLE receipts (
  entry_index bigint,
  epoch bigint,
  receipt text NOT NULL,
  PRIMARY KEY (entry_index, epoch)) WITH (toast_tuple_target = 8160);
CREATE VIEW payments AS
  SELECT entry_index, epoch, transaction_id, ledger_time, split_part(debtor_account, '/', 1) AS payer,
         split_part(creditor_account, '/', 1) AS payee, debtor_account, creditor_account, amount, amount_minor,
         currency, reference, uetr
  FROM entries WHERE has_moved_money AND NOT is_revoked;
CREATE VIEW open_payments AS
  SELECT entry_index, epoch, transaction_id, ledger_time, member, debtor_account, creditor_account, amount,
         amount_minor, currency, reference, uetr
  FROM entries opening WHERE outcome = 'open' AND NOT is_revoked AND NOT EXISTS (
    SELECT FROM entries ending
    WHERE (ending.reference, ending.member, ending.operation, ending.created_at) =
          (opening.reference, opening.member, opening.operation, opening.created_at)
      AND ending.entry_index > opening.entry_index AND ending.reason_code IS DISTINCT FROM 'AM05'
      AND NOT ending.is_revoked);
)sql";

// The first columns of export_state, which never change.
std::vector<std::string> list_identity_values(const ExportContent& content,
                                              const ConfigurationHistory& history) {
  return {schema_version,
          to_hex(compute_configuration_digest(history.get_genesis())),
          history.get_latest().origin,
          content.member,
          content.includes_payloads ? "t" : "f",
          content.includes_receipts ? "t" : "f"};
}

// The SQL expression for the cursor that entry_index has under `history`.
std::string format_cursor_expression(const ConfigurationHistory& history) {
  const CursorCodec codec(history);
  std::string cases = "WHEN true THEN 0";
  for (const Recovery& recovery : list_recoveries(history)) {
    const LogIndex index = recovery.certified_index + 1;
    cases.insert(0, fmt::format("WHEN entry_index >= {} THEN {} ", index, codec.encode_index(index) - index));
  }
  return fmt::format("entry_index + CASE {} END", cases);
}

}  // namespace

ExportTables::ExportTables(PostgresConnection& connection, const std::string& schema_name,
                           const ExportContent& content, const ConfigurationHistory& history)
    : connection_(connection), epoch_number_(std::to_string(get_epoch_number(history))) {
  if (schema_name.size() > max_schema_name_bytes)
    throw_error(ErrorCode::invalid_argument, "--schema has more than {} bytes", max_schema_name_bytes);
  if (const std::string encoding = connection_.run_query("SHOW server_encoding").at(0); encoding != "UTF8")
    throw_error(ErrorCode::invalid_argument, "the database has the encoding {}, expected UTF8", encoding);
  // The timeouts end the session of an exporter that hangs, or whose host is gone, while it has the lock.
  connection_.run_script(
      fmt::format("SET search_path = {}; SET default_transaction_isolation = 'read committed';"
                  "SET idle_in_transaction_session_timeout = '30s'; SET tcp_keepalives_idle = 10;"
                  "SET tcp_keepalives_interval = 5; SET tcp_user_timeout = '30s'",
                  connection_.quote_identifier(schema_name)));
  connection_.run_script("BEGIN");
  const std::vector<std::string> identity = list_identity_values(content, history);
  create_tables(schema_name, identity);
  const std::vector<std::string> state = connection_.run_query(
      "SELECT schema_version, genesis_digest, origin, member, has_payloads, has_receipts, epoch, cursor "
      "FROM export_state FOR UPDATE");
  if (state.empty()) throw_error(ErrorCode::invalid_argument, "the table export_state has no row");
  constexpr std::array names{"schema version", "genesis digest", "origin",
                             "member",         "--payloads",     "--receipts"};
  for (size_t column = 0; column < names.size(); ++column) {
    if (state[column] == identity[column]) continue;
    throw_error(ErrorCode::invalid_argument,
                "schema {} holds an export with {} {}, but this one has {}; pass another --schema",
                quote_text(schema_name), names.at(column), quote_text(state[column]),
                quote_text(identity[column]));
  }
  const std::string& stored_epoch = state[names.size()];
  cursor_ = parse_decimal("export_state.cursor", state.back());
  if (parse_decimal("export_state.epoch", stored_epoch) > get_epoch_number(history)) {
    throw_error(ErrorCode::invalid_argument,
                "schema {} is of epoch {}, a disaster recovery that the history file lacks",
                quote_text(schema_name), stored_epoch);
  }
  if (stored_epoch != epoch_number_) revoke_rows(history);
  connection_.run_script("COMMIT");
}

void ExportTables::create_tables(const std::string& schema_name, const std::vector<std::string>& identity) {
  connection_.run_query("SELECT pg_advisory_xact_lock(hashtext('lemark export ' || $1))", {schema_name});
  // IF NOT EXISTS would need the privilege to create them.
  if (connection_.run_query("SELECT 1 FROM pg_namespace WHERE nspname = $1", {schema_name}).empty())
    connection_.run_script("CREATE SCHEMA " + connection_.quote_identifier(schema_name));
  if (!connection_
           .run_query("SELECT 1 FROM pg_tables WHERE schemaname = $1 AND tablename = 'export_state'",
                      {schema_name})
           .empty())
    return;
  connection_.run_script(table_definitions);
  connection_.run_query("INSERT INTO export_state VALUES ($1, $2, $3, $4, $5, $6)", identity);
}

// A row is valid exactly if its cursor is the one that its index has now. That also holds if a recovery has
// discarded the one under which the row was stored. The valid rows precede the others.
void ExportTables::revoke_rows(const ConfigurationHistory& history) {
  const CursorCodec codec(history);
  const std::vector<std::string> last_valid_row =
      connection_.run_query(fmt::format("SELECT entry_index FROM entries WHERE NOT is_revoked AND cursor = "
                                        "{} ORDER BY entry_index DESC LIMIT 1",
                                        format_cursor_expression(history)));
  LogIndex last_index = last_valid_row.empty() ? 0 : parse_decimal("entry_index", last_valid_row.front());
  // The feed need not be read again for as far as it was read with the offset that those entries still have.
  const LogIndex read_index = parse_decimal(
      "export_state.last_index", connection_.run_query("SELECT last_index FROM export_state").at(0));
  for (const Recovery& recovery : list_recoveries(history)) {
    const LogIndex index = std::min(read_index, recovery.certified_index);
    if (codec.encode_index(index) - index == cursor_ - read_index) last_index = std::max(last_index, index);
  }
  cursor_ = codec.encode_index(last_index);
  const std::vector<std::string> revoked = connection_.run_query(
      "WITH revoked AS (UPDATE entries SET is_revoked = true WHERE entry_index > $1 AND NOT is_revoked "
      "RETURNING 1) SELECT count(*) FROM revoked",
      {std::to_string(last_index)});
  connection_.run_query(
      "UPDATE export_state SET epoch = $1, cursor = $2, last_index = $3, updated_at = now()",
      {epoch_number_, std::to_string(cursor_), std::to_string(last_index)});
  if (revoked.at(0) != "0") {
    fmt::print(stderr, "warning: a disaster recovery has revoked the {} rows after entry {}\n", revoked.at(0),
               last_index);
  }
}

bool ExportTables::try_append_pages(std::span<const PageRows> pages) {
  const PageRows& last_page = pages.back();
  if (last_page.next_cursor == cursor_) return true;
  connection_.run_script("BEGIN");
  const std::vector<std::string> updated_row = connection_.run_query(
      "UPDATE export_state SET cursor = $1, last_index = $2, updated_at = now() "
      "WHERE cursor = $3 AND epoch = $4 RETURNING 1",
      {std::to_string(last_page.next_cursor), std::to_string(last_page.last_index), std::to_string(cursor_),
       epoch_number_});
  if (updated_row.empty()) {
    connection_.run_script("ROLLBACK");
    return false;
  }
  const auto copy_table = [&](const std::string& table_name, CopyFormat format, std::string PageRows::*rows) {
    std::vector<std::string_view> parts;
    for (const PageRows& page : pages) parts.emplace_back(page.*rows);
    connection_.copy_rows(table_name, format, std::move(parts));
  };
  copy_table("entries", CopyFormat::text, &PageRows::entries);
  copy_table("payloads", CopyFormat::binary, &PageRows::payloads);
  copy_table("receipts", CopyFormat::binary, &PageRows::receipts);
  connection_.run_script("COMMIT");
  cursor_ = last_page.next_cursor;
  return true;
}

bool ExportTables::poll_cursor() {
  const FeedCursor cursor = parse_decimal(
      "export_state.cursor", connection_.run_query("SELECT max(cursor) FROM export_state").at(0));
  return std::exchange(cursor_, cursor) != cursor;
}

}  // namespace lemark
