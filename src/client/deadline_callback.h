#pragma once

#include "client/connections.h"

namespace lemark {

// The TransferQueue expires only its front, so a call that enters it again can wait behind later deadlines.
// Returns a callback that passes its result to `callback`, unless that has had a timeout error shortly after
// `deadline`. Thread-safe.
Callback<TransferAnswer> create_deadline_callback(Connections& connections, TimePoint deadline,
                                                  Callback<TransferAnswer> callback);

}  // namespace lemark
