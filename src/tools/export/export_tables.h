#pragma once

#include <span>

#include "tools/export/page_rows.h"
#include "tools/export/postgres_connection.h"

namespace lemark {

// The tables of one export, which docs/export.md describes. Exporters can die at any point, run at the same
// time, and find the database rolled back by a failover. So every transaction that changes a row first locks
// the row of export_state, and changes the cursor with the rows.
class ExportTables {
 public:
  // Creates the tables if they are absent, and marks the rows that the recoveries of `history` have revoked.
  // Throws Error(invalid_argument) if they have other `content`, or are of another ledger or a later epoch.
  ExportTables(PostgresConnection& connection, const std::string& schema_name, const ExportContent& content,
               const ConfigurationHistory& history);

  // The tables have every entry through this cursor.
  FeedCursor get_cursor() const { return cursor_; }
  // Appends `pages`, which follow get_cursor(), in one transaction. Returns false, and changes nothing, if
  // another exporter has moved the cursor.
  bool try_append_pages(std::span<const PageRows> pages);
  // Returns whether another exporter has moved the cursor since the previous call.
  bool poll_cursor();

 private:
  void create_tables(const std::string& schema_name, const std::vector<std::string>& identity);
  void revoke_rows(const ConfigurationHistory& history);

  PostgresConnection& connection_;
  const std::string epoch_number_;
  FeedCursor cursor_ = 0;
};

}  // namespace lemark
