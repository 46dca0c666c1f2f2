#pragma once

// How a new process finds out the way in which its predecessor's trace ended.

#include "trace/trace_anchor.h"

namespace lemark {

// The writer's position, kept in shared memory. It outlives a killed process but not its machine, so it
// tells a kill from a power loss.
class VolatilePosition {
 public:
  VolatilePosition(const std::filesystem::path& directory, const PublicKey& public_key);

  // File number 0 means that no position survived. The result is beyond the trace's end if `anchor` lacks a
  // pending record, which must not be taken for an interrupted append.
  TracePosition load_position(const std::optional<TraceAnchor>& anchor = std::nullopt) const;
  void store_position(TracePosition position);
  // The end of a record whose step has its effects before the anchor has it.
  void store_pending_position(TracePosition position);
  void remove_file();

 private:
  MappedFile file_;
};

struct SavedVote {
  Term term = 0;
  ReplicaId candidate = no_replica;
};

// Whether the synced part of the trace has the steps that led to `vote`, which then needs no backup.
bool has_synced_vote(const std::filesystem::path& directory, const TraceAnchor& anchor, SavedVote vote);

// If the anchor or one of the newest segments has an unreadable block, appends `.unreadable` to the names of
// the anchor, that segment and the later ones, and returns the error. recover_trace then reports the loss.
std::optional<Error> rename_unreadable_trace_files(const std::filesystem::path& directory,
                                                   const std::filesystem::path& anchor_path);

// Returns a header for the next file of `directory`, with its number and its previous_* fields set.
// After a lost tail, it first restores `backups`, and removes what follows the last authenticated record.
TraceFileHeader recover_trace(const std::filesystem::path& directory,
                              const std::optional<TraceAnchor>& anchor, TracePosition volatile_position,
                              const std::optional<std::vector<Bytes>>& backups);

}  // namespace lemark
