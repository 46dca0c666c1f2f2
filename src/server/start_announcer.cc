#include "server/start_announcer.h"

#include <condition_variable>

namespace lemark {

std::jthread start_announcer(PeerTransport& transport, std::shared_ptr<const Configuration> configuration,
                             ReplicaId self, Bytes message, FormatVersion version, Duration delay) {
  return std::jthread([=, &transport, configuration = std::move(configuration),
                       message = std::move(message)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any condition;
    std::unique_lock lock(mutex);
    const auto is_stopped = [&] { return stop_token.stop_requested(); };
    if (condition.wait_for(lock, stop_token, delay, is_stopped)) return;
    transport.apply_configuration(configuration);
    while (!condition.wait_for(lock, stop_token, delay / 4, is_stopped)) {
      for (const ReplicaRecord& peer : configuration->replicas) {
        if (peer.id != self) transport.send_message(peer.id, Channel::control, message, {}, {}, version);
      }
    }
  });
}

}  // namespace lemark
