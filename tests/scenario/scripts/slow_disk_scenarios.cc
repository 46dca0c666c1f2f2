// A disk that is slow or unreadable for a while causes no outage that outlasts the fault.

#include "scenario/scripts/script.h"

namespace lemark::simulation {

// No sealed segment or snapshot covers the file.
LEMARK_SCENARIO(follower_catches_up_although_the_leader_has_lost_a_log_file, 3) {
  script.get_options().replica.frame_cache_bytes = 1;
  script.get_options().replica.log.segment_bytes = 8 << 10;
  script.start_cluster(3);
  for (int count = 0; count < 20; ++count) script.commit_batch(script.make_batch(40));
  SimulatedHost& leader = script.get_host(0);
  leader.mark_data_corrupted();
  const std::filesystem::path directory = leader.get_options().data_directory / "log";
  leader.get_disk().remove_file(directory / leader.get_disk().copy_directory(directory).files.begin()->first);
  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  script.drop_messages<Subscribe>(make_set({2}), make_set({1}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_status(2).leader == 0; });
  script.clear_message_rules();
  script.wait_until_converged();
}

}  // namespace lemark::simulation
