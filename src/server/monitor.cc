#include "server/monitor.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/clock.h"
#include "history/archiver.h"
#include "server/process_reload.h"

namespace lemark {
namespace {

constexpr auto stall_timeout = std::chrono::seconds(5);
constexpr uint64_t microseconds_per_second = 1'000'000;

Page build_check_page(const std::string& failure_reason, const std::string& warning = "") {
  if (failure_reason.empty()) return {.body = warning.empty() ? "ok\n" : "ok\nwarning: " + warning + "\n"};
  return {.body = failure_reason + "\n", .status_code = 503};
}

double convert_to_seconds(timeval time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

Monitor::Monitor(ServiceContext& context, const PortProbe& port_probe)
    : context_(context), port_probe_(port_probe), refill_probe_(context.config.replica.signer_directory) {
  context.record_status = std::bind_front(&Monitor::store_sample, this);
  const auto start_time = std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch());
  context.metrics.set_gauge("start_time_seconds", "Unix time at which the process started.",
                            start_time.count());
  context.metrics.set_gauge(
      "replica_info", "The replica's name and software version.", 1,
      {{"replica", format_replica_name(context.config.replica.id)}, {"version", LEMARK_VERSION}});
  if (context.config.monitoring_listen_address.empty()) return;
  const auto build_metrics_page = [this] {
    update_status_metrics();
    update_process_metrics();
    return Page{context_.metrics.format_text(), prometheus_content_type};
  };
  page_server_.emplace(
      context.config.monitoring_listen_address,
      PageTable{{"/metrics", build_metrics_page},
                {"/healthz",
                 [this] { return build_check_page(get_unhealthy_reason(), get_status().health_detail); }},
                {"/readyz", [this] { return build_check_page(get_unready_reason()); }}});
}

void Monitor::request_sample() {
  const std::scoped_lock lock(mutex_);
  if (request_time_) return;
  request_time_ = std::chrono::steady_clock::now();
  context_.host.post_request([this](Replica& replica) {
    can_cosign_ = replica.can_cosign();
    std::optional<std::string> request_id = replica.get_refill_request_id();
    store_sample(replica.get_status());
    const std::scoped_lock sample_lock(mutex_);
    refill_request_id_ = std::move(request_id);
  });
}

void Monitor::store_sample(ReplicaStatus status) {
  const std::scoped_lock lock(mutex_);
  if (status.role != status_.role || status.term != status_.term || status.leader != status_.leader) {
    spdlog::info("role={} term={} leader={} commit_index={}", status.role, status.term,
                 status.leader == no_replica ? "none" : format_replica_name(status.leader),
                 status.commit_index);
  }
  status_ = std::move(status);
  request_time_.reset();
}

ReplicaStatus Monitor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

std::string Monitor::get_stall_reason() const {
  const std::scoped_lock lock(mutex_);
  if (!request_time_ || std::chrono::steady_clock::now() - *request_time_ < stall_timeout) return "";
  if (const SpaceStatus space = context_.host.get_space_status(); space.is_waiting)
    return fmt::format("the replica thread waits for space on the {} directory's disk", space.directory_name);
  return fmt::format("the replica thread has not responded for {} s", stall_timeout.count());
}

std::string Monitor::get_unready_reason() const {
  const ReplicaStatus status = get_status();
  if (context_.is_draining) return "draining";
  if (status.role == "starting" || status.role == "recovering") return status.role;
  return status.leader == no_replica ? "no leader is known" : get_stall_reason();
}

std::string Monitor::get_unhealthy_reason() const {
  const ReplicaStatus status = get_status();
  if (!status.is_healthy) return "unhealthy: " + status.health_detail;
  if (std::string reason = get_stall_reason(); !reason.empty()) return reason;
  const std::string failure = port_probe_.get_failure();
  return failure.empty() ? "" : "unhealthy: the client port does not serve a new connection: " + failure;
}

// An operator retires an archive once no segment is unarchived, so that count must not lag behind a request.
bool Monitor::has_uncounted_refill() {
  if (context_.config.replica.history.archives.size() < min_verified_archive_count) return false;
  const std::optional<std::string> request_id = refill_probe_.read_request_id();
  const std::scoped_lock lock(mutex_);
  return !request_id || request_id != refill_request_id_;
}

void Monitor::update_status_metrics() {
  const uint64_t min_unarchived_count = has_uncounted_refill() ? 1 : 0;
  const ReplicaStatus status = get_status();
  const auto set_gauge = [this](std::string_view name, std::string_view help, uint64_t value) {
    context_.metrics.set_gauge(name, help, static_cast<double>(value));
  };
  const auto set_flag = [&](std::string_view name, std::string_view help, bool value) {
    set_gauge(name, help, value ? 1 : 0);
  };
  set_flag("is_leader", "1 if this replica leads.", status.role == "leader");
  set_flag("has_leader", "1 if this replica knows a leader.", status.leader != no_replica);
  set_flag("is_recovering", "1 if the replica must catch up before it votes.", status.role == "recovering");
  set_flag("is_healthy", "1 if /healthz succeeds.", get_unhealthy_reason().empty());
  set_flag("is_unhealthy_voter", "1 if this voter is connected to its leader, but cannot co-sign.",
           status.leader != no_replica && status.role != "leader" &&
               (!can_cosign_ || !get_stall_reason().empty()) &&
               contains_replica(context_.host.get_transport().get_connected_peers(), status.leader) &&
               contains_replica(context_.host.get_configuration()->get_voters(), context_.config.replica.id));
  set_flag("is_ready", "1 if /readyz succeeds.", get_unready_reason().empty());
  set_flag("is_draining", "1 if the replica is draining.", context_.is_draining);
  set_gauge("term", "The current term.", status.term.get_number());
  set_gauge("last_index", "The index of the last entry.", status.last_index);
  set_gauge("durable_index", "The index of the last synced entry.", status.durable_index);
  set_gauge("commit_index", "The index of the last committed entry.", status.commit_index);
  set_gauge("ledger_time_seconds", "The ledger time of the last entry, as Unix time.",
            status.ledger_time / microseconds_per_second);
  set_gauge("clock_seconds", "The Unix time of this replica's clock.",
            get_current_timestamp() / microseconds_per_second);
  set_gauge("configuration_number", "The number of the current configuration.", status.configuration_number);
  set_gauge("format_version", "The latest format version that every replica reads.", status.format_version);
  set_gauge("unimported_entries", "The earlier entries whose keys format version 4 still waits for.",
            status.unimported_entry_count);
  set_gauge("open_payments", "Payments of all members that wait in the liquidity queue.",
            status.open_payment_count);
  set_gauge("voters", "Voting replicas in the current configuration.",
            std::popcount(context_.host.get_configuration()->get_voters()));
  set_gauge("connected_peers", "Peers to which every channel is open.",
            std::popcount(context_.host.get_transport().get_connected_peers()));
  set_gauge("connected_voters", "Other voters to which every channel is open.",
            std::popcount(context_.host.get_transport().get_connected_peers() &
                          context_.host.get_configuration()->get_voters()));
  set_gauge("active_requests", "Client requests that are accepted and unanswered.",
            context_.active_request_count);
  set_gauge("disk_available_bytes", "Free space on the data directory's file system.",
            get_posix_file_system().get_available_bytes(context_.config.replica.data_directory));
  set_gauge("disk_reserve_bytes", "The free space below which writes are refused.",
            context_.config.replica.min_available_disk_bytes);
  const HistoryStatus& history = status.history;
  set_gauge("history_segments", "Sealed segments.", history.sealed_segment_count);
  set_gauge("history_unarchived_segments", "Sealed segments not yet verified in the archives.",
            std::max(history.unarchived_segment_count, min_unarchived_count));
  set_gauge("history_evicted_segments", "Sealed segments that are only in the archives.",
            history.evicted_segment_count);
  set_gauge("history_damaged_segments", "Sealed segments without a good copy.",
            history.damaged_segment_count);
  set_gauge("history_missing_entries", "Entries that are still to be backfilled.",
            history.missing_entry_count);
  set_gauge("history_lost_entries", "Entries whose loss governors have signed, and that no source has.",
            history.lost_entry_count);
  set_gauge("history_unscanned_entries", "Entries whose spellings of references are still to be learned.",
            history.unscanned_entry_count);
  set_gauge("history_certified_index", "The last entry in the certified catalog.", history.certified_index);
  set_gauge("history_local_bytes", "The size of the sealed segments on the local disk.", history.local_bytes);
  set_gauge("archives", "Configured archives.", context_.config.replica.history.archives.size());
  set_gauge("stalled_archives", "Archives that have not responded since the timeout of a call.",
            std::ranges::count_if(context_.config.replica.history.archives, &Archive::is_stalled));
  set_flag("has_archive_error", "1 if the latest archive operation failed.", !history.archive_error.empty());
  context_.metrics.set_counter("trace_events_total", "Trace events recorded.",
                               static_cast<double>(status.trace_event_count));
}

void Monitor::update_process_metrics() {
  Metrics& metrics = context_.metrics;
  const auto set_counter = [&](std::string_view name, std::string_view help, uint64_t total) {
    metrics.set_counter(name, help, static_cast<double>(total));
  };
  const TransportCounters& counters = context_.host.get_transport().get_counters();
  set_counter("peer_sent_bytes_total", "Message bytes queued for peers.", counters.sent_bytes);
  set_counter("peer_received_bytes_total", "Message bytes from peers.", counters.received_bytes);
  set_counter("peer_dropped_messages_total", "Messages dropped because a send queue was full.",
              counters.dropped_message_count);
  set_counter("peer_lost_connections_total", "Established connections to peers that closed.",
              counters.lost_connection_count);
  set_counter("peer_refused_connections_total", "Incoming peer connections that failed to authenticate.",
              counters.refused_connection_count);
  set_counter("memory_reloads_total", "Reloads of this process after memory corruption.", get_reload_count());
  set_counter("signature_cache_hits_total", "Retried batches whose signature was not verified again.",
              context_.signature_cache.get_hit_count());
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  metrics.set_counter("cpu_seconds_total", "User and system CPU time.",
                      convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime));
  metrics.set_gauge("peak_resident_bytes", "The largest resident set size so far.",
                    static_cast<double>(usage.ru_maxrss) * 1024);
}

}  // namespace lemark
