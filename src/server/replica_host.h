#pragma once

#include <deque>

#include "io/monitored_file_system.h"
#include "io/waiting_file_system.h"
#include "replica/replica.h"
#include "server/callers.h"
#include "server/message_coalescer.h"
#include "server/metrics.h"
#include "server/scheduling_delay.h"
#include "server/task_loop.h"
#include "startup/format_guard.h"

namespace lemark {

// Runs a Replica on real threads, sockets and clocks. The arguments must outlive it. It is never
// destroyed once started, because lemarkd ends through exit_process.
class ReplicaHost : private Environment {
 public:
  using Request = std::function<void(Replica&)>;

  // Listens for peers.
  ReplicaHost(const ServerConfig& config, const SigningKey& key, TraceSink& trace_sink,
              CallerRegistry& callers, Metrics& metrics, DiskSpace& disk_space);

  // Replays the log on the calling thread, and then starts the replica thread.
  void start_replica();
  // The replica takes no step after this returns.
  void stop_replica();

  // Runs `request` on the replica thread. This and the getters are thread-safe.
  void post_request(Request request);
  // For a request that only submits batches. See Environment::schedule_interval_end.
  void post_submissions(Request request);
  std::shared_ptr<const Configuration> get_configuration() const;
  std::shared_ptr<const ConfigurationHistory> get_configurations() const;
  const PublicKey& get_public_key() const { return public_key_; }
  const PeerTransport& get_transport() const { return transport_; }
  SpaceStatus get_space_status() override { return disk_space_.get_status(); }
  // These only on the replica thread.
  // Gives the CallerRegistry the frozen keys, and the replica's configuration, which apply_configuration does
  // only after the answers of the same event.
  void refresh_callers();
  Replica& get_replica() { return *replica_; }
  void schedule_callback(Duration delay, Completion callback) override;

 private:
  void submit_job(JobQueue queue, Job job) override;
  void run_parallel_loop(size_t count, size_t helper_count, const LoopBody& body) override;
  void schedule_interval_end(Duration delay, Completion callback) override;
  void send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                    FormatVersion version) override;
  void defer_message(ReplicaId peer, Bytes message, Duration max_delay) override;
  void repeat_until_started(const std::shared_ptr<const Configuration>& configuration, const Bytes& message,
                            FormatVersion version) override;
  void register_keys(const Configuration& configuration) override;
  void apply_configuration(std::shared_ptr<const Configuration> configuration) override;
  void connect_removed_replicas(const std::vector<ReplicaRecord>& replicas) override {
    transport_.connect_removed_replicas(replicas);
  }
  void send_removal_notice(const ReplicaRecord& replica, Bytes head, SharedBytes tail) override {
    transport_.send_removal_notice(replica.public_key, head, std::move(tail));
  }
  Duration get_monotonic_time() override;
  Timestamp get_wall_time() override;
  FormatVersion get_announced_version(ReplicaId replica) override {
    return transport_.get_announced_version(replica);
  }
  uint64_t get_connection_generation(ReplicaId peer) override {
    return transport_.get_counters().connection_generations.at(peer);
  }
  PartialMessage get_partial_message(ReplicaId peer, Channel channel) override {
    return transport_.get_partial_message(peer, channel);
  }
  uint64_t draw_random_number() override;
  FileSystem& get_file_system() override { return file_system_; }
  FileSystem& get_waiting_file_system(WritePriority priority) override {
    return priority == WritePriority::deferrable ? deferrable_file_system_ : essential_file_system_;
  }
  void record_format_version(FormatVersion version) override {
    disk_space_.run_write(WritePriority::essential, [&] { format_guard_.record_version(version); });
  }
  std::shared_ptr<File> open_volatile_record() override;
  Duration get_read_stall_duration() override { return file_system_.get_read_stall_duration(); }
  Duration get_scheduling_delay() override { return scheduling_delay_.get_average(); }
  TraceSink& get_trace_sink() override { return trace_sink_; }
  void increment_counter(std::string_view name) override { metrics_.count_event(name); }
  void record_stage(std::string_view name, Duration duration) override {
    metrics_.record_stage(name, duration);
  }

  TransportHandlers create_transport_handlers();
  void publish_configurations();

  const ServerConfig& config_;
  const PublicKey public_key_;
  FormatGuard format_guard_{config_};
  TraceSink& trace_sink_;
  CallerRegistry& callers_;
  // The configuration number and the count of recorded frozen keys, when callers_ last got the frozen keys.
  std::pair<uint64_t, size_t> frozen_keys_version_;
  Metrics& metrics_;
  mutable std::mutex configuration_mutex_;
  std::shared_ptr<const Configuration> configuration_;
  std::shared_ptr<const ConfigurationHistory> configurations_;
  MonitoredFileSystem file_system_{get_posix_file_system()};
  DiskSpace& disk_space_;
  WaitingFileSystem essential_file_system_{file_system_, disk_space_, WritePriority::essential};
  WaitingFileSystem deferrable_file_system_{file_system_, disk_space_, WritePriority::deferrable};
  TaskLoop loop_;
  std::atomic<bool> has_unauthenticated_message_ = false;  // At most one waits in loop_.
  SchedulingDelay scheduling_delay_;
  std::deque<WorkerPool> queues_;
  PeerTransport transport_;
  MessageCoalescer coalescer_{loop_, transport_};
  std::jthread start_announcer_;
  std::unique_ptr<Replica> replica_;
  std::jthread replica_thread_;
};

}  // namespace lemark
