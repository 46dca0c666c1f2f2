#pragma once

#include "tools/recovery/source_replay.h"

namespace lemark {

// A replay from a snapshot reads nothing of a log that ends before it. Throws Error(corrupt_data) if such a
// log among context.archives has a certificate that contradicts the frames of `snapshot_owner`, or else of an
// archive. `selected` started at the snapshot of `snapshot_owner`.
void reject_early_forks(const AuditContext& context, const AuditedLedger& selected,
                        const std::filesystem::path& snapshot_owner, const WarningHandler& report_warning);

}  // namespace lemark
