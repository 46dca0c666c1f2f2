#include "trace/trace_recovery.h"

#include "common/text.h"
#include "trace/trace_backup.h"

namespace lemark {
namespace {

std::filesystem::path get_volatile_path(const std::filesystem::path& directory, const PublicKey& public_key) {
  const Digest digest = compute_sha256({public_key, to_byte_view(canonical(directory).string())});
  return "/dev/shm/lemark-trace-" + to_hex(ByteView(digest).first(16));
}

struct TraceFileScan : TraceConsumer {
  void consume_record(const TraceRecord& record) override { last_state = record.event.state; }

  TraceDecoder decoder;
  StateSummary last_state;
  TracePosition sealed_position;  // The end of the last seal.
  bool has_event = false;
  bool is_damaged = false;
};

// Decodes the file's intact records, up to `end`.
TraceFileScan scan_file(const std::filesystem::path& directory, TracePosition end) {
  TraceChunk chunk{{end.file_number, 0},
                   read_file(get_posix_file_system(), get_trace_file_path(directory, end.file_number))};
  Bytes& records = chunk.records;
  const size_t file_size = records.size();
  records.resize(measure_whole_records(ByteView(records).first(std::min(file_size, end.offset))));
  TraceFileScan scan;
  try {
    scan.decoder.decode_chunk(chunk, scan, SealCheck::deferred);
  } catch (const Error&) {
    // A page that never reached the disk reads as zeros, so a torn record ends with a zero.
    const size_t offset = scan.decoder.get_position().offset;
    scan.is_damaged = records[offset + records[offset] - 1] != 0;
  }
  for (size_t offset = 0; offset < scan.decoder.get_position().offset; offset += records[offset]) {
    scan.has_event |= records[offset + 1] < step_type_count;
    if (records[offset + 1] == seal_record_type) {
      scan.sealed_position = {end.file_number, offset + records[offset]};
    }
  }
  scan.is_damaged |=
      scan.sealed_position.offset == 0 || !scan.decoder.is_last_seal_valid() ||
      (scan.decoder.get_end() == TraceFileEnd::none && file_size != scan.decoder.get_header().capacity_bytes);
  return scan;
}

TraceFileScan scan_last_file(const std::filesystem::path& directory, const std::vector<uint64_t>& numbers) {
  TraceFileScan scan = scan_file(directory, {numbers.back(), UINT64_MAX});
  if (numbers.size() == 1 || scan.decoder.get_header().previous_end != TraceFileEnd::rotated) return scan;
  // The file before the last may not have been synced. All earlier ones were.
  TraceFileScan previous_scan = scan_file(directory, {numbers[numbers.size() - 2], UINT64_MAX});
  return !previous_scan.is_damaged && previous_scan.decoder.get_end() == TraceFileEnd::none ? previous_scan
                                                                                            : scan;
}

// Whether the scanned file reaches the position that the anchor's tag describes.
bool holds_written_position(const TraceFileScan& scan, const std::optional<TraceAnchor>& anchor) {
  const TracePosition end = scan.decoder.get_position();
  return anchor && anchor->written_position.file_number == end.file_number && anchor->written_position <= end;
}

bool matches_anchor(const std::filesystem::path& directory, const TraceAnchor& anchor) {
  try {
    verify_anchored_file(directory, anchor);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data) throw;
    return false;
  }
}

// Whether every process since the start of the trace was killed before its first event.
bool has_only_killed_starts(const std::filesystem::path& directory, TraceFileScan scan) {
  const std::vector<uint64_t> numbers = list_trace_files(directory);
  while (!scan.has_event && scan.decoder.get_header().previous_end == TraceFileEnd::killed) {
    const TracePosition end = scan.decoder.get_header().previous_position;
    if (end.file_number >= scan.decoder.get_position().file_number ||
        std::ranges::count(numbers, end.file_number) == 0) {
      return false;
    }
    scan = scan_file(directory, end);
    if (scan.decoder.get_position() != end) return false;
  }
  return !scan.has_event && scan.decoder.get_header().previous_end == TraceFileEnd::none;
}

// Whether the process ended between the header of the scanned file and the anchor's record of that header.
bool is_header_interrupted(const std::filesystem::path& directory, const TraceFileScan& scan,
                           const std::optional<TraceAnchor>& anchor, TracePosition volatile_position) {
  const TraceFileHeader& header = scan.decoder.get_header();
  if (scan.has_event) return false;
  if (!anchor) return has_only_killed_starts(directory, scan);
  if (anchor->is_copy || anchor->written_position.file_number >= header.file_number) return false;
  // A process publishes its anchor durably before its first event. A rotation syncs nothing.
  return header.previous_end != TraceFileEnd::rotated ||
         (anchor->written_position == header.previous_position &&
          volatile_position == header.previous_position);
}

TraceFileEnd classify_end(const std::filesystem::path& directory, const TraceFileScan& scan,
                          const std::optional<TraceAnchor>& anchor, TracePosition volatile_position) {
  const TracePosition end = scan.decoder.get_position();
  if (scan.is_damaged) return TraceFileEnd::damaged;
  if (anchor && scan.sealed_position < anchor->synced_position) return TraceFileEnd::dropped;
  if (holds_written_position(scan, anchor) && !matches_anchor(directory, *anchor))
    return TraceFileEnd::damaged;
  const bool is_anchor_current = anchor && !anchor->is_copy;
  if (scan.decoder.get_end() == TraceFileEnd::stopped) {
    return is_anchor_current ? TraceFileEnd::stopped : TraceFileEnd::unconfirmed;
  }
  if (is_header_interrupted(directory, scan, anchor, volatile_position)) return TraceFileEnd::killed;
  if (volatile_position.file_number == 0 || volatile_position > end) return TraceFileEnd::lost;
  // The host keeps the volatile position, so only the anchor can confirm that nothing is missing.
  if (is_anchor_current && anchor->written_position > end) return TraceFileEnd::lost;
  const bool is_confirmed = is_anchor_current && holds_written_position(scan, anchor) &&
                            (anchor->written_position == end || has_interrupted_append(directory, *anchor));
  return is_confirmed ? TraceFileEnd::killed : TraceFileEnd::unconfirmed;
}

// No power loss leaves a restored trace that ends before the returned position.
TracePosition get_required_position(const RestoredBackups& restored) {
  return restored.end.value_or(restored.synced_position);
}

bool is_anchor_intact(const std::optional<TraceAnchor>& anchor, const RestoredBackups& restored) {
  return anchor && !anchor->is_copy && anchor->synced_position >= restored.synced_position;
}

// Refines `end`, which classify_end has returned, with what the signer's backups prove.
TraceFileEnd apply_backups(TraceFileEnd end, const TraceFileScan& scan,
                           const std::optional<TraceAnchor>& anchor, TracePosition volatile_position,
                           const RestoredBackups& restored) {
  if (end == TraceFileEnd::damaged || restored.is_trace_edited) return TraceFileEnd::damaged;
  if (scan.decoder.get_position() < get_required_position(restored)) return TraceFileEnd::dropped;
  if (!restored.end || (end != TraceFileEnd::lost && end != TraceFileEnd::unconfirmed)) return end;
  if (!is_anchor_intact(anchor, restored)) return end;
  // A power loss of the machine cannot take the end of the trace and leave both of these intact.
  const bool has_kept_memory =
      volatile_position.file_number != 0 && anchor->written_position >= volatile_position;
  return has_kept_memory ? end : TraceFileEnd::bounded;
}

// Ends the trace at `position`, durably.
void cut_trace(const std::filesystem::path& directory, TracePosition position) {
  FileSystem& file_system = get_posix_file_system();
  for (const uint64_t number : list_trace_files(directory)) {
    if (number < position.file_number) continue;
    const auto file = file_system.open_file(get_trace_file_path(directory, number), OpenMode::read_write);
    const uint64_t offset = number == position.file_number ? position.offset : 0;
    file->write_at(offset, Bytes{0});
    file->sync_data();
    if (number != position.file_number) continue;
    // A live validator can resume beyond `position`, and must find no record there.
    Bytes tail = read_file_range(*file, offset, file->get_size() - offset);
    while (!tail.empty() && tail.back() == 0) tail.pop_back();
    if (tail.empty()) continue;
    file->write_at(offset, Bytes(tail.size()));
    file->sync_data();
  }
}

// After a failed writeback, Linux keeps the pages in the cache as clean ones, which a sync alone skips.
void rewrite_records(File& file) {
  Bytes records = read_file_range(file, 0, file.get_size());
  records.resize(measure_whole_records(records));
  file.write_at(0, records);
}

uint64_t choose_file_number(const std::vector<uint64_t>& numbers, const std::optional<TraceAnchor>& anchor) {
  // The clock keeps the numbers increasing for a live validator when the directory has been replaced.
  const uint64_t number =
      numbers.empty() ? static_cast<uint64_t>(std::time(nullptr)) * 16 : numbers.back() + 1;
  return anchor ? std::max(number, anchor->written_position.file_number + 1) : number;
}

constexpr std::string_view unreadable_suffix = ".unreadable";

std::optional<Error> find_read_error(const std::filesystem::path& path) {
  const auto result = capture_error([&] { return read_file(get_posix_file_system(), path); });
  const auto* error = std::get_if<Error>(&result);
  // Other failures, such as a wrong owner, are the operator's to repair.
  const bool is_unreadable =
      error != nullptr && error->get_code() == ErrorCode::io_failure &&
      describe_failure([&] { get_posix_file_system().open_file(path, OpenMode::read_only); }).empty();
  return is_unreadable ? std::optional(*error) : std::nullopt;
}

void rename_unreadable_file(const std::filesystem::path& path) {
  if (exists(path)) publish_file(get_posix_file_system(), path, path.string().append(unreadable_suffix));
}

// Returns 0 if no segment was renamed.
uint64_t find_last_unreadable_number(const std::filesystem::path& directory) {
  uint64_t number = 0;
  for (const std::string& name : get_posix_file_system().list_directory(directory)) {
    if (name.ends_with(unreadable_suffix))
      number = std::max<uint64_t>(number, std::strtoull(name.c_str(), nullptr, 10));
  }
  return number;
}

// Describes the last of the remaining segments, which were synced before the unreadable ones began.
TraceFileHeader continue_after_unreadable_files(const std::filesystem::path& directory,
                                                const std::vector<uint64_t>& numbers, uint64_t file_number) {
  if (numbers.empty()) return {.file_number = file_number};
  const TraceFileScan scan = scan_file(directory, {numbers.back(), UINT64_MAX});
  return {.file_number = file_number,
          .previous_end = TraceFileEnd::lost,
          .previous_position = scan.decoder.get_position(),
          .previous_digest = scan.decoder.get_context().compute_digest()};
}

}  // namespace

std::optional<Error> rename_unreadable_trace_files(const std::filesystem::path& directory,
                                                   const std::filesystem::path& anchor_path) {
  // recover_trace reads two segments, and a preallocated one follows them.
  constexpr size_t checked_file_count = 3;
  const std::vector<uint64_t> numbers = list_trace_files(directory);
  std::span<const uint64_t> lost_numbers =
      std::span(numbers).last(std::min(numbers.size(), checked_file_count));
  std::optional<Error> error;
  for (; !lost_numbers.empty(); lost_numbers = lost_numbers.subspan(1)) {
    error = find_read_error(get_trace_file_path(directory, lost_numbers.front()));
    if (error) break;
  }
  if (!error) error = find_read_error(anchor_path);
  if (!error) return std::nullopt;
  // The unreadable segment is the last to go, so that the next start finishes an interrupted call.
  rename_unreadable_file(anchor_path);
  for (auto number = lost_numbers.rbegin(); number != lost_numbers.rend(); ++number)
    rename_unreadable_file(get_trace_file_path(directory, *number));
  return error;
}

VolatilePosition::VolatilePosition(const std::filesystem::path& directory, const PublicKey& public_key)
    : file_(get_volatile_path(directory, public_key), 2 * sizeof(uint64_t)) {}

TracePosition VolatilePosition::load_position(const std::optional<TraceAnchor>& anchor) const {
  const auto [position, pending_position] =
      decode_value<std::array<uint64_t, 2>>(ByteView(file_.get_bytes()));
  const bool has_lost_record =
      anchor && position != 0 && unpack_position(pending_position) > anchor->written_position;
  return unpack_position(position + (has_lost_record ? 1 : 0));
}

void VolatilePosition::store_pending_position(TracePosition position) {
  file_.store_word(sizeof(uint64_t), pack_position(position));
}

void VolatilePosition::store_position(TracePosition position) {
  file_.store_word(0, pack_position(position));
}

void VolatilePosition::remove_file() {
  FileSystem& file_system = get_posix_file_system();
  if (file_system.has_path(file_.get_path())) file_system.remove_file(file_.get_path());
}

bool has_synced_vote(const std::filesystem::path& directory, const TraceAnchor& anchor, SavedVote vote) {
  if (!is_trace_file_started(directory, anchor.synced_position.file_number)) return false;
  const StateSummary state = scan_file(directory, anchor.synced_position).last_state;
  if (state.term != vote.term) return state.term > vote.term;
  return vote.candidate == no_replica || vote.candidate == state.vote;
}

TraceFileHeader recover_trace(const std::filesystem::path& directory,
                              const std::optional<TraceAnchor>& anchor, TracePosition volatile_position,
                              const std::optional<std::vector<Bytes>>& backups) {
  const RestoredBackups restored =
      backups ? restore_backups(directory, anchor ? anchor->synced_position : TracePosition{}, *backups)
              : RestoredBackups{};
  std::vector<uint64_t> numbers = list_trace_files(directory);
  const uint64_t required_file_number = get_required_position(restored).file_number;
  TraceFileHeader header{.file_number =
                             std::max(choose_file_number(numbers, anchor), required_file_number + 1)};
  std::erase_if(numbers, [&](uint64_t number) { return !is_trace_file_started(directory, number); });
  if (const uint64_t lost_number = find_last_unreadable_number(directory);
      !anchor && lost_number > (numbers.empty() ? 0 : numbers.back()) && lost_number >= required_file_number)
    return continue_after_unreadable_files(directory, numbers, std::max(header.file_number, lost_number + 1));
  if (numbers.empty()) {
    // The operator has probably lost the trace disk, and a start would charge the replica for good.
    if (anchor || required_file_number != 0) {
      throw_error(ErrorCode::corrupt_data,
                  "{} has no trace, but the signer state records one; mount its disk, or remove the files "
                  "`trace-anchor` and `state` from signer_directory to declare the loss",
                  directory.string());
    }
    return header;
  }

  TraceFileScan scan = scan_last_file(directory, numbers);
  header.previous_end = classify_end(directory, scan, anchor, volatile_position);
  header.previous_end = apply_backups(header.previous_end, scan, anchor, volatile_position, restored);
  const bool has_extra_record = header.previous_end == TraceFileEnd::killed && anchor &&
                                anchor->written_position < scan.decoder.get_position();
  if (header.previous_end == TraceFileEnd::dropped && is_anchor_intact(anchor, restored)) {
    // A restore of the trace volume alone leaves such a prefix. The backups do not continue it.
    header.previous_end = TraceFileEnd::lost;
    scan = scan_file(directory, scan.sealed_position);
    cut_trace(directory, scan.sealed_position);
  } else if (header.previous_end == TraceFileEnd::lost || header.previous_end == TraceFileEnd::bounded ||
             has_extra_record) {
    // The next seal would sign whatever is kept, so only authenticated records may stay.
    TracePosition end = std::max(scan.sealed_position, restored.end.value_or(TracePosition{}));
    if (anchor && holds_written_position(scan, anchor)) end = std::max(end, anchor->written_position);
    scan = scan_file(directory, end);
    cut_trace(directory, end);
  }
  header.previous_position = scan.decoder.get_position();
  header.previous_digest = scan.decoder.get_context().compute_digest();
  // The closing seal precedes the last sync, which may have failed.
  const bool is_synced = header.previous_end == TraceFileEnd::stopped && anchor &&
                         anchor->synced_position >= header.previous_position;
  // A later power loss must not shorten what the new header describes.
  for (const uint64_t number : std::span(numbers).last(std::min<size_t>(numbers.size(), 2))) {
    const auto file =
        get_posix_file_system().open_file(get_trace_file_path(directory, number), OpenMode::read_write);
    if (!is_synced) rewrite_records(*file);
    file->sync_data();
  }
  return header;
}

}  // namespace lemark
