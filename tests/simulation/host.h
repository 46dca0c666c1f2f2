#pragma once

#include "replica/replica.h"
#include "simulation/job_queues.h"
#include "simulation/operation_costs.h"
#include "testing/simulated_file_system.h"

namespace lemark::simulation {

enum class CrashKind : uint8_t { kill, power_loss };

// The directories of one host at one time.
struct DiskSnapshot {
  DirectoryImage data;
  DirectoryImage signer;
  DirectoryImage memory;  // The volatile record.
};

// Receives everything that leaves a host.
class HostObserver {
 public:
  virtual ~HostObserver() = default;
  virtual void handle_sent_message(ReplicaId sender, ReplicaId receiver, Channel channel,
                                   SharedBytes bytes) = 0;
  virtual PartialMessage get_partial_message(ReplicaId sender, ReplicaId receiver, Channel channel) const = 0;
  virtual uint64_t get_connection_generation(ReplicaId replica, ReplicaId peer) const = 0;
  virtual void handle_trace_event(ReplicaId replica, const TraceEvent& event) = 0;
  virtual void handle_finished_task(ReplicaId replica) = 0;
  virtual void handle_process_start(ReplicaId replica) = 0;
  virtual void handle_process_end(ReplicaId replica, CrashKind kind) = 0;
  // An Error stopped the process, although the disk had no fault.
  virtual void handle_halt(ReplicaId replica, const Error& error) = 0;
  // The replica has not taken the step `event`, and has withheld its answer.
  virtual void handle_illegal_answer(ReplicaId replica, const TraceEvent& event, std::string_view reason) = 0;
};

// One machine: a disk, a clock, and at most one process, which runs the production Replica.
class SimulatedHost final : private Environment, private TraceSink {
 public:
  // Initializes the signer directory, and does not start the process.
  SimulatedHost(SimulationContext& context, HostObserver& observer, ReplicaOptions options,
                HostLatencies latencies);
  ~SimulatedHost() override;

  // Each does nothing if the process is already in the requested state.
  void start_process();
  void crash_process(CrashKind kind);
  void set_paused(bool is_paused);
  // Until clear_faults or the end of the process, the queues that read the disk are blocked in a read.
  void hang_disk_reads();
  // The process crashes inside the mutating file call that follows `call_count` others.
  void crash_at_disk_call(uint64_t call_count, CrashKind kind);
  // The last event that the signer's state file has a backup of, or nothing if that file keeps no backups.
  std::optional<Stamp> load_backup_stamp();
  // The process crashes directly after it has recorded `event_count` more trace events.
  void crash_at_trace_event(uint64_t event_count, CrashKind kind);
  // Cancels pending crashes, and ends all disk, queue, pause and clock faults.
  void clear_faults();

  bool is_running() const { return process_ != nullptr; }
  uint64_t get_start_count() const { return start_count_; }
  // As in the peer transport, only a replica of the announced configuration can connect.
  bool accepts_peer(ReplicaId peer) const { return contains_replica(peers_, peer); }
  // These require is_running().
  std::shared_ptr<const ConfigurationHistory> get_configurations() const;
  ReplicaStatus get_status() const;
  JobQueues& get_queues();
  // Runs `call` on the replica thread, unless the process is down or ends first.
  void post_call(std::function<void(Replica&)> call);
  // Passes `submission` through the AdmissionController, as the RPC thread does. Requires operation costs.
  void post_submission(Submission submission);
  Duration get_queue_delay() { return admission_controller_.get_queue_delay(get_monotonic_time()); }

  const ReplicaOptions& get_options() const { return options_; }
  // Takes effect at the next start.
  void set_configuration_history(const ConfigurationHistory& history) {
    options_.configuration_history = history;
  }
  SimulatedFileSystem& get_disk() { return disk_; }
  void limit_available_bytes(uint64_t available_bytes);
  void set_operation_costs(OperationCosts costs) { costs_ = costs; }
  // What the replica measures for each frame's execution, and for its threads' waits. Neither delays it.
  void set_measured_load(Duration execution_duration, Duration scheduling_delay) {
    execution_duration_ = execution_duration;
    scheduling_delay_ = scheduling_delay;
  }
  // Each later process handles no event for this long after its start.
  void set_replay_duration(Duration duration) { replay_duration_ = duration; }
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  void advance_monotonic_clock(Duration amount) { monotonic_clock_offset_ += amount; }
  // To this host, `peers` announce only `version`.
  void set_outdated_peers(ReplicaSet peers, FormatVersion version = min_peer_protocol_version) {
    outdated_peers_ = peers;
    outdated_version_ = version;
  }

  // These alter the directories of a stopped process. An empty image empties the directory.
  void restore_data_directory(const DirectoryImage& image);
  void restore_signer_directory(const DirectoryImage& image);
  void remove_signer_state();
  void mark_damaged();
  // These two also work while the process runs.
  void corrupt_data_byte();
  void mark_data_corrupted() { was_data_corrupted_ = true; }
  // True from such an alteration until the replica is healthy and has co-signed again. Corruption can stay
  // undetected, so it counts for the rest of the run.
  bool is_damaged() const { return is_damaged_ || was_data_corrupted_; }

  DiskSnapshot take_disk_snapshot() const;
  // Reverts the machine: it loses power, and its files get their earlier contents and identities.
  void revert_disk(const DiskSnapshot& snapshot);
  // The same, but the volatile record is restored too, so the next process starts confirmed.
  void revert_disk_and_memory(const DiskSnapshot& snapshot);
  // True from revert_disk until the signer state is confirmed, or found lost at a start.
  bool is_signer_stale() const { return is_signer_stale_; }
  // The operator's statement that no disk was restored. Does nothing if that would be false.
  void vouch_for_signer();
  void erase_volatile_record();

  uint64_t get_step_count(Step step) const { return step_counts_.at(static_cast<size_t>(step)); }

 private:
  struct Process;
  struct ScheduledCrash {
    uint64_t remaining_event_count = 0;  // 0 if a disk failure triggers the crash.
    CrashKind kind = CrashKind::kill;
  };

  void submit_job(JobQueue queue, Job job) override;
  void run_parallel_loop(size_t count, size_t /*helper_count*/, const LoopBody& body) override {
    run_serial_loop(count, body);
  }
  void schedule_callback(Duration delay, Completion callback) override;
  void send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                    FormatVersion version) override;
  void repeat_until_started(const std::shared_ptr<const Configuration>& configuration, const Bytes& message,
                            FormatVersion version) override;
  void apply_configuration(std::shared_ptr<const Configuration> configuration) override;
  FormatVersion get_announced_version(ReplicaId replica) override {
    return contains_replica(outdated_peers_, replica) ? outdated_version_ : max_format_version;
  }
  uint64_t get_connection_generation(ReplicaId peer) override {
    return observer_.get_connection_generation(options_.id, peer);
  }
  PartialMessage get_partial_message(ReplicaId peer, Channel channel) override {
    return observer_.get_partial_message(peer, options_.id, channel);
  }
  Duration get_monotonic_time() override { return context_.get_time() + monotonic_clock_offset_; }
  Duration get_processing_time() override { return processing_time_ += execution_duration_; }
  Duration get_scheduling_delay() override { return scheduling_delay_; }
  Timestamp get_wall_time() override { return context_.get_wall_time() + wall_clock_offset_.count(); }
  uint64_t draw_random_number() override { return context_.get_random().draw_number(); }
  FileSystem& get_file_system() override { return disk_; }
  std::shared_ptr<File> open_volatile_record() override;
  Duration get_read_stall_duration() override {
    return read_stall_start_time_ ? context_.get_time() - *read_stall_start_time_ : Duration{};
  }
  TraceSink& get_trace_sink() override;
  void increment_counter(std::string_view name) override { context_.increment_counter(name); }
  void record_event(const TraceEvent& event) override;
  PendingBackup prepare_backup() override;

  // Returns a job whose completion waits for the cost of `job` and of all earlier ones.
  Job add_job_cost(JobQueue queue, Job job);
  // Runs `task` in the process, and ends the process if the task fails or a scheduled crash is due.
  void run_task(const Completion& task);

  SimulationContext& context_;
  HostObserver& observer_;
  ReplicaOptions options_;
  HostLatencies latencies_;
  std::optional<OperationCosts> costs_;
  SimulatedFileSystem disk_;
  SimulatedFileSystem memory_{0};  // A power loss erases it.
  Stamp last_stamp_;
  Duration replay_duration_{};
  Duration wall_clock_offset_{};
  Duration monotonic_clock_offset_{};
  Duration processing_time_{};
  Duration execution_duration_{};
  Duration scheduling_delay_{};
  std::optional<ScheduledCrash> scheduled_crash_;
  std::optional<Duration> read_stall_start_time_;
  ReplicaSet peers_ = 0;
  ReplicaSet outdated_peers_ = 0;
  FormatVersion outdated_version_ = min_peer_protocol_version;
  uint64_t start_count_ = 0;
  bool is_damaged_ = false;
  bool is_signer_stale_ = false;
  bool may_lack_volatile_record_ = false;  // From its erasure until a confirmation.
  bool was_disk_limited_ = false;
  bool was_data_corrupted_ = false;
  std::array<uint64_t, 256> step_counts_{};
  uint64_t process_number_ = 0;
  uint64_t failure_count_at_start_ = 0;
  // The tickets in the process refer to these.
  AdmissionController admission_controller_;
  std::map<std::string, AdmissionController::Account> admission_accounts_;
  std::unique_ptr<Process> process_;
};

}  // namespace lemark::simulation
