#pragma once

// The receipts in an output directory of `submit`: tlog-proof files and journals.

#include <filesystem>
#include <functional>

#include "receipt/receipt.h"

namespace lemark {

// A record of a journal: u8 version, u32 first offset, u32 count, and a serialized lemark.v1.ReceiptRange.
// The `count` leaves from `first_offset` on are the journal's next receipts.
struct JournalRecord {
  ReceiptRange range;
  uint32_t first_offset = 0;
  uint32_t count = 0;
};

Bytes encode_journal_record(const ReceiptRange& range, uint32_t first_offset, uint32_t count);
// Verifies nothing. Throws an Error if `record` is malformed.
JournalRecord decode_journal_record(ByteView record);

bool is_journal_path(const std::filesystem::path& path);
// Verifies each record and passes it to `visit_record`. Throws an Error at an invalid or incomplete one.
void read_journal(const ConfigurationHistory& history, const std::filesystem::path& path,
                  const std::function<void(const JournalRecord&)>& visit_record);

// Replaces each directory by the files below it, without status reports and the copies of revoked journals.
std::vector<std::filesystem::path> list_receipt_files(const std::vector<std::filesystem::path>& paths);

}  // namespace lemark
