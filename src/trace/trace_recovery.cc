#include "trace/trace_recovery.h"

#include <atomic>

#include "common/text.h"
#include "trace/trace_reader.h"

namespace lemark {
namespace {

// A position is one atomic word, with the offset in its low bits.
constexpr unsigned offset_bit_count = 28;

std::filesystem::path get_volatile_path(const std::filesystem::path& directory, const PublicKey& public_key) {
  const Digest digest = compute_sha256({public_key, to_byte_view(canonical(directory).string())});
  return "/dev/shm/lemark-trace-" + to_hex(ByteView(digest).first(16));
}

std::atomic_ref<uint64_t> get_word(const MappedFile& file) {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(file.get_bytes().data()));
}

struct SegmentScan {
  TraceDecoder decoder;
  bool is_damaged = false;
};

SegmentScan scan_segment(const std::filesystem::path& directory, uint64_t segment_number) {
  TraceChunk chunk{{segment_number, 0},
                   read_file(get_posix_file_system(), get_segment_path(directory, segment_number))};
  const size_t file_size = chunk.records.size();
  chunk.records.resize(measure_whole_records(chunk.records));
  SegmentScan scan;
  try {
    TraceConsumer consumer;
    scan.decoder.decode_chunk(chunk, consumer);
  } catch (const Error&) {
    // A page that never reached the disk reads as zeros, so a torn record ends with a zero.
    const size_t offset = scan.decoder.get_position().offset;
    scan.is_damaged =
        offset == chunk.records.size() || chunk.records[offset + chunk.records[offset] - 1] != 0;
  }
  scan.is_damaged |=
      scan.decoder.get_end() == SegmentEnd::none && file_size != scan.decoder.get_header().capacity_bytes;
  return scan;
}

// Ends the trace at `position`, durably.
void cut_trace(const std::filesystem::path& directory, TracePosition position) {
  FileSystem& file_system = get_posix_file_system();
  for (const uint64_t number : list_segments(directory)) {
    if (number < position.segment_number) continue;
    const auto file = file_system.open_file(get_segment_path(directory, number), OpenMode::read_write);
    file->write_at(number == position.segment_number ? position.offset : 0, Bytes{0});
    file->sync_data();
  }
}

}  // namespace

VolatilePosition::VolatilePosition(const std::filesystem::path& directory, const PublicKey& public_key)
    : file_(get_volatile_path(directory, public_key), sizeof(uint64_t)) {}

TracePosition VolatilePosition::load_position() const {
  const uint64_t word = get_word(file_).load();
  return {word >> offset_bit_count, word & ((uint64_t{1} << offset_bit_count) - 1)};
}

void VolatilePosition::store_position(TracePosition position) {
  get_word(file_).store(position.segment_number << offset_bit_count | position.offset,
                        std::memory_order_release);
}

void VolatilePosition::remove_file() { get_posix_file_system().remove_file(file_.get_path()); }

SegmentHeader recover_trace(const std::filesystem::path& directory, TracePosition volatile_position) {
  std::vector<uint64_t> numbers = list_segments(directory);
  // The clock keeps the numbers increasing for a live validator when the directory has been replaced.
  const auto clock_seconds = static_cast<uint64_t>(std::time(nullptr));
  SegmentHeader header{.segment_number = numbers.empty() ? clock_seconds * 16 : numbers.back() + 1};
  std::erase_if(numbers, [&](uint64_t number) { return !is_segment_started(directory, number); });
  if (numbers.empty()) return header;

  SegmentScan scan = scan_segment(directory, numbers.back());
  if (numbers.size() > 1 && scan.decoder.get_header().previous_end == SegmentEnd::rotated) {
    // The segment before the last may not have been synced. All earlier ones were.
    SegmentScan previous_scan = scan_segment(directory, numbers[numbers.size() - 2]);
    if (!previous_scan.is_damaged && previous_scan.decoder.get_end() == SegmentEnd::none)
      scan = previous_scan;
  }
  header.previous_position = scan.decoder.get_position();
  header.previous_digest = scan.decoder.get_context().compute_digest();
  if (scan.is_damaged) {
    header.previous_end = SegmentEnd::damaged;
  } else if (scan.decoder.get_end() == SegmentEnd::stopped) {
    header.previous_end = SegmentEnd::stopped;
  } else if (volatile_position.segment_number != 0 && volatile_position <= header.previous_position) {
    header.previous_end = SegmentEnd::killed;
  } else {
    header.previous_end = SegmentEnd::lost;
    cut_trace(directory, header.previous_position);
  }
  // A later power loss must not shorten what the new header describes.
  for (const uint64_t number : std::span(numbers).last(std::min<size_t>(numbers.size(), 2))) {
    get_posix_file_system().open_file(get_segment_path(directory, number), OpenMode::read_write)->sync_data();
  }
  return header;
}

}  // namespace lemark
