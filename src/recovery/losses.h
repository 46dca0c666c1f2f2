#pragma once

#include "recovery/source_replay.h"

namespace lemark {

// Describes what a recovery would lose.
struct Losses {
  std::vector<std::string> by_damage;    // Sources are damaged or incomplete, so the operator must consent.
  std::vector<std::string> by_disaster;  // Only the lost disks held it.
  LogIndex last_kept_index = 0;  // A snapshot may prove that a later term replaced the entries after it.
};

// Lists what the replays could not read, and what `highest_epoch` has beyond `selected`, which is one of
// replayed.ledgers.
Losses list_losses(const ReplayedSources& replayed, const AuditedLedger& selected,
                   const Epoch& highest_epoch);

}  // namespace lemark
