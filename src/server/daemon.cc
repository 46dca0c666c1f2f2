#include "server/daemon.h"

#include <spdlog/spdlog.h>

#include <random>

#include "common/file.h"
#include "crypto/key_file.h"
#include "model/checked_trace_sink.h"
#include "receipt/weak_keys.h"
#include "server/certificate_source.h"
#include "server/directory_sync.h"
#include "server/monitor.h"
#include "server/process.h"
#include "server/process_reload.h"
#include "server/services.h"
#include "signer/state_file.h"
#include "startup/directory_identity.h"
#include "startup/private_directories.h"
#include "trace_stream/trace_streamer.h"

namespace lemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr auto sample_interval = std::chrono::milliseconds(50);
constexpr auto certificate_check_interval = std::chrono::seconds(1);
constexpr auto shutdown_timeout = std::chrono::seconds(2);
constexpr auto shutdown_poll_interval = std::chrono::milliseconds(2);
// A draining replica that leads again this soon was probably chosen by another draining replica.
constexpr auto repeated_handover_interval = std::chrono::seconds(5);

std::optional<SavedVote> load_vote_without_mark(const ServerConfig& config, const PublicKey& public_key) {
  const auto state =
      StateFile::load_state(get_posix_file_system(), config.replica.signer_directory, public_key);
  if (!state || state->highest_signed != EntryId{}) return std::nullopt;
  return SavedVote{state->term, state->vote};
}

// A write that waits for space must not keep the process from stopping. Ending it then equals a kill.
class WritePause {
 public:
  void begin_stop() { stop_deadline_ = SteadyClock::now() + 2 * shutdown_timeout; }

  void pause_write() const {
    // The main thread writes during the start, when no other one receives the signals.
    if (std::this_thread::get_id() != main_thread_id_) {
      std::this_thread::sleep_for(sample_interval);
    } else if (wait_for_stop_signal(sample_interval)) {
      exit_while_waiting();
    }
    if (SteadyClock::now() > stop_deadline_.load()) exit_while_waiting();
  }

 private:
  [[noreturn]] static void exit_while_waiting() {
    spdlog::warn("stopped while a write waited for disk space");
    exit_process(0);
  }

  const std::thread::id main_thread_id_ = std::this_thread::get_id();
  std::atomic<SteadyClock::time_point> stop_deadline_ = SteadyClock::time_point::max();
};

class Daemon {
 public:
  Daemon(const ServerConfig& config, const SigningKey& key, DiskSpace& disk_space)
      : config_(config),
        certificate_(config, key),
        trace_recorder_(
            {config.trace_directory, get_anchor_path(config.replica.signer_directory), config.replica.id,
             config.check_steps, config.sync_trace_before_send, [this] { flush_trace(); },
             StateFile::load_attachments(get_posix_file_system(), config.replica.signer_directory,
                                         key.get_public_key()),
             load_vote_without_mark(config, key.get_public_key()), &disk_space},
            key),
        callers_(config.limits),
        host_(config, key, trace_recorder_, callers_, metrics_, disk_space),
        workers_("worker", config.worker_thread_count),
        port_probe_(config.client_listen_address, key),
        monitor_(context_, port_probe_),
        rpc_server_(context_) {
    if (!config.check_steps)
      spdlog::warn("check_steps is false: the replica does not halt at an illegal step");
    if (config.validator_address.empty()) {
      spdlog::warn("validator_address is not set: no validator checks the trace, so it is never pruned");
      return;
    }
    trace_streamer_.emplace(
        TraceStreamerOptions{config.trace_directory,
                             get_anchor_path(config_.replica.signer_directory),
                             config.validator_address,
                             [this] { return host_.get_configurations(); },
                             {config.trace_retention_bytes, 2 * config.replica.min_available_disk_bytes},
                             std::nullopt,
                             &disk_space,
                             [this] { trace_recorder_.wait_for_writes(); }},
        key);
  }

  void start_serving() {
    host_.start_replica();
    add_all_services(rpc_server_);
    rpc_server_.start_server(certificate_.get_identity());
    port_probe_.start_probing();
    spdlog::info("lemarkd {} serves clients on {} and peers on {}", LEMARK_VERSION,
                 config_.client_listen_address, config_.transport.listen_address);
  }

  void serve_until_signal() {
    do {
      monitor_.request_sample();
      rpc_server_.set_ready(monitor_.get_unready_reason().empty());
      report_draining();
      if (context_.is_draining && monitor_.get_status().role == "leader") start_handover();
      refresh_certificate();
    } while (!wait_for_stop_signal(sample_interval));
  }

  void shut_down() {
    spdlog::info("draining before the stop");
    context_.is_draining = true;
    rpc_server_.set_ready(false);
    report_draining();
    start_handover();
    const auto deadline = SteadyClock::now() + shutdown_timeout;
    while ((is_handing_over_ || context_.active_request_count > 0) && is_majority_connected() &&
           SteadyClock::now() < deadline) {
      std::this_thread::sleep_for(shutdown_poll_interval);
    }
    host_.stop_replica();
    trace_recorder_.close_trace();
    if (flush_trace()) remove_stream_key(get_posix_file_system(), config_.replica.signer_directory);
    spdlog::info("stopped");
  }

 private:
  // Until the log is replayed, the history file can name a later configuration than the replica.
  bool flush_trace() { return trace_streamer_ && trace_streamer_->flush_events(); }

  // Without a majority, neither a handover nor a request can finish.
  bool is_majority_connected() const {
    return contains_majority(host_.get_transport().get_connected_peers() | to_replica_set(config_.replica.id),
                             host_.get_configuration()->get_voters());
  }

  void report_draining() {
    host_.post_request(
        [is_draining = context_.is_draining.load()](Replica& replica) { replica.set_draining(is_draining); });
  }

  void start_handover() {
    if (is_handing_over_.exchange(true)) return;
    const auto now = SteadyClock::now();
    const bool is_repeated = now < std::exchange(last_handover_time_, now) + repeated_handover_interval;
    host_.post_request([this, target = is_repeated ? draw_connected_voter() : no_replica](Replica& replica) {
      replica.hand_over_leadership(target, [this](const Result<ReplicaId>& result) {
        if (const auto* error = std::get_if<Error>(&result)) spdlog::info("no handover: {}", error->what());
        is_handing_over_ = false;
      });
    });
  }

  ReplicaId draw_connected_voter() const {
    const ReplicaSet voters =
        host_.get_configuration()->get_voters() & host_.get_transport().get_connected_peers();
    if (voters == 0) return no_replica;
    for (std::random_device random_device;;) {
      const auto replica = static_cast<ReplicaId>(random_device() % max_replica_count);
      if (contains_replica(voters, replica)) return replica;
    }
  }

  void refresh_certificate() {
    if (SteadyClock::now() < next_certificate_check_time_) return;
    next_certificate_check_time_ = SteadyClock::now() + certificate_check_interval;
    if (certificate_.refresh_identity()) {
      rpc_server_.replace_identity(certificate_.get_identity());
      spdlog::info("loaded a new TLS certificate");
    }
    metrics_.set_gauge("tls_certificate_expiry_time_seconds",
                       "Unix time at which the client-facing certificate expires.",
                       static_cast<double>(certificate_.get_expiry_time().time_since_epoch().count()));
  }

  const ServerConfig& config_;
  CertificateSource certificate_;
  TraceRecorder trace_recorder_;
  std::optional<TraceStreamer> trace_streamer_;
  Metrics metrics_;
  CallerRegistry callers_;
  ReplicaHost host_;
  WorkerPool workers_;
  ServiceContext context_{config_, host_, callers_, metrics_, workers_};
  PortProbe port_probe_;
  Monitor monitor_;
  RpcServer rpc_server_;

  std::atomic<bool> is_handing_over_ = false;
  SteadyClock::time_point last_handover_time_;
  SteadyClock::time_point next_certificate_check_time_;
};

// A ledger that already runs with a weak key must still open, so that governance can replace that key.
void reject_weak_genesis_at_first_start(const ReplicaOptions& options) {
  if (options.configuration_history->get_latest().number == 0 &&
      options.genesis.find_replica(options.id) != nullptr &&
      !std::filesystem::exists(get_anchor_path(options.signer_directory)) &&
      !std::filesystem::exists(options.data_directory / "log")) {
    reject_weak_keys(options.genesis);
  }
}

void lock_directories(const ServerConfig& config) {
  lock_directory(config.replica.signer_directory);
  for (const auto& directory : {config.replica.data_directory, config.trace_directory}) {
    get_posix_file_system().create_directories(directory);
    lock_directory(directory);
  }
}

}  // namespace

SigningKey load_replica_key(const ServerConfig& config) {
  if (!std::filesystem::exists(config.get_key_path())) {
    throw_error(ErrorCode::not_found,
                "signer_directory: {} does not exist; `lemark keygen replica` creates it",
                config.get_key_path().string());
  }
  SigningKey key = load_unencrypted_key(config.get_key_path());
  const ReplicaRecord* record =
      config.replica.configuration_history->get_latest().find_replica(config.replica.id);
  if (record != nullptr && record->public_key != key.get_public_key()) {
    throw_error(ErrorCode::invalid_argument, "signer_directory: {} is not the key of r{} in {}",
                config.get_key_path().string(), config.replica.id, config.genesis_path.string());
  }
  return key;
}

void run_daemon(const ServerConfig& config) {
  block_signals();
  exit_on_bus_error();
  configure_logging(config);
  raise_file_limit();
  run_or_exit([&] {
    enable_process_reload();
    const SigningKey key = load_replica_key(config);
    verify_directory_identities(config, key.get_public_key());
    reject_weak_genesis_at_first_start(config.replica);
    lock_directories(config);
    sync_directory_trees(
        {config.replica.signer_directory, config.replica.data_directory, config.trace_directory});
    WritePause write_pause;
    DiskSpace disk_space({config.replica.data_directory, config.trace_directory,
                          config.replica.signer_directory, config.replica.min_available_disk_bytes,
                          [&] { write_pause.pause_write(); }});
    disk_space.start_monitoring();
    write_directory_identities(config, key.get_public_key());
    restrict_replica_directories(config);
    if (const auto error = rename_unreadable_trace_files(config.trace_directory,
                                                         get_anchor_path(config.replica.signer_directory)))
      spdlog::error("{}; the trace continues without that file, so its verdict becomes partial",
                    error->what());
    Daemon daemon(config, key, disk_space);
    // Threads use the daemon from here on, so the process must end without unwinding.
    run_or_exit([&] {
      daemon.start_serving();
      disk_space.finish_start();
      daemon.serve_until_signal();
      write_pause.begin_stop();
      daemon.shut_down();
    });
    exit_process(0);
  });
  exit_process(1);
}

}  // namespace lemark
