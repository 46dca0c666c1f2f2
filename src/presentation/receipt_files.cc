#include "presentation/receipt_files.h"

#include <algorithm>
#include <set>

#include "common/codec.h"
#include "common/foreign_entries.h"
#include "io/buffered_file.h"
#include "rpc/conversions.h"

namespace lemark {
namespace {

constexpr uint8_t journal_version = 1;

bool is_revoked_journal_path(const std::filesystem::path& path) {
  return path.filename().string().find(".journal.revoked-") != std::string::npos;
}

// Also true for the temporary file of an interrupted run.
bool is_report_path(const std::filesystem::path& path) {
  const std::filesystem::path name = path.extension() == ".partial" ? path.stem() : path.filename();
  // A run that was killed can leave an incomplete copy of its journal.
  return name == "status.csv" || name == "pacs.002.xml" || name.extension() == ".resends" ||
         path.native().ends_with(".journal.partial");
}

}  // namespace

Bytes encode_journal_record(const ReceiptRange& range, uint32_t first_offset, uint32_t count) {
  Bytes record = encode_fields(journal_version, first_offset, count);
  ByteWriter(record).write_raw(to_byte_view(to_proto(range).SerializeAsString()));
  return record;
}

JournalRecord decode_journal_record(ByteView record) {
  ByteReader reader(record);
  uint8_t version = 0;
  uint32_t first_offset = 0;
  uint32_t count = 0;
  reader.read_fields(version, first_offset, count);
  const ByteView encoded_range = reader.get_remaining();
  v1::ReceiptRange message;
  if (version != journal_version ||
      !message.ParseFromArray(encoded_range.data(), static_cast<int>(encoded_range.size())) || count == 0 ||
      int64_t{first_offset} + count > message.leaves_size()) {
    throw_error(ErrorCode::corrupt_data, "a record is not a receipt journal record of version {}",
                journal_version);
  }
  return {from_proto(message), first_offset, count};
}

bool is_journal_path(const std::filesystem::path& path) {
  return path.extension() == ".journal" || is_revoked_journal_path(path);
}

void read_journal(const ConfigurationHistory& history, const std::filesystem::path& path,
                  const std::function<void(const JournalRecord&)>& visit_record) {
  BufferedFile file(path, "re");
  uint64_t end_offset = 0;
  for (; const auto encoded = file.read_record(); end_offset = file.get_offset()) {
    const JournalRecord record = decode_journal_record(*encoded);
    const CommitCertificate& certificate = *record.range.certificate;
    verify_commit_certificate(history.get_certifying_configuration(certificate.checkpoint), certificate);
    verify_receipt_range(record.range);
    visit_record(record);
  }
  if (end_offset != std::filesystem::file_size(path)) {
    throw_error(ErrorCode::corrupt_data,
                "the record at offset {} is incomplete; run `lemark submit` again to restore it", end_offset);
  }
}

std::vector<std::filesystem::path> list_receipt_files(const std::vector<std::filesystem::path>& paths) {
  std::vector<std::filesystem::path> files;
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    const auto first_index = std::ssize(files);
    // Symbolic links can form a cycle.
    std::set<std::filesystem::path> visited_paths{canonical(path)};
    for (std::filesystem::recursive_directory_iterator entry(
             path, std::filesystem::directory_options::follow_directory_symlink);
         entry != end(entry); ++entry) {
      // The reader reports a dangling link.
      const bool is_file = entry->is_regular_file() || (entry->is_symlink() && !entry->exists());
      if (is_foreign_entry(*entry) ||
          (entry->is_directory() && !visited_paths.insert(canonical(entry->path())).second)) {
        entry.disable_recursion_pending();
      } else if (is_file && !is_report_path(*entry) && !is_revoked_journal_path(*entry)) {
        files.push_back(*entry);
      }
    }
    std::sort(files.begin() + first_index, files.end());
  }
  return files;
}

}  // namespace lemark
