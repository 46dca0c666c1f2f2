#pragma once

#include "client/transfer_page.h"

namespace lemark {

// What an export holds. It never changes for a schema.
struct ExportContent {
  std::string member;  // Or all_members.
  bool includes_payloads = false;
  bool includes_receipts = false;
};

// One page of a feed, as rows for COPY, with the columns of export_tables.cc.
struct PageRows {
  std::string entries;   // In the text format.
  std::string payloads;  // This and the next in the binary format, without its header.
  std::string receipts;
  size_t entry_count = 0;
  FeedCursor next_cursor = 0;
  LogIndex last_index = 0;  // That of next_cursor.
};

// The first term of the latest disaster recovery, or 0. It rises with each recovery.
uint64_t get_epoch_number(const ConfigurationHistory& history);

// Thread-safe. `history` is at least as recent as the page, and has the same recoveries.
PageRows encode_page_rows(const ConfigurationHistory& history, const ExportContent& content,
                          const TransferPage& page);

}  // namespace lemark
