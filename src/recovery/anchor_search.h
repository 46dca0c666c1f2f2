#pragma once

#include "history/lost_ranges.h"
#include "recovery/frame_fragments.h"

namespace lemark {

// Returns the last certificate in `fragments` or in the manifests of context.archives that proves the
// fragments' frames from `start` through its checkpoint, which is before `lost_index`. The fragments have all
// those frames.
std::optional<CommitCertificate> find_certificate_before_loss(const AuditContext& context,
                                                              const ConfigurationHistory& configurations,
                                                              const std::vector<FrameFragment>& fragments,
                                                              const MerkleFrontier& start,
                                                              LogIndex lost_index);

}  // namespace lemark
