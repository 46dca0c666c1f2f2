#include "trace/trace_reader.h"

#include <algorithm>

#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view file_extension = ".trace";
constexpr size_t file_digit_count = 20;

uint8_t read_byte(const File& file, uint64_t offset) {
  uint8_t byte = 0;
  file.read_at(offset, {&byte, 1});
  return byte;
}

}  // namespace

std::filesystem::path get_trace_file_path(const std::filesystem::path& directory, uint64_t file_number) {
  return directory / fmt::format("{:0{}}{}", file_number, file_digit_count, file_extension);
}

std::vector<uint64_t> list_trace_files(const std::filesystem::path& directory) {
  std::vector<uint64_t> file_numbers;
  for (const std::string& name : get_posix_file_system().list_directory(directory)) {
    if (!name.ends_with(file_extension)) continue;
    const size_t first_digit = name.find_first_not_of('0');
    if (name.size() != file_digit_count + file_extension.size()) {
      throw_error(ErrorCode::corrupt_data, "{} is not the name of a trace segment",
                  (directory / name).string());
    }
    file_numbers.push_back(parse_decimal(fmt::format("the number of trace segment {}", quote_text(name)),
                                         name.substr(first_digit, file_digit_count - first_digit)));
  }
  return file_numbers;
}

bool is_trace_file_started(const std::filesystem::path& directory, uint64_t file_number) {
  try {
    const auto path = get_trace_file_path(directory, file_number);
    return read_byte(*get_posix_file_system().open_file(path, OpenMode::read_only), 0) != 0;
  } catch (const Error& error) {
    // The replica has removed the file since the directory was listed.
    if (error.get_code() == ErrorCode::not_found) return false;
    throw;
  }
}

TraceReader::TraceReader(std::filesystem::path directory, TracePosition position)
    : directory_(std::move(directory)), position_(position) {
  if (is_trace_file_started(directory_, position_.file_number)) {
    file_ = get_posix_file_system().open_file(get_path(), OpenMode::read_only);
  }
}

TraceChunk TraceReader::read_chunk(size_t max_bytes, TracePosition end) {
  Bytes records = read_records(max_bytes);
  if (records.empty()) {
    const std::optional<uint64_t> next_number = find_next_file();
    // The writer may have finished this file between the two calls above.
    if (next_number) records = read_records(max_bytes);
    if (next_number && records.empty()) {
      position_ = {*next_number, 0};
      file_ = get_posix_file_system().open_file(get_path(), OpenMode::read_only);
      records = read_records(max_bytes);
    }
  }
  if (position_ >= end) {
    records.clear();
  } else if (position_.file_number == end.file_number && records.size() > end.offset - position_.offset) {
    records.resize(measure_whole_records(ByteView(records).first(end.offset - position_.offset)));
  }
  TraceChunk chunk{position_, std::move(records)};
  position_.offset += chunk.records.size();
  return chunk;
}

Bytes TraceReader::read_records(size_t max_bytes) {
  if (!file_ || read_byte(*file_, position_.offset) == 0) return {};
  Bytes records(max_bytes);
  records.resize(file_->read_at(position_.offset, records));
  records.resize(measure_whole_records(records));
  if (records.empty()) {
    throw_error(ErrorCode::corrupt_data, "{} is truncated inside the record at offset {}",
                get_path().string(), position_.offset);
  }
  // The writer stores a record's size last, but the kernel may have copied the payload before the size.
  file_->read_at(position_.offset, records);
  return records;
}

std::optional<uint64_t> TraceReader::find_next_file() const {
  std::optional<uint64_t> next_number;
  const std::vector<uint64_t> numbers = list_trace_files(directory_);
  // In descending order, so that a file that starts during the search cannot be skipped.
  for (auto number = numbers.rbegin(); number != numbers.rend() && *number > position_.file_number;
       ++number) {
    if (is_trace_file_started(directory_, *number)) next_number = *number;
  }
  return next_number;
}

void TraceReader::check_end(const TraceDecoder& decoder) {
  if (!file_) return;
  const uint64_t file_size = file_->get_size();
  const bool is_open = decoder.get_end() == TraceFileEnd::none;
  // A killed writer leaves at most one incomplete record.
  const uint64_t zeros_offset = position_.offset + (is_open ? max_trace_record_bytes : 0);
  Bytes tail(std::min<uint64_t>(file_size - std::min(file_size, zeros_offset), uint64_t{16} << 20));
  tail.resize(file_->read_at(zeros_offset, tail));
  const bool has_data = std::ranges::any_of(tail, [](uint8_t byte) { return byte != 0; });
  const bool is_writer_active = read_byte(*file_, position_.offset) != 0 || find_next_file();
  if (is_writer_active) return;
  if (is_open && file_size != decoder.get_header().capacity_bytes) {
    throw_error(ErrorCode::corrupt_data, "{} is truncated or extended: it has {} bytes, expected {}",
                get_path().string(), file_size, decoder.get_header().capacity_bytes);
  }
  if (has_data) {
    throw_error(ErrorCode::corrupt_data, "{} has data after its last record, which ends at offset {}",
                get_path().string(), position_.offset);
  }
}

TracePosition find_resume_position(const std::filesystem::path& directory, uint64_t last_file_number,
                                   TracePosition position, uint64_t incarnation) {
  // The header, the first seal and the first event.
  const auto decode_start = [&](uint64_t file_number) {
    TraceDecoder decoder;
    TraceConsumer consumer;
    decoder.decode_chunk(TraceReader(directory, {file_number, 0}).read_chunk(3 * max_trace_record_bytes),
                         consumer);
    return decoder;
  };
  uint64_t file_number = std::min(position.file_number, last_file_number);
  if (!is_trace_file_started(directory, file_number)) return position;
  try {
    TraceDecoder decoder = decode_start(file_number);
    const auto is_rotated = [&] { return decoder.get_header().previous_end == TraceFileEnd::rotated; };
    // A power loss can take all events of a segment, but not the first of a process.
    const bool is_same_process = incarnation == 0 || decoder.get_incarnation() == incarnation ||
                                 (decoder.get_incarnation() == 0 && is_rotated() &&
                                  (!is_trace_file_started(directory, file_number - 1) ||
                                   decode_start(file_number - 1).get_incarnation() == incarnation));
    if (file_number == position.file_number && is_same_process) return position;
    while (is_rotated() && is_trace_file_started(directory, file_number - 1))
      decoder = decode_start(--file_number);
    return {file_number, 0};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data) throw;
    return position;  // The check against the anchor or the next seal reports the damage.
  }
}

}  // namespace lemark
