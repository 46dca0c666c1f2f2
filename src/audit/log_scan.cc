#include "audit/log_scan.h"

#include <charconv>

#include "common/codec.h"
#include "common/error.h"
#include "storage/log_file.h"

namespace lemark {
namespace {

// docs/storage.md defines the record header, which starts with the checksum.
constexpr size_t record_header_bytes = 25;
constexpr size_t record_checksum_bytes = 8;

// Returns the size of the damaged record at `offset` if it is a certificate, and otherwise 0. It is one if
// its payload decodes as one, and either the checksum or the other header fields agree.
uint64_t measure_damaged_certificate(const StoredLogFile& file, uint64_t offset) {
  constexpr uint64_t max_record_bytes = 8192;
  Bytes stored(max_record_bytes);
  Bytes expected;
  const std::string error = describe_failure([&] {
    get_posix_file_system()
        .open_file(file.path, OpenMode::read_only)
        ->read_at(offset - file.base_offset, stored);
    ByteReader reader(ByteView(stored).subspan(record_header_bytes));
    encode_log_record(reader.read_value<CommitCertificate>(), file.first_index, offset, expected);
  });
  const auto has_equal_bytes = [&](ptrdiff_t begin, ptrdiff_t end) {
    return std::equal(expected.begin() + begin, expected.begin() + end, stored.begin() + begin);
  };
  const bool is_certificate = error.empty() && (has_equal_bytes(0, record_checksum_bytes) ||
                                                has_equal_bytes(record_checksum_bytes, record_header_bytes));
  return is_certificate ? expected.size() : 0;
}

}  // namespace

uint64_t get_log_record_size(const Frame& frame) { return record_header_bytes + frame.encoded.size(); }

uint64_t get_log_record_size(const CommitCertificate& certificate) {
  return record_header_bytes + encode_fields(certificate).size();
}

std::vector<StoredLogFile> list_stored_log_files(const std::filesystem::path& directory) {
  std::vector<StoredLogFile> files;
  if (!exists(directory / "log")) return files;
  for (const LogIndex index : list_log_files(get_posix_file_system(), directory / "log"))
    files.push_back({directory / "log" / format_log_file_name(index), index});
  return files;
}

std::vector<StoredLogFile> list_quarantined_log_files(const std::filesystem::path& directory) {
  std::vector<StoredLogFile> files;
  if (!exists(directory / "log/damaged")) return files;
  for (const std::string& name : get_posix_file_system().list_directory(directory / "log/damaged")) {
    StoredLogFile file{directory / "log/damaged" / name};
    const char* end = name.data() + name.size();
    std::from_chars(name.data(), end, file.first_index);
    const std::string prefix = format_log_file_name(file.first_index) + ".from-";
    if (name.starts_with(prefix) &&
        std::from_chars(name.data() + prefix.size(), end, file.base_offset).ec == std::errc())
      files.push_back(std::move(file));
  }
  return files;
}

bool scan_stored_log_file(const StoredLogFile& file, const RecordVisitor& visit_record,
                          const DamageVisitor& visit_damage) {
  const auto report_damage = [&](LogDamage damage) {
    damage.description = fmt::format("{}: {}", file.path.string(), damage.description);
    if (visit_damage) visit_damage(damage);
  };
  std::optional<LogFileReader> reader;
  const auto read_intact_record = [&]() -> std::optional<LogRecord> {
    if (!reader) {
      reader.emplace(get_posix_file_system().open_file(file.path, OpenMode::read_only), file.first_index,
                     file.base_offset, UINT64_MAX, file.base_offset);
    }
    while (true) {
      if (auto record = reader->read_record()) return record;
      const std::optional<DamagedRange> range = reader->skip_damage();
      if (!range) return std::nullopt;
      const uint64_t size = range->end_offset - range->offset;
      report_damage({fmt::format("bytes {} to {} are {}", range->offset, range->end_offset,
                                 range->is_torn ? "torn or damaged" : "damaged"),
                     range->is_torn, size - std::min(size, measure_damaged_certificate(file, range->offset)),
                     range->offset, range->end_offset});
    }
  };
  while (true) {
    const auto result = capture_error(read_intact_record);
    if (const auto* error = std::get_if<Error>(&result)) {
      if (error->get_code() != ErrorCode::io_failure) throw *error;
      report_damage({error->what()});
      return true;
    }
    const std::optional<LogRecord>& record = std::get<0>(result);
    if (!record) return true;
    if (!visit_record(*record)) return false;
  }
}

bool has_frame_remnant(const StoredLogFile& file, const LogDamage& damage, const Frame& frame) {
  // A frame starts with its terms and its index, and ends with its blocks, salt key or submission IDs.
  constexpr size_t remnant_bytes = 32;
  Bytes stored;
  describe_failure([&] {
    stored = read_file_range(*get_posix_file_system().open_file(file.path, OpenMode::read_only),
                             damage.offset - file.base_offset, damage.end_offset - damage.offset);
  });
  const ByteView encoded = frame.encoded.get_view();
  const auto is_stored = [&](ByteView part) {
    return to_string_view(stored).find(to_string_view(part)) != std::string_view::npos;
  };
  return is_stored(encoded.first(remnant_bytes)) || is_stored(encoded.last(remnant_bytes));
}

bool has_certificate_from(const StoredLogFile& file, LogIndex index) {
  return !scan_stored_log_file(file, [&](const LogRecord& record) {
    const auto* frame = std::get_if<SharedFrame>(&record);
    const auto certificate = frame != nullptr ? (*frame)->certificate : std::get<CommitCertificate>(record);
    return !certificate || certificate->checkpoint.id.index < index;
  });
}

EntryId read_last_frame_id(std::span<const StoredLogFile> files) {
  EntryId last_id;
  for (auto file = files.rbegin(); file != files.rend() && last_id.index == 0; ++file) {
    scan_stored_log_file(*file, [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) last_id = (*frame)->header.get_last_id();
      return true;
    });
  }
  return last_id;
}

}  // namespace lemark
