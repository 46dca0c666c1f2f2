#include "trace/trace_backup.h"

#include <algorithm>

#include "io/record_ring.h"
#include "trace/trace_reader.h"

namespace lemark {
namespace {

// Covers the signer's own fields and the positions in a backup.
constexpr size_t max_overhead_bytes = 512;
constexpr size_t max_stored_bytes = TraceBackupBuffer::ring_bytes / 8;
// A record that does not fit before the end of the ring leaves that space unused.
constexpr size_t usable_ring_bytes = TraceBackupBuffer::ring_bytes - max_stored_bytes;

// Returns the number of bytes removed.
size_t remove_records_before(std::vector<TraceChunk>& chunks, TracePosition position) {
  size_t removed_bytes = 0;
  for (TraceChunk& chunk : chunks) {
    if (position <= chunk.position) break;
    size_t size = chunk.records.size();
    if (position.file_number == chunk.position.file_number)
      size = std::min(size, position.offset - chunk.position.offset);
    chunk.records.erase(chunk.records.begin(), chunk.records.begin() + static_cast<ptrdiff_t>(size));
    chunk.position.offset += size;
    removed_bytes += size;
  }
  std::erase_if(chunks, [](const TraceChunk& chunk) { return chunk.records.empty(); });
  return removed_bytes;
}

// Returns false if the file has other content than `chunk`. A byte that never reached the disk reads as zero.
bool try_restore_chunk(const std::filesystem::path& directory, const TraceChunk& chunk) {
  const std::filesystem::path path = get_trace_file_path(directory, chunk.position.file_number);
  // It may have been pruned. If the host has removed it, the chain of the files shows that.
  if (!exists(path)) return true;
  const auto file = get_posix_file_system().open_file(path, OpenMode::read_write);
  Bytes content(chunk.records.size());
  content.resize(file->read_at(chunk.position.offset, content));
  if (content == chunk.records) return true;
  const auto is_zero_or_equal = [](uint8_t byte, uint8_t expected) { return byte == 0 || byte == expected; };
  if (!std::ranges::equal(content, chunk.records, is_zero_or_equal)) return false;
  file->write_at(chunk.position.offset, chunk.records);
  return true;
}

}  // namespace

void TraceBackupBuffer::add_records(TracePosition position, ByteView records) {
  std::vector<TraceChunk>& chunks = next_backup_.chunks;
  if (chunks.empty() || position.offset == 0) chunks.push_back({position});
  ByteWriter(chunks.back().records).write_raw(records);
  record_bytes_ += records.size();
  next_backup_.end = {position.file_number, position.offset + records.size()};
}

void TraceBackupBuffer::drop_synced_records(TracePosition synced_position) {
  record_bytes_ -= remove_records_before(next_backup_.chunks, synced_position);
  next_backup_.start = std::max(next_backup_.start, synced_position);
  next_backup_.synced_position = synced_position;
  for (; !unsynced_backups_.empty() && unsynced_backups_.front().end <= synced_position;
       unsynced_backups_.pop_front()) {
    unsynced_stored_bytes_ -= unsynced_backups_.front().stored_bytes;
  }
}

bool TraceBackupBuffer::needs_sync() const {
  return has_taken_backup_ &&
         (record_bytes_ > max_stored_bytes / 4 || unsynced_stored_bytes_ > usable_ring_bytes / 2);
}

bool TraceBackupBuffer::can_take_backup() const {
  return get_next_stored_bytes() <= std::min(max_stored_bytes, usable_ring_bytes - unsynced_stored_bytes_);
}

Bytes TraceBackupBuffer::take_backup() {
  unsynced_backups_.push_back({next_backup_.end, get_next_stored_bytes()});
  unsynced_stored_bytes_ += unsynced_backups_.back().stored_bytes;
  record_bytes_ = 0;
  has_taken_backup_ = true;
  return encode_fields(std::exchange(next_backup_, {next_backup_.end, next_backup_.end}));
}

size_t TraceBackupBuffer::get_next_stored_bytes() const {
  return RecordRing::get_stored_bytes(max_overhead_bytes + record_bytes_);
}

RestoredBackups restore_backups(const std::filesystem::path& directory, TracePosition synced_position,
                                const std::vector<Bytes>& backups) {
  std::vector<TraceBackup> decoded_backups;
  for (const Bytes& content : backups) {
    decoded_backups.push_back(decode_value<TraceBackup>(content));
    synced_position = std::max(synced_position, decoded_backups.back().synced_position);
  }
  TracePosition end = synced_position;
  for (TraceBackup& backup : decoded_backups) {
    if (backup.end <= end) continue;
    if (backup.start > end) return {.synced_position = synced_position};
    remove_records_before(backup.chunks, end);
    for (const TraceChunk& chunk : backup.chunks) {
      if (!try_restore_chunk(directory, chunk)) return {.is_trace_edited = true};
    }
    end = backup.end;
  }
  return {end, synced_position};
}

}  // namespace lemark
