#pragma once

// Both sides of a fork are of one epoch, and can have equal terms and indexes. So only hashes show to which
// side an archived segment belongs.

#include <map>

#include "audit/epoch_tree.h"
#include "history/manifest.h"

namespace lemark {

// The end of a ledger, from which its earlier entries are proven.
struct LedgerTip {
  std::vector<std::filesystem::path> data_directories;  // The committed frames of their logs belong to it.
  Checkpoint log_checkpoint;             // The highest one that those logs have a certificate of.
  const Epoch* segment_epoch = nullptr;  // If set, the segments that it has certified belong to the ledger.
  LogIndex last_index = 0;
};

// A segment with a valid certificate, and with entries that the ledger does not have.
struct DivergentSegment {
  std::filesystem::path manifest_path;
  const Epoch* epoch = nullptr;
  Checkpoint checkpoint;  // Of its certificate.
  LogIndex last_shared_index = 0;
};
// By the path of the frames object.
using DivergentSegments = std::multimap<std::filesystem::path, DivergentSegment>;

// Follows the ledger backwards from `tip` to `first_index`, through the segments of `directories`. A segment
// that cannot be compared with the ledger is not in the result. It reads frames only where no segment starts
// at the end of another one, with the same root. The result selects files; only a replay verifies them.
DivergentSegments find_divergent_segments(const EpochTree& tree,
                                          const std::vector<std::filesystem::path>& directories,
                                          LogIndex first_index, const LedgerTip& tip);

// Two sources that prove different roots of the entries through `last_index`.
struct RootConflict {
  std::filesystem::path first_path;
  std::filesystem::path second_path;
  LogIndex last_index = 0;
};

// Compares the archived segments that `epoch` has certified with each other, and with the committed
// `checkpoint` of `checkpoint_path`. It reads those that overlap `range`, and their successors.
std::optional<RootConflict> find_root_conflict(const EpochTree& tree,
                                               const std::vector<std::filesystem::path>& directories,
                                               const Epoch& epoch, IndexRange range,
                                               const std::filesystem::path& checkpoint_path,
                                               const Checkpoint& checkpoint);

}  // namespace lemark
