#include "simulation/host.h"

#include <list>

#include "common/memory_corruption.h"
#include "model/checked_trace_sink.h"
#include "signer/signer.h"
#include "signer/volatile_record.h"
#include "simulation/simulated_archive.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

// Unwinds the replica's stack. It is not an Error, so production code cannot handle it.
struct ProcessCrash {};

constexpr uint64_t disk_capacity_bytes = uint64_t{1} << 40;
constexpr size_t backup_ring_bytes = 24 << 10;

// A withheld answer is a bug, although the replica continues.
class ObservedTraceSink final : public CheckedTraceSink {
 public:
  ObservedTraceSink(ReplicaId replica, TraceSink& next_sink, HostObserver& observer)
      : CheckedTraceSink(replica, next_sink), replica_(replica), observer_(observer) {}

  std::string describe_illegal_step(const TraceEvent& event) override {
    std::string reason = CheckedTraceSink::describe_illegal_step(event);
    if (!reason.empty()) observer_.handle_illegal_answer(replica_, event, reason);
    return reason;
  }

 private:
  ReplicaId replica_;
  HostObserver& observer_;
};

}  // namespace

// The members after `replica` hold its jobs and callbacks, so they are destroyed first.
struct SimulatedHost::Process {
  ObservedTraceSink trace_sink;
  std::unique_ptr<Replica> replica;
  JobQueues queues;
  std::list<Completion> scheduled_tasks;
  std::vector<Completion> deferred_tasks;  // Tasks that became due during a pause.
  SimulatedProcessor rpc_thread;
  SimulatedProcessor replica_thread;
  std::map<JobQueue, SimulatedProcessor> workers;
  bool is_paused = false;
  bool has_cosigned = false;
};

SimulatedHost::SimulatedHost(SimulationContext& context, HostObserver& observer, ReplicaOptions options,
                             HostLatencies latencies)
    : context_(context),
      observer_(observer),
      options_(std::move(options)),
      latencies_(latencies),
      disk_(context.get_random().draw_number()) {
  auto& archives = options_.history.archives;
  for (size_t index = 0; index < archives.size(); ++index)
    archives[index] = std::make_shared<SimulatedArchive>(index, archives[index]);
  disk_.set_capacity(disk_capacity_bytes);
  disk_.create_directories(options_.data_directory);
  Signer::initialize_directory(disk_, options_.signer_directory, make_replica_key(options_.id));
  VolatileRecord(open_volatile_record(), make_replica_key(options_.id)).store_state({});
}

SimulatedHost::~SimulatedHost() = default;

void SimulatedHost::start_process() {
  if (is_running()) return;
  context_.log_line("r{} starts", options_.id);
  ++start_count_;
  observer_.handle_process_start(options_.id);
  const auto schedule_task = [this](Duration delay, Completion task) {
    schedule_callback(delay, std::move(task));
  };
  process_.reset(new Process{// NOLINT(modernize-make-unique): aggregate initialization.
                             .trace_sink = ObservedTraceSink(options_.id, *this, observer_),
                             .queues = JobQueues(context_.get_random(), latencies_, schedule_task)});
  failure_count_at_start_ = disk_.get_injected_failure_count();
  Environment& environment = *this;
  run_task([&] {
    auto replica = std::make_unique<Replica>(options_, environment);
    replica->load_ledger();
    process_->replica = std::move(replica);
  });
}

void SimulatedHost::crash_process(CrashKind kind) {
  context_.log_line("r{} {}", options_.id, kind == CrashKind::kill ? "is killed" : "loses power");
  const bool was_running = is_running();
  process_.reset();
  read_stall_start_time_.reset();
  ++process_number_;
  scheduled_crash_.reset();
  disk_.schedule_failures(0, 0);
  if (kind == CrashKind::power_loss) {
    disk_.lose_power();
    erase_volatile_record();
  }
  if (was_running) observer_.handle_process_end(options_.id, kind);
}

void SimulatedHost::set_paused(bool is_paused) {
  if (!is_running() || process_->is_paused == is_paused) return;
  context_.log_line("r{} {}", options_.id, is_paused ? "pauses" : "resumes");
  process_->is_paused = is_paused;
  for (Completion& task : std::exchange(process_->deferred_tasks, {})) {
    schedule_callback(context_.get_random().draw_duration(0us, 100us), std::move(task));
  }
}

void SimulatedHost::hang_disk_reads() {
  if (!is_running() || read_stall_start_time_) return;
  context_.log_line("r{} has hung reads", options_.id);
  read_stall_start_time_ = context_.get_time();
  for (const JobQueue queue : {JobQueue::pool, JobQueue::history, JobQueue::snapshot, JobQueue::archive})
    process_->queues.set_stalled(queue, true);
}

void SimulatedHost::crash_at_disk_call(uint64_t call_count, CrashKind kind) {
  scheduled_crash_ = {0, kind};
  disk_.schedule_failures(call_count);
}

void SimulatedHost::crash_at_trace_event(uint64_t event_count, CrashKind kind) {
  disk_.schedule_failures(0, 0);
  scheduled_crash_ = {event_count, kind};
}

void SimulatedHost::clear_faults() {
  scheduled_crash_.reset();
  disk_.schedule_failures(0, 0);
  disk_.set_failure_rates({});
  disk_.set_capacity(disk_capacity_bytes);
  wall_clock_offset_ = {};
  read_stall_start_time_.reset();
  set_paused(false);
  if (is_running()) process_->queues.resume_all();
}

void SimulatedHost::limit_available_bytes(uint64_t available_bytes) {
  was_disk_limited_ = true;
  disk_.set_capacity(disk_.get_used_bytes() + available_bytes);
}

ReplicaStatus SimulatedHost::get_status() const { return process_->replica->get_status(); }

std::shared_ptr<const ConfigurationHistory> SimulatedHost::get_configurations() const {
  return process_->replica->get_configurations();
}

JobQueues& SimulatedHost::get_queues() { return process_->queues; }

void SimulatedHost::post_call(std::function<void(Replica&)> call) {
  if (!is_running()) return;
  if (costs_) {
    schedule_callback(process_->replica_thread.add_operation(context_.get_time(), costs_->call),
                      [this, call = std::move(call)] { call(*process_->replica); });
  } else if (process_->is_paused) {
    process_->deferred_tasks.emplace_back([this, call = std::move(call)] { call(*process_->replica); });
  } else {
    run_task([&] { call(*process_->replica); });
  }
}

void SimulatedHost::post_submission(Submission submission) {
  if (!is_running()) return;
  const auto run_on_rpc_thread = [this](Duration cost, Completion task) {
    schedule_callback(process_->rpc_thread.add_operation(context_.get_time(), cost), std::move(task));
  };
  auto admit_request = [=, this, submission = std::move(submission),
                        arrival_time = get_monotonic_time()]() mutable {
    AdmissionController::Account& account = admission_accounts_[std::string(submission.batch->member)];
    const Duration age(get_wall_time() - submission.batch->items.front().fields.created_at);
    if (admission_controller_.find_retry_delay(
            account, [age] { return age; }, get_monotonic_time())) {
      context_.increment_counter("request_refused_for_overload");
      return submission.callback(
          {.error = Error(ErrorCode::overloaded, "the queue is full"), .is_final = true});
    }
    submission.ticket =
        std::make_shared<AdmissionController::Ticket>(admission_controller_, &account, arrival_time);
    run_on_rpc_thread(costs_.value().request_check, [this, submission = std::move(submission)] {
      post_call([submission](Replica& replica) { replica.submit_batch(submission); });
    });
  };
  run_on_rpc_thread(costs_.value().request_read, std::move(admit_request));
}

void SimulatedHost::mark_damaged() {
  LEMARK_CHECK(!is_running(), "the directories of r{} are altered while its process runs", options_.id);
  is_damaged_ = true;
}

void SimulatedHost::restore_data_directory(const DirectoryImage& image) {
  context_.log_line("r{} gets a data directory with {} files", options_.id, image.files.size());
  mark_damaged();
  disk_.restore_directory(options_.data_directory, image);
}

void SimulatedHost::restore_signer_directory(const DirectoryImage& image) {
  context_.log_line("r{} gets a copied signer directory", options_.id);
  mark_damaged();
  disk_.restore_directory(options_.signer_directory, image);
}

void SimulatedHost::remove_signer_state() {
  DirectoryImage image = disk_.copy_directory(options_.signer_directory);
  std::erase_if(image.files, [](const auto& file) { return file.first != "key.pem"; });
  restore_signer_directory(image);
}

DiskSnapshot SimulatedHost::take_disk_snapshot() const {
  return {disk_.copy_directory(options_.data_directory), disk_.copy_directory(options_.signer_directory),
          memory_.copy_directory("/")};
}

void SimulatedHost::revert_disk(const DiskSnapshot& snapshot) {
  crash_process(CrashKind::power_loss);
  context_.log_line("r{} is reverted to a snapshot", options_.id);
  mark_damaged();
  is_signer_stale_ = true;
  disk_.revert_directory(options_.data_directory, snapshot.data);
  disk_.revert_directory(options_.signer_directory, snapshot.signer);
}

void SimulatedHost::revert_disk_and_memory(const DiskSnapshot& snapshot) {
  revert_disk(snapshot);
  memory_.restore_directory("/", snapshot.memory);
}

void SimulatedHost::erase_volatile_record() {
  memory_.restore_directory("/", {});
  may_lack_volatile_record_ = true;
}

void SimulatedHost::vouch_for_signer() {
  if (!is_signer_stale_)
    post_call([](Replica& replica) { replica.vouch_for_signer([](const Result<bool>&) {}); });
}

std::shared_ptr<File> SimulatedHost::open_volatile_record() {
  const std::filesystem::path path = "/record";
  return memory_.open_file(path,
                           memory_.has_path(path) ? OpenMode::read_write : OpenMode::create_or_truncate);
}

void SimulatedHost::corrupt_data_byte() {
  DirectoryImage image = disk_.copy_directory(options_.data_directory);
  std::erase_if(image.files, [](const auto& file) { return file.second.prefix.empty(); });
  if (image.files.empty()) return;
  const auto& [path, file] = context_.get_random().draw_element(image.files);
  const uint64_t offset = context_.get_random().draw_in_range(0, file.prefix.size() - 1);
  context_.log_line("r{} has byte {} of {} corrupted", options_.id, offset, path.string());
  mark_data_corrupted();
  disk_.corrupt_byte(options_.data_directory / path, offset);
}

void SimulatedHost::run_task(const Completion& task) {
  std::optional<Error> failure;
  bool has_crashed = false;
  try {
    task();
  } catch (const Error& error) {
    failure = error;
  } catch (const LocalFailure& local_failure) {
    failure = local_failure.get_cause();
  } catch (const MemoryCorruption& corruption) {
    failure = Error(ErrorCode::invalid_argument, corruption.what());
  } catch (const ProcessCrash&) {
    has_crashed = true;
  }
  const bool has_disk_failed = disk_.get_injected_failure_count() != failure_count_at_start_;
  if (has_crashed || (has_disk_failed && scheduled_crash_)) {
    context_.increment_counter(has_crashed ? "fault.crash_inside_step" : "fault.crash_inside_job");
    crash_process(scheduled_crash_.value().kind);
  } else if (failure) {
    context_.log_line("r{} stops: {}", options_.id, failure->what());
    const bool is_disk_fault = failure->get_code() == ErrorCode::io_failure
                                   ? has_disk_failed || was_disk_limited_
                                   : failure->get_code() == ErrorCode::corrupt_data && was_data_corrupted_;
    if (is_disk_fault && process_->trace_sink.get_halt_reason().empty()) {
      context_.increment_counter("fault.stop_on_disk_failure");
    } else {
      observer_.handle_halt(options_.id, *failure);
    }
    crash_process(CrashKind::kill);
  } else {
    if (is_damaged_ && process_->has_cosigned && get_status().is_healthy) is_damaged_ = false;
    observer_.handle_finished_task(options_.id);
  }
}

Job SimulatedHost::add_job_cost(JobQueue queue, Job job) {
  return [this, queue, job = std::move(job)] {
    const int64_t initial_check_count = signature_check_count;
    Completion completion = job();
    const Duration cost = costs_->signature_check * (signature_check_count - initial_check_count) +
                          (queue == JobQueue::history ? costs_->history_job : Duration{});
    const Duration delay = process_->workers[queue].add_operation(context_.get_time(), cost);
    if (completion) schedule_callback(delay, std::move(completion));
    return Completion();
  };
}

void SimulatedHost::submit_job(JobQueue queue, Job job) {
  if (costs_ && (queue == JobQueue::pool || queue == JobQueue::history))
    job = add_job_cost(queue, std::move(job));
  process_->queues.submit_job(queue, std::move(job));
}

void SimulatedHost::schedule_callback(Duration delay, Completion callback) {
  const auto position =
      process_->scheduled_tasks.insert(process_->scheduled_tasks.end(), std::move(callback));
  context_.schedule_event(delay, [this, position, process_number = process_number_] {
    if (process_number != process_number_) return;
    if (process_->is_paused) {
      process_->deferred_tasks.push_back(std::move(*position));
    } else {
      run_task(*position);
    }
    if (process_number == process_number_) process_->scheduled_tasks.erase(position);
  });
}

void SimulatedHost::send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                                 FormatVersion version) {
  if (version > get_announced_version(peer)) return;
  head.insert(head.end(), tail.data(), tail.data() + tail.size());
  observer_.handle_sent_message(options_.id, peer, channel, SharedBytes(std::move(head)));
}

// The constructor takes no simulated time, so a pause stands for the replay.
void SimulatedHost::repeat_until_started(const std::shared_ptr<const Configuration>& configuration,
                                         const Bytes& message, FormatVersion version) {
  if (replay_duration_ == Duration::zero()) return;
  const auto schedule_action = [this](Duration delay, Completion action) {
    context_.schedule_event(delay, [this, action = std::move(action), process_number = process_number_] {
      if (process_number == process_number_) action();
    });
  };
  set_paused(true);
  schedule_action(replay_duration_, [this] { set_paused(false); });
  for (Duration delay = options_.election_timeout * 2; delay < replay_duration_;
       delay += options_.election_timeout / 2) {
    schedule_action(delay, [=, this] {
      for (const ReplicaRecord& peer : configuration->replicas) {
        if (peer.id != options_.id) send_message(peer.id, Channel::control, message, {}, version);
      }
    });
  }
}

void SimulatedHost::apply_configuration(std::shared_ptr<const Configuration> configuration) {
  peers_ = configuration->get_replica_set();
}

TraceSink& SimulatedHost::get_trace_sink() { return process_->trace_sink; }

// The stamp of the latest event stands for all events through it.
PendingBackup SimulatedHost::prepare_backup() { return {encode_fields(last_stamp_), backup_ring_bytes}; }

std::optional<Stamp> SimulatedHost::load_backup_stamp() {
  const FailureRates rates = disk_.get_failure_rates();
  disk_.set_failure_rates({});
  const auto backups = StateFile::load_attachments(disk_, options_.signer_directory,
                                                   make_replica_key(options_.id).get_public_key());
  disk_.set_failure_rates(rates);
  if (!backups) return std::nullopt;
  return backups->empty() ? Stamp{} : decode_value<Stamp>(backups->back());
}

void SimulatedHost::record_event(const TraceEvent& event) {
  last_stamp_ = event.stamp;
  ++step_counts_.at(static_cast<size_t>(event.step));
  process_->has_cosigned |= event.step == Step::cosign_checkpoint;
  if (is_signer_stale_ && event.step == Step::restart) {
    TraceEvent rollback = event;
    rollback.step = Step::roll_back_signer;
    observer_.handle_trace_event(options_.id, rollback);
  } else {
    observer_.handle_trace_event(options_.id, event);
  }
  if (event.step == Step::confirm_signer || (event.step == Step::lose_signer && event.stamp.sequence == 1))
    is_signer_stale_ = false;
  if (scheduled_crash_ && scheduled_crash_->remaining_event_count > 0 &&
      --scheduled_crash_->remaining_event_count == 0) {
    throw ProcessCrash{};
  }
  // An operator's confirmation would otherwise hide a kill that counts as a reboot.
  if (event.step == Step::suspect_signer && !may_lack_volatile_record_)
    throw SimulationFailure(
        fmt::format("r{} starts unconfirmed although its volatile record was not erased", options_.id));
  if (event.step == Step::confirm_signer || event.step == Step::vouch_for_signer)
    may_lack_volatile_record_ = false;
}

}  // namespace lemark::simulation
