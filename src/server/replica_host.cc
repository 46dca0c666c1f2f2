#include "server/replica_host.h"

#include "common/clock.h"
#include "common/named_thread.h"
#include "crypto/known_keys.h"
#include "receipt/frozen_keys.h"
#include "runtime/timeouts.h"
#include "server/process.h"
#include "server/start_announcer.h"
#include "signer/volatile_record.h"

namespace lemark {
namespace {

// In the order of JobQueue.
constexpr std::array<std::string_view, 7> queue_names = {"log",      "signer",      "pool",   "history",
                                                         "snapshot", "maintenance", "archive"};
// The history queue has these besides its lookup threads, for sealing, backfill and snapshot pieces.
constexpr size_t extra_history_thread_count = 8;

size_t get_thread_count(JobQueue queue, const ServerConfig& config) {
  if (queue == JobQueue::pool) return config.worker_thread_count;
  return queue == JobQueue::history ? config.replica.history.lookup_thread_count + extra_history_thread_count
                                    : 1;
}

ThreadClass get_thread_class(JobQueue queue) {
  if (queue == JobQueue::log || queue == JobQueue::signer) return ThreadClass::relay;
  return queue == JobQueue::pool ? ThreadClass::computation : ThreadClass::background;
}

}  // namespace

ReplicaHost::ReplicaHost(const ServerConfig& config, const SigningKey& key, TraceSink& trace_sink,
                         CallerRegistry& callers, Metrics& metrics, DiskSpace& disk_space)
    : config_(config),
      public_key_(key.get_public_key()),
      trace_sink_(trace_sink),
      callers_(callers),
      metrics_(metrics),
      configuration_(std::make_shared<Configuration>(config.replica.genesis)),
      configurations_(std::make_shared<ConfigurationHistory>(*config.replica.configuration_history)),
      disk_space_(disk_space),
      transport_(config.transport, config.replica.id, key, create_transport_handlers()) {
  for (const std::string_view name : queue_names) {
    const auto queue = static_cast<JobQueue>(queues_.size());
    queues_.emplace_back(name, get_thread_count(queue, config), get_thread_class(queue));
  }
}

TransportHandlers ReplicaHost::create_transport_handlers() {
  const auto handle_message = [this](ReplicaId sender, Channel channel, SharedBytes message,
                                     std::shared_ptr<void> credit) {
    auto task = [this, sender, message = std::move(message), credit = std::move(credit)] {
      replica_->handle_message(sender, message);
      // The connection stops reading while its credit is held, so the flood does not reach this thread.
      if (replica_->is_throttled(sender)) loop_.schedule_task(std::chrono::seconds(1), [credit] {});
    };
    if (channel == Channel::control) return loop_.post_urgent_task(std::move(task));
    loop_.post_task(std::move(task));
  };
  const auto handle_disconnect = [this](ReplicaId peer) {
    loop_.post_urgent_task([this, peer] { replica_->handle_disconnect(peer); });
  };
  const auto handle_refused_key = [this](const PublicKey& public_key) {
    loop_.post_task([this, public_key] { replica_->handle_refused_key(public_key); });
  };
  const auto handle_peer_configuration = [this](ReplicaId peer, uint64_t number) {
    loop_.post_task([this, peer, number] { replica_->handle_peer_configuration(peer, number); });
  };
  const auto handle_unauthenticated_message = [this](SharedBytes message) {
    if (has_unauthenticated_message_.exchange(true)) return;
    loop_.post_task([this, message = std::move(message)] {
      replica_->handle_unauthenticated_message(message);
      has_unauthenticated_message_ = false;
    });
  };
  return {handle_message, handle_disconnect, handle_refused_key, handle_peer_configuration,
          handle_unauthenticated_message};
}

void ReplicaHost::start_replica() {
  auto replica = std::make_unique<Replica>(config_.replica, static_cast<Environment&>(*this));
  // The jobs of an aborted replay use `replica` until the process ends or reloads, so nothing may destroy it.
  run_or_exit([&] { replica->load_ledger(); });
  replica_ = std::move(replica);
  publish_configurations();
  replica_thread_ = start_named_thread("replica", ThreadClass::serial,
                                       [this] { run_or_exit([this] { loop_.run_loop(); }); });
}

void ReplicaHost::stop_replica() {
  loop_.stop_loop();
  replica_thread_.join();
}

void ReplicaHost::post_request(Request request) {
  loop_.post_task([this, request = std::move(request)] { request(*replica_); });
}

void ReplicaHost::post_submissions(Request request) {
  loop_.post_deferrable_task([this, request = std::move(request)] { request(*replica_); });
}

void ReplicaHost::schedule_interval_end(Duration delay, Completion callback) {
  loop_.defer_wakeups(delay, std::move(callback));
}

std::shared_ptr<const Configuration> ReplicaHost::get_configuration() const {
  const std::scoped_lock lock(configuration_mutex_);
  return configuration_;
}

std::shared_ptr<const ConfigurationHistory> ReplicaHost::get_configurations() const {
  const std::scoped_lock lock(configuration_mutex_);
  return configurations_;
}

void ReplicaHost::publish_configurations() {
  const std::scoped_lock lock(configuration_mutex_);
  configurations_ = replica_->get_configurations();
}

void ReplicaHost::submit_job(JobQueue queue, Job job) {
  const auto queue_index = static_cast<size_t>(queue);
  queues_.at(queue_index)
      .submit_task([this, queue, queue_index, job = std::move(job), submit_time = get_monotonic_time()] {
        const Duration start_time = get_monotonic_time();
        run_or_exit([&] {
          Completion completion = job();
          if (!completion) return;
          // On a busy leader, the syncs that its co-signature needs would each wait behind several frames.
          if (get_thread_class(queue) == ThreadClass::relay)
            return loop_.post_urgent_task(std::move(completion));
          if (queue != JobQueue::pool) return loop_.post_task(std::move(completion));
          const Duration ideal_end_time = submit_time + (get_monotonic_time() - start_time);
          loop_.post_task([this, ideal_end_time, completion = std::move(completion)] {
            scheduling_delay_.add_sample(get_monotonic_time() - ideal_end_time);
            completion();
          });
        });
        metrics_.record_job(queue_names[queue_index], get_monotonic_time() - start_time);
      });
}

void ReplicaHost::run_parallel_loop(size_t count, size_t helper_count, const LoopBody& body) {
  queues_.at(static_cast<size_t>(JobQueue::pool)).run_parallel_loop(count, helper_count, body);
}

void ReplicaHost::schedule_callback(Duration delay, Completion callback) {
  loop_.schedule_task(delay, std::move(callback));
}

void ReplicaHost::send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                               FormatVersion version) {
  trace_sink_.prepare_send();
  coalescer_.send_message(peer, channel, std::move(head), std::move(tail), version);
}

void ReplicaHost::defer_message(ReplicaId peer, Bytes message, Duration max_delay) {
  trace_sink_.prepare_send();
  coalescer_.defer_message(peer, std::move(message), max_delay);
}

void ReplicaHost::repeat_until_started(const std::shared_ptr<const Configuration>& configuration,
                                       const Bytes& message, FormatVersion version) {
  trace_sink_.prepare_send();
  start_announcer_ = start_announcer(transport_, configuration, config_.replica.id, message, version,
                                     config_.replica.election_timeout * timeouts::first_replay_notice_delay);
}

void ReplicaHost::register_keys(const Configuration& configuration) {
  for (const ReplicaRecord& replica : configuration.replicas) register_known_key(replica.public_key);
  for (const MemberRecord& member : configuration.members)
    register_known_key(member.public_key, KeyUsage::long_term);
}

void ReplicaHost::apply_configuration(std::shared_ptr<const Configuration> configuration) {
  start_announcer_ = {};
  register_keys(*configuration);
  // Before the transport admits a new replica. Replica::load_ledger calls this too.
  if (replica_) publish_configurations();
  transport_.apply_configuration(configuration);
  callers_.apply_configuration(*configuration);
  const std::scoped_lock lock(configuration_mutex_);
  configuration_ = std::move(configuration);
}

std::shared_ptr<File> ReplicaHost::open_volatile_record() {
  return open_volatile_record_file(config_.replica.signer_directory, public_key_);
}

void ReplicaHost::refresh_callers() {
  const auto history = replica_->get_configurations();
  if (history->get_latest().number != callers_.get_configuration_number())
    callers_.apply_configuration(history->get_latest());
  const std::pair version(history->get_latest().number, replica_->get_recorded_frozen_keys().size());
  if (std::exchange(frozen_keys_version_, version) == version) return;
  std::vector<PublicKey> frozen_keys = replica_->get_recorded_frozen_keys();
  for (const MemberRecord& member : history->get_latest().members) {
    if (member.is_suspended && is_key_frozen(*history, member.public_key))
      frozen_keys.push_back(member.public_key);
  }
  callers_.set_frozen_keys(std::move(frozen_keys));
}

Duration ReplicaHost::get_monotonic_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

Timestamp ReplicaHost::get_wall_time() { return get_current_timestamp(); }

uint64_t ReplicaHost::draw_random_number() {
  uint64_t number = 0;
  fill_random_bytes({reinterpret_cast<uint8_t*>(&number), sizeof number});
  return number;
}

}  // namespace lemark
