// An election needs several syncs in sequence, so its timeout must grow beyond them.

#include "scenario/scripts/script.h"

namespace lemark::simulation {

LEMARK_SCENARIO(election_succeeds_although_every_sync_takes_seconds, 3) {
  script.start_cluster(7);
  for (ReplicaId replica = 1; replica < 7; ++replica)
    script.get_host(replica).get_queues().set_sync_delay(2500ms);
  script.crash_replicas(make_set({0}));
  const auto has_leader = [&] { return script.get_cluster().find_leader() != no_replica; };
  LEMARK_REQUIRE(script.get_cluster().get_context().run_until(has_leader, 90s));
}

}  // namespace lemark::simulation
