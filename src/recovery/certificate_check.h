#pragma once

#include "recovery/losses.h"

namespace lemark {

// Compares every certificate that the survey has found with `selected`, independently of how that was
// selected. Adds to `losses` what the recovery would drop although it is later than the end of `selected`: by
// ID within an epoch, and by first term or ledger time across epochs. Throws Error(corrupt_data) at a fork.
// With `is_epoch_chosen`, the operator has overruled the first terms.
void check_certificates(const AuditContext& context, const SourceSurvey& survey,
                        const AuditedLedger& selected, const Epoch& selected_epoch, bool is_epoch_chosen,
                        const WarningHandler& report_warning, Losses& losses);

// Names each archived segment that contradicts a data directory of its own epoch, and adds that to `losses`.
void report_forked_segments(const std::vector<AuditedLedger>& ledgers, const WarningHandler& report_warning,
                            Losses& losses);

// Requires a checkpoint of `directory` that `selected` should have.
[[noreturn]] void throw_fork_error(const AuditedLedger& selected, const Checkpoint& checkpoint,
                                   const std::filesystem::path& directory);

}  // namespace lemark
