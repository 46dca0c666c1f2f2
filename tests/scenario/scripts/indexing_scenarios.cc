// The history catches up with the commit after its thread was stalled.

#include "scenario/scripts/script.h"

namespace lemark::simulation {

// The commits exceed the memory that may wait for the history, and none follows the stall.
LEMARK_SCENARIO(idle_replica_indexes_the_commits_that_it_has_skipped, 1) {
  script.start_cluster(1);
  JobQueues& queues = script.get_host(0).get_queues();
  queues.set_stalled(JobQueue::maintenance, true);
  SimulationContext& context = script.get_cluster().get_context();
  std::vector<TestTransfer> transfers(30);
  for (TestTransfer& transfer : transfers) {
    transfer.payload.resize(max_payload_bytes);
    for (char& byte : transfer.payload) byte = static_cast<char>(context.get_random().draw_number());
  }
  for (int number = 0; number < 160; ++number) {
    for (size_t offset = 0; offset < transfers.size(); ++offset) {
      transfers[offset].reference = fmt::format("large{}-{}", number, offset);
      transfers[offset].created_at = context.get_wall_time();
    }
    script.commit_batch(make_test_batch("bank01", transfers));
  }
  const EntryId last_id = script.commit_transfer();
  queues.set_stalled(JobQueue::maintenance, false);
  script.run_for(5s);
  script.wait_until([&] { return script.get_status(0).is_healthy; });
  LEMARK_REQUIRE(script.read_status(0, EntryId{last_id.term, last_id.index - 100}).has_value());
}

}  // namespace lemark::simulation
