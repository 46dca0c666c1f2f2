#include "storage/log_file.h"

#include <algorithm>
#include <charconv>

#include "common/codec.h"
#include "io/checksum.h"

namespace lemark {
namespace {

constexpr std::string_view file_magic = "lemark/log";
constexpr size_t record_header_bytes = 25;
constexpr uint64_t offset_table_stride_bytes = uint64_t{32} << 10;

enum class RecordType : uint8_t { file_header = 1, frame = 2, certificate = 3 };

struct RecordFields {
  RecordType type = RecordType::file_header;
  uint32_t payload_size = 0;
  LogIndex first_index = 0;  // This and entry_count are 0 unless the record is a frame.
  uint32_t entry_count = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.type, self.payload_size, self.first_index, self.entry_count);
  }
};

// The seed binds a record to its position, so that a misdirected write does not pass.
uint64_t compute_record_checksum(const RecordFields& fields, ByteView payload, LogIndex file_index,
                                 uint64_t offset) {
  return compute_checksum(payload, compute_checksum(encode_fields(file_index, offset, fields)));
}

void encode_record(RecordFields fields, ByteView payload, LogIndex file_index, uint64_t output_offset,
                   Bytes& output) {
  fields.payload_size = static_cast<uint32_t>(payload.size());
  ByteWriter writer(output);
  writer.write_fields(compute_record_checksum(fields, payload, file_index, output_offset + output.size()),
                      fields);
  writer.write_raw(payload);
}

std::optional<LogRecord> decode_record(const RecordFields& fields, Bytes payload) {
  try {
    if (fields.type == RecordType::certificate) return decode_value<CommitCertificate>(payload);
    if (fields.type == RecordType::frame) return parse_frame(SharedBytes(std::move(payload)));
  } catch (const Error&) {
    // An edited record can have a valid checksum. It ends the log like any other damage.
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

std::string format_log_file_name(LogIndex first_index) { return fmt::format("{:020}.log", first_index); }

std::vector<LogIndex> list_log_files(const FileSystem& file_system, const std::filesystem::path& directory) {
  std::vector<LogIndex> first_indexes;
  for (const std::string& name : file_system.list_directory(directory)) {
    LogIndex first_index = 0;
    std::from_chars(name.data(), name.data() + name.size(), first_index);
    if (name == format_log_file_name(first_index)) first_indexes.push_back(first_index);
  }
  return first_indexes;
}

void encode_log_file_header(LogIndex file_index, Bytes& output, LogFileVersion version) {
  encode_record({}, encode_fields(file_magic, version), file_index, 0, output);
}

void encode_log_record(const LogRecord& record, LogIndex file_index, uint64_t output_offset, Bytes& output) {
  if (const auto* frame = std::get_if<SharedFrame>(&record)) {
    const FrameHeader& header = (*frame)->header;
    encode_record({RecordType::frame, 0, header.first_index, header.entry_count},
                  (*frame)->encoded.get_view(), file_index, output_offset, output);
  } else {
    encode_record({RecordType::certificate}, encode_fields(std::get<CommitCertificate>(record)), file_index,
                  output_offset, output);
  }
}

void FrameOffsetTable::add_frame(LogIndex first_index, uint64_t offset) {
  if (entries_.empty() || offset >= entries_.back().offset + offset_table_stride_bytes) {
    entries_.push_back({first_index, offset});
  }
}

void FrameOffsetTable::truncate_at(uint64_t offset) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.offset >= offset; });
}

uint64_t FrameOffsetTable::find_offset(LogIndex index) const {
  const auto next = std::ranges::upper_bound(entries_, index, {}, &Entry::first_index);
  return next == entries_.begin() ? 0 : std::prev(next)->offset;
}

struct LogFileReader::RecordHeader {
  uint64_t checksum = 0;
  RecordFields fields;

  static auto tie_fields(auto& self) { return std::tie(self.checksum, self.fields); }
};

LogFileReader::LogFileReader(std::shared_ptr<const File> file, LogIndex file_index, uint64_t offset,
                             uint64_t end_offset, uint64_t base_offset)
    : file_(std::move(file)),
      file_index_(file_index),
      offset_(offset),
      end_offset_(std::min(end_offset, base_offset + file_->get_size())),
      base_offset_(base_offset) {
  const auto header = offset == 0 ? read_header() : std::nullopt;
  const auto payload = header ? read_payload(*header) : std::nullopt;
  if (!payload) return;
  if (*payload != encode_fields(file_magic, LogFileVersion::initial) &&
      *payload != encode_fields(file_magic, LogFileVersion::guarded)) {
    throw_error(ErrorCode::corrupt_data, "log segment {} does not have format version 1 or 2",
                format_log_file_name(file_index_));
  }
  offset_ = record_header_bytes + payload->size();
}

std::optional<LogFileReader::RecordHeader> LogFileReader::read_header() const {
  std::array<uint8_t, record_header_bytes> encoded{};
  read_bytes(offset_, encoded);
  const auto header = decode_value<RecordHeader>(ByteView(encoded));
  const size_t payload_size = header.fields.payload_size;
  if (payload_size == 0 || payload_size > max_frame_bytes) return std::nullopt;
  if (offset_ + record_header_bytes + payload_size > end_offset_) return std::nullopt;
  return header;
}

std::optional<Bytes> LogFileReader::read_payload(const RecordHeader& header) const {
  Bytes payload(header.fields.payload_size);
  read_bytes(offset_ + record_header_bytes, payload);
  if (header.checksum != compute_record_checksum(header.fields, payload, file_index_, offset_)) {
    return std::nullopt;
  }
  return payload;
}

std::optional<LogRecord> LogFileReader::read_record() {
  const auto header = read_header();
  auto payload = header ? read_payload(*header) : std::nullopt;
  auto record = payload ? decode_record(header->fields, std::move(*payload)) : std::nullopt;
  if (record) offset_ += record_header_bytes + header->fields.payload_size;
  return record;
}

void LogFileReader::skip_to_frame(LogIndex index, FrameOffsetTable* table) {
  while (const auto header = read_header()) {
    const RecordFields& fields = header->fields;
    if (fields.type == RecordType::frame) {
      if (fields.first_index + fields.entry_count > index) return;
      if (table != nullptr) table->add_frame(fields.first_index, offset_);
    }
    offset_ += record_header_bytes + fields.payload_size;
  }
}

uint64_t LogFileReader::find_data_end() const {
  constexpr uint64_t chunk_bytes = uint64_t{1} << 20;
  if (end_offset_ <= offset_) return offset_;
  const Bytes zeros(std::min(chunk_bytes, end_offset_ - offset_));
  Bytes chunk;
  for (uint64_t end = end_offset_; end > offset_; end -= chunk.size()) {
    chunk.assign(std::min(chunk_bytes, end - offset_), 0);
    read_bytes(end - chunk.size(), chunk);
    if (std::equal(chunk.begin(), chunk.end(), zeros.begin())) continue;
    return end - (std::find_if(chunk.rbegin(), chunk.rend(), std::identity()) - chunk.rbegin());
  }
  return offset_;
}

bool LogFileReader::is_torn_record(uint64_t data_end) const {
  constexpr uint64_t sector_bytes = 512;
  std::array<uint8_t, record_header_bytes> encoded{};
  read_bytes(offset_, encoded);
  const auto header = decode_value<RecordHeader>(ByteView(encoded));
  const uint64_t payload_size =
      header.fields.payload_size <= max_frame_bytes ? header.fields.payload_size : 0;
  const uint64_t record_end = offset_ + record_header_bytes + payload_size;
  if (record_end > data_end) return true;
  for (uint64_t offset = offset_; offset < record_end;) {
    Bytes sector(sector_bytes - offset % sector_bytes);
    read_bytes(offset, sector);
    if (std::ranges::none_of(sector, std::identity())) return true;
    offset += sector.size();
  }
  return false;
}

// A checksum is valid at one offset only, so every offset can be tried.
bool LogFileReader::try_skip_to_record(uint64_t data_end) {
  constexpr uint64_t chunk_bytes = uint64_t{1} << 20;
  Bytes chunk;
  for (uint64_t start = offset_ + 1; start < data_end; start += chunk_bytes) {
    chunk.assign(std::min(chunk_bytes, data_end - start) + record_header_bytes, 0);
    read_bytes(start, chunk);
    for (size_t position = 0; position + record_header_bytes < chunk.size(); ++position) {
      const RecordFields fields =
          decode_value<RecordHeader>(ByteView(chunk).subspan(position, record_header_bytes)).fields;
      const bool is_plausible = fields.type == RecordType::frame
                                    ? fields.first_index - file_index_ <= UINT32_MAX
                                    : fields.type == RecordType::certificate && fields.first_index == 0;
      if (!is_plausible) continue;
      offset_ = start + position;
      if (!read_record()) continue;
      offset_ = start + position;
      return true;
    }
  }
  offset_ = data_end;
  return false;
}

std::optional<DamagedRange> LogFileReader::skip_damage() {
  const uint64_t first_offset = offset_;
  const uint64_t data_end = find_data_end();
  if (data_end == first_offset) return std::nullopt;
  const bool is_incomplete = is_torn_record(data_end);
  const bool has_later_record = try_skip_to_record(data_end);
  return DamagedRange{first_offset, offset_, is_incomplete && !has_later_record};
}

std::optional<std::string> scan_log_file(FileSystem& file_system, const std::filesystem::path& directory,
                                         LogIndex file_index,
                                         const std::function<void(const LogRecord&)>& visit_record) {
  const auto path = directory / format_log_file_name(file_index);
  LogFileReader reader(file_system.open_file(path, OpenMode::read_only), file_index);
  while (const auto record = reader.read_record()) visit_record(*record);
  const uint64_t data_end = reader.find_data_end();
  if (data_end == reader.get_offset()) return std::nullopt;
  return fmt::format("{}: bytes {} to {} are torn or damaged", path.string(), reader.get_offset(), data_end);
}

}  // namespace lemark
