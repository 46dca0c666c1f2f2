#include "simulation/stream_simulation.h"

#include "simulation/cluster_operations.h"
#include "simulation/fault_injector.h"
#include "simulation/messages.h"
#include "simulation/random_simulation.h"
#include "simulation/stream_record.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

// An origin checks for abandoned batches every 10 ms.
constexpr Duration abandonment_delay = 20ms;
constexpr size_t max_open_call_count = 30;

class StreamWorkload {
 public:
  explicit StreamWorkload(SimulatedCluster& cluster)
      : cluster_(cluster), context_(cluster.get_context()), random_(context_.get_random()) {
    for (size_t member_index = 0; member_index < 3; ++member_index)
      send_next_batch(open_stream(member_index));
  }

  void stop_new_batches() { is_stopped_ = true; }
  void abandon_streams() {
    for (Stream& stream : streams_) {
      if (!*stream.is_cancelled) abandon_stream(stream);
    }
  }
  // Whether every batch of a stream that is still open has its final update.
  bool is_answered() {
    return std::ranges::all_of(calls_, [this](const StreamCall& call) {
      return call.has_final_update || !is_open(streams_[call.stream_index]);
    });
  }
  const std::deque<StreamCall>& get_calls() const { return calls_; }

 private:
  struct Stream {
    size_t member_index = 0;
    ReplicaId origin = 0;
    uint64_t start_count = 0;  // Of the origin's host.
    std::shared_ptr<std::atomic<bool>> is_cancelled = std::make_shared<std::atomic<bool>>();
    std::map<StreamCall*, Term> open_calls;  // With the origin's term at the submission.
    std::deque<StreamCall*> unread_calls;
    uint64_t last_sequence = 0;
  };

  size_t open_stream(size_t member_index) {
    const ReplicaId origin = random_.draw_replica(cluster_.get_replicas());
    streams_.push_back({member_index, origin, cluster_.get_host(origin).get_start_count()});
    return streams_.size() - 1;
  }

  bool is_open(const Stream& stream) {
    const SimulatedHost& host = cluster_.get_host(stream.origin);
    return !*stream.is_cancelled && host.is_running() && host.get_start_count() == stream.start_count;
  }

  void abandon_stream(Stream& stream) {
    *stream.is_cancelled = true;
    if (stream.open_calls.empty()) return;
    context_.increment_counter("stream.abandoned");
    context_.log_line("stream {} is abandoned", stream.open_calls.begin()->first->stream_index);
    context_.schedule_event(abandonment_delay, [this, open_calls = stream.open_calls] {
      for (const auto& [call, term] : open_calls) {
        call->possible_leaders = cluster_.get_leaders(term, Term(UINT64_MAX));
        call->abandonment_time = context_.get_wall_time();
      }
    });
  }

  void submit_batch(size_t stream_index, const SharedBatch& batch) {
    Stream& stream = streams_[stream_index];
    if (!is_open(stream)) return;
    StreamCall& call = calls_.emplace_back(StreamCall{batch, stream_index});
    cluster_.get_checker().record_condition(batch);
    SimulatedHost& host = cluster_.get_host(stream.origin);
    stream.open_calls[&call] = host.get_status().term;
    context_.log_line("stream {} sends {} to r{}", stream_index, batch->items.front().fields.reference,
                      stream.origin);
    // A host reorders its tasks after a pause, so each takes the oldest call.
    stream.unread_calls.push_back(&call);
    host.post_call([this, &stream](Replica& replica) { read_next_call(stream, replica); });
  }

  void read_next_call(Stream& stream, Replica& replica) {
    StreamCall& call = *stream.unread_calls.front();
    stream.unread_calls.pop_front();
    const SubmitCallback callback = [this, &stream, &call](const SubmitUpdate& update) {
      cluster_.get_checker().record_submit_update(call.batch, update);
      if (!update.is_final || *stream.is_cancelled) return;
      stream.open_calls.erase(&call);
      call.has_final_update = true;
      call.is_refused = update.error.has_value();
      if (!update.receipts.empty()) call.is_replay = update.receipts.front().is_replay;
      context_.log_line("stream {} gets the answer to {}: {} receipts, is_replay: {}, error: {}",
                        call.stream_index, call.batch->items.front().fields.reference, update.receipts.size(),
                        call.is_replay == true, update.error ? update.error->what() : "none");
    };
    replica.submit_batch({.batch = call.batch,
                          .callback = callback,
                          .may_forward = true,
                          .is_cancelled = stream.is_cancelled,
                          .stream_number = static_cast<uint8_t>(call.stream_index)});
  }

  void send_next_batch(size_t stream_index) {
    if (is_stopped_) return;
    const size_t member_index = streams_[stream_index].member_index;
    if (!is_open(streams_[stream_index]) || random_.draw_percent(2)) {
      abandon_stream(streams_[stream_index]);
      stream_index = open_stream(member_index);
    }
    context_.schedule_event(random_.draw_log_duration(200us, 200ms),
                            [this, stream_index] { send_next_batch(stream_index); });
    if (streams_[stream_index].open_calls.size() >= max_open_call_count) return;
    const std::string member = format_member_name(member_index);
    const std::vector<TestTransfer> transfers{{.reference = fmt::format("stream-{}", transfer_count_++),
                                               .created_at = context_.get_wall_time(),
                                               .debtor_account = member,
                                               .amount_minor = 1}};
    // Every second stream signs its order, which the execution model checks. The others rely on the replicas.
    Stream& stream = streams_[stream_index];
    const StreamPosition position{stream_index, ++stream.last_sequence, !stream.open_calls.empty()};
    const SharedBatch batch = stream_index % 2 == 0 ? make_test_batch(member, transfers)
                                                    : make_stream_batch(member, transfers, position);
    submit_batch(stream_index, batch);
    if (!random_.draw_percent(15)) return;
    context_.schedule_event(random_.draw_log_duration(100us, 1s), [this, member_index, batch] {
      context_.increment_counter("stream.second_call");
      submit_batch(open_stream(member_index), batch);
    });
  }

  SimulatedCluster& cluster_;
  SimulationContext& context_;
  RandomSource& random_;
  std::deque<Stream> streams_;
  std::deque<StreamCall> calls_;
  size_t transfer_count_ = 0;
  bool is_stopped_ = false;
};

void run_stream_simulation(SimulatedCluster& cluster) {
  SimulationContext& context = cluster.get_context();
  StreamWorkload workload(cluster);
  FaultInjector injector(cluster);
  context.run_for(context.get_random().draw_duration(2s, 10s));
  workload.stop_new_batches();
  injector.protect_replicas(~ReplicaSet{0});
  vouch_for_bare_majority(cluster, injector.get_undamaged_replicas());
  wait_until(
      cluster, [&] { return workload.is_answered(); }, "a final update of every batch");
  audit_ledger(cluster);
  check_stream_record(cluster, workload.get_calls());
  cluster.get_trace_monitor().finish_validation();
}

// Adds full disks, or links that lose forwarded batches, to those of the earlier calls.
void extend_outage(SimulatedCluster& cluster,
                   const std::shared_ptr<std::array<ReplicaSet, max_replica_count>>& blocked_receivers) {
  RandomSource& random = cluster.get_context().get_random();
  const bool fills_disks = random.draw_percent(70);
  const uint64_t percent = random.draw_in_range(30, 80);
  const ReplicaId leader = cluster.find_leader();
  for (const ReplicaId replica : list_replica_ids(cluster.get_replicas())) {
    if (replica == leader || !random.draw_percent(percent)) continue;
    if (fills_disks) {
      cluster.get_host(replica).limit_available_bytes(cluster.get_options().replica.min_available_disk_bytes -
                                                      1);
    } else {
      blocked_receivers->at(replica) |=
          leader != no_replica && random.draw_percent(70) ? to_replica_set(leader) : cluster.get_replicas();
    }
  }
}

void run_outage_simulation(SimulatedCluster& cluster) {
  SimulationContext& context = cluster.get_context();
  RandomSource& random = context.get_random();
  const auto blocked_receivers = std::make_shared<std::array<ReplicaSet, max_replica_count>>();
  cluster.get_network().set_filter([blocked_receivers](const Packet& packet) {
    return contains_replica(blocked_receivers->at(packet.sender), packet.receiver) &&
                   is_message<BatchGroup, AddressedBatch>(packet)
               ? FilterAction::drop
               : FilterAction::deliver;
  });
  const auto run_faults = [&] {
    for (uint64_t count = random.draw_in_range(1, 2); count > 0; --count) {
      extend_outage(cluster, blocked_receivers);
      context.run_for(random.draw_duration(0s, 4s));
    }
  };
  wait_until_converged(cluster, cluster.get_replicas());
  StreamWorkload workload(cluster);
  run_faults();
  workload.stop_new_batches();
  context.run_for(1s);  // For the second calls.
  workload.abandon_streams();
  run_faults();
  context.run_for(random.draw_duration(62s, 80s));
  cluster.get_network().heal_network();
  for (const ReplicaId replica : list_replica_ids(cluster.get_replicas()))
    cluster.get_host(replica).clear_faults();
  context.run_for(10s);
  audit_ledger(cluster);
  check_abandonment_limit(cluster, workload.get_calls());
  check_stream_record(cluster, workload.get_calls());
  cluster.get_trace_monitor().finish_validation();
}

}  // namespace

SeedResult run_stream_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = draw_cluster_options(seed);
  options.is_verbose = is_verbose;
  options.changes_replicas = options.damages_majority = false;
  return run_simulation(options, run_stream_simulation);
}

SeedResult run_outage_seed(uint64_t seed, bool is_verbose) {
  ClusterOptions options = make_cluster_options(3 + seed % 3 * 2);
  options.seed = seed;
  options.is_verbose = is_verbose;
  return run_simulation(options, run_outage_simulation);
}

}  // namespace lemark::simulation
