#pragma once

#include "scenario/scripts/script.h"

namespace lemark::simulation {

constexpr ReplicaSet site_a = make_set({0, 1, 2});
constexpr ReplicaSet site_b = make_set({3, 4});
constexpr ReplicaSet site_c = make_set({5, 6});
constexpr ReplicaSet all_sites = site_a | site_b | site_c;

// Starts seven replicas with round trips of 5 (a-b), 10 (a-c) and 15 ms (b-c), and elects `leader`.
inline void start_three_sites(Script& script, ReplicaId leader) {
  script.get_options().replica.topology = Topology::adaptive;
  script.get_options().network.max_latency = 300us;
  script.start_replicas(7);
  script.get_network().set_round_trip(site_a, site_b, 5ms);
  script.get_network().set_round_trip(site_a, site_c, 10ms);
  script.get_network().set_round_trip(site_b, site_c, 15ms);
  script.elect_leader(leader);
  script.commit_transfer();
  script.wait_until_converged();
}

// Sends a request to `replica`, and calls its second argument on success.
using RequestSender = std::function<void(ReplicaId replica, std::function<void()>)>;

// Sends a request every `interval` for `duration`, to each of `replicas` in turn. Waits until all have
// succeeded, and returns the longest latency in simulated time.
inline Duration measure_max_latency(Script& script, ReplicaSet replicas, Duration duration, Duration interval,
                                    const RequestSender& send_request) {
  const SimulationContext& context = script.get_cluster().get_context();
  const auto replica_ids = list_replica_ids(replicas);
  const auto latencies = std::make_shared<std::vector<Duration>>();
  const size_t request_count = duration / interval;
  for (size_t index = 0; index < request_count; ++index) {
    send_request(replica_ids[index % replica_ids.size()],
                 [&context, latencies, start_time = context.get_time()] {
                   latencies->push_back(context.get_time() - start_time);
                 });
    script.run_for(interval);
  }
  script.wait_until([&] { return latencies->size() == request_count; });
  return std::ranges::max(*latencies);
}

inline void require_latency_at_most(Duration latency, Duration limit) {
  if (std::getenv("LEMARK_PRINT_LATENCIES") != nullptr) fmt::print("latency {} us\n", latency.count());
  require_condition(latency <= limit, "the longest latency is {} us, expected at most {} us", latency.count(),
                    limit.count());
}

}  // namespace lemark::simulation
