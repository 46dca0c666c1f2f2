#include "fuzz/fuzz_target.h"
#include "receipt/receipt.h"
#include "simulation/client.h"
#include "simulation/cluster_operations.h"
#include "simulation/messages.h"
#include "simulation/queue_client.h"

namespace lemark::fuzz {
namespace {

using namespace simulation;  // NOLINT(google-build-using-namespace)

// Restarts r2 with an empty data directory, so that it fetches a snapshot and the history.
void recover_empty_replica(SimulatedCluster& cluster) {
  SimulatedHost& host = cluster.get_host(2);
  host.crash_process(CrashKind::kill);
  host.restore_data_directory({});
  host.start_process();
  wait_until_converged(cluster, cluster.get_replicas());
}

// The first group and the origin's blocks get lost, so that each message of an origin's stream occurs.
void submit_with_losses(SimulatedCluster& cluster) {
  wait_until_converged(cluster, cluster.get_replicas());
  const ReplicaId origin = (cluster.find_leader() + 1) % 3;
  cluster.get_network().set_filter([origin, is_first_group = true](const Packet& packet) mutable {
    const bool is_lost =
        packet.sender == origin && (is_message<BlockDelivery>(packet) ||
                                    (is_message<BatchGroup>(packet) && std::exchange(is_first_group, false)));
    return is_lost ? FilterAction::drop : FilterAction::deliver;
  });
  cluster.submit_batch(
      origin, make_transfer_batch(cluster, "shared"), [](const auto&) {}, /*may_forward=*/true);
  cluster.get_context().run_for(300ms);
  cluster.get_network().heal_network();
  for (const auto matches_packet :
       {is_message<GroupRequest>, is_message<CompactFrame>, is_message<BlockRequest>}) {
    LEMARK_CHECK(std::ranges::any_of(cluster.get_network().get_sent_packets(), matches_packet),
                 "the samples lack a GroupRequest, a CompactFrame or a BlockRequest");
  }
}

void change_configuration(SimulatedCluster& cluster) {
  Proposal proposal = start_proposal(cluster.get_configurations().get_latest());
  proposal.configuration.members.back().is_suspended = true;
  cluster.submit_proposal(wait_for_leader(cluster, cluster.get_replicas()), proposal, [](const auto&) {});
  wait_until(
      cluster, [&] { return cluster.get_configurations().get_latest().number == 1; }, "configuration 1");
}

Samples run_simulation() {
  ClusterOptions options = make_cluster_options(3);
  options.has_archives = true;
  options.replica.genesis.rules_version = queue_rules_version;
  options.replica.log.segment_bytes = 4 << 10;
  options.replica.snapshots = {.interval_entry_count = 300, .catch_up_entry_count = 1, .chunk_bytes = 2048};
  options.replica.history.segment_entry_count = 32;
  options.replica.min_sharing_bytes_per_second = 0;
  SimulatedCluster cluster(options);
  Samples samples{.genesis = options.replica.genesis};
  cluster.set_event_observer([&](ReplicaId replica, const TraceEvent& event) {
    if (replica == 0) samples.events.push_back(event);
  });
  cluster.get_host(0).crash_process(CrashKind::kill);
  cluster.get_host(0).start_process();

  submit_with_losses(cluster);
  const SimulatedClient client(cluster, 0, {.max_request_interval = 100ms});
  QueueClient queue_client(cluster, 2);
  for (size_t count = 1; count < 6; ++count) {
    const SharedBatch batch = make_transfer_batch(cluster, fmt::format("sample{}", count), count);
    const ReceiptRange range = commit_batch(cluster, batch, cluster.get_replicas()).receipts.at(0).receipts;
    samples.receipts.push_back(format_receipt(samples.genesis, range, range.first_index));
  }
  change_configuration(cluster);
  cluster.get_context().run_for(2s);
  queue_client.stop_new_payments();
  recover_empty_replica(cluster);

  for (const Packet& packet : cluster.get_network().get_sent_packets()) {
    samples.messages.push_back(packet.bytes);
    const SharedFrame frame = find_delivered_frame(packet);
    if (frame && packet.receiver != 2) samples.frames.push_back(frame);
  }
  samples.history_text = format_configuration_history(cluster.get_configurations());
  samples.data_directory = cluster.get_host(0).get_disk().copy_directory(options.replica.data_directory);
  samples.archive = cluster.get_archive_disk(0).copy_directory(archive_directory);
  return samples;
}

}  // namespace

const Samples& get_samples() {
  static const Samples samples = run_simulation();
  return samples;
}

std::vector<Bytes> list_file_contents(const DirectoryImage& image, std::string_view extension) {
  std::vector<Bytes> contents;
  for (const auto& [path, file] : image.files) {
    if (path.extension() != extension) continue;
    contents.push_back(file.prefix);
    contents.back().resize(file.size);
  }
  return contents;
}

}  // namespace lemark::fuzz
