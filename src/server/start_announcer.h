#pragma once

#include <thread>

#include "transport/peer_transport.h"

namespace lemark {

// A start blocks the replica thread until the log is replayed, and peers must not take that for a crash.
// Until the returned thread is destroyed, it sends `message` to the peers of `configuration` four times per
// `delay`. It connects only after `delay`, so that a short start finds no backlog of messages.
std::jthread start_announcer(PeerTransport& transport, std::shared_ptr<const Configuration> configuration,
                             ReplicaId self, Bytes message, FormatVersion version, Duration delay);

}  // namespace lemark
