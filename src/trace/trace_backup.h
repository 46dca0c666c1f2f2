#pragma once

// Each save of the signer state stores a backup: the records since the previous one that the trace files do
// not hold durably yet. So the steps behind a vote or a co-signature need no sync of their own.

#include <deque>
#include <filesystem>

#include "trace/trace_decoder.h"

namespace lemark {

struct TraceBackup {
  TracePosition start;
  TracePosition end;
  std::vector<TraceChunk> chunks;
  // Repeats the anchor's field, so that the signer state alone determines how much trace must exist.
  TracePosition synced_position;

  static auto tie_fields(auto& self) {
    return std::tie(self.start, self.end, self.chunks, self.synced_position);
  }
};

// Collects the next backup, and tracks the earlier ones that the signer must not overwrite yet.
class TraceBackupBuffer {
 public:
  static constexpr size_t ring_bytes = size_t{2} << 20;

  // `records` start at `position`.
  void add_records(TracePosition position, ByteView records);
  // Declares that the trace files are durable through `synced_position`.
  void drop_synced_records(TracePosition synced_position);
  // Whether a sync must start now, so that later backups fit.
  bool needs_sync() const;
  bool can_take_backup() const;
  Bytes take_backup();

 private:
  struct StoredBackup {
    TracePosition end;
    size_t stored_bytes = 0;
  };

  size_t get_next_stored_bytes() const;

  TraceBackup next_backup_;
  size_t record_bytes_ = 0;  // In next_backup_.
  std::deque<StoredBackup> unsynced_backups_;
  size_t unsynced_stored_bytes_ = 0;
  bool has_taken_backup_ = false;
};

struct RestoredBackups {
  // The trace is authentic through this position, which follows the last save of the signer state. Empty if a
  // backup is missing.
  std::optional<TracePosition> end;
  TracePosition synced_position;  // The highest that the anchor or a backup states.
  bool is_trace_edited = false;
};

// Writes the unsynced records back to the files of `directory`. `synced_position` is the anchor's, or zero
// without an anchor. `backups` has the oldest first.
RestoredBackups restore_backups(const std::filesystem::path& directory, TracePosition synced_position,
                                const std::vector<Bytes>& backups);

}  // namespace lemark
