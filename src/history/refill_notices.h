#pragma once

#include "archive/archive.h"

namespace lemark {

// A pass that fills an archive leaves a notice there at its start and at its end, so that a replica which
// joins the ledger meanwhile knows that the archive may be incomplete. Both functions throw an Error in an
// outage.

// Writes the notice that the pass `request_id` has started or finished, unless the archive has it. A pass
// without the first notice gets no second.
void publish_refill_state(Archive& archive, const std::string& request_id, bool is_finished);

// Whether the pass that started last has not finished.
bool has_unfinished_refill(Archive& archive);

}  // namespace lemark
