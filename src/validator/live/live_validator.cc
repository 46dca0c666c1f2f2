#include "validator/live/live_validator.h"

#include <spdlog/spdlog.h>

#include "common/clock.h"

namespace lemark {
namespace {

constexpr size_t lag_bucket_count = 10'000;
constexpr Duration max_lag_without_wait = std::chrono::seconds(5);

// Returns the replicas that have the same ID and key in both configurations.
ReplicaSet find_common_replicas(const Configuration& first, const Configuration& second) {
  ReplicaSet replicas = 0;
  for (const ReplicaRecord& record : first.replicas) {
    const ReplicaRecord* other = second.find_replica(record.id);
    if (other != nullptr && other->public_key == record.public_key) replicas |= to_replica_set(record.id);
  }
  return replicas;
}

}  // namespace

LiveValidator::LiveValidator(LiveValidatorOptions options, const ConfigurationHistory& history,
                             const SigningKey& key)
    : options_(std::move(options)),
      key_(key),
      chunks_(collect_trusted_keys(history),
              {.is_live = true,
               .observe_replay =
                   [this](Timestamp event_time) {
                     const uint64_t lag_ms = (replay_time_ - std::min(replay_time_, event_time)) / 1000;
                     ++lag_counts_[std::min<uint64_t>(lag_ms, lag_bucket_count - 1)];
                   }}),
      validator_(chunks_.get_validator()),
      lag_counts_(lag_bucket_count) {
  const std::filesystem::path path = get_checkpoint_path(options_.state_directory);
  if (options_.accepts_pruned_traces) chunks_.accept_pruned_traces();
  if (exists(path)) chunks_.load_checkpoint(path);
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (contains_replica(validator_.get_known_replicas(), replica)) get_stream(replica);
  }
  update_membership(history);
}

void LiveValidator::update_membership(const ConfigurationHistory& history) {
  const TrustedKeys keys = collect_trusted_keys(history);
  const std::lock_guard lock(mutex_);
  removed_replicas_ = keys.removed_replicas;
  validator_.set_removed_replicas(removed_replicas_);
  chunks_.set_validator_keys(keys.validator_keys);
  for (const ReplicaRecord& replica : history.get_latest().replicas) get_stream(replica.id);
  replica_keys_ = keys.replica_keys;
  update_removals(history);
  update_earlier_peers(history);
  for (auto& [replica, stream] : streams_) {
    if (stream.replica_key == PublicKey{} || is_latest_holder(replica, stream.replica_key)) continue;
    // The complete polls of the earlier holder would show that the events of the new one do not exist.
    ++stream.number;
    stream.replica_key = {};
    stream.unanswered_time = options_.silence_timeout;
    set_awaited(replica, false);
  }
}

void LiveValidator::update_removals(const ConfigurationHistory& history) {
  std::map<ReplicaId, const Configuration*> last_configurations;
  for (uint64_t number = 0; number < history.get_latest().number; ++number) {
    const Configuration& configuration = *history.find_configuration(number);
    const ReplicaSet kept_replicas =
        find_common_replicas(configuration, *history.find_configuration(number + 1));
    for (const ReplicaRecord& record : configuration.replicas) {
      if (!contains_replica(kept_replicas, record.id)) last_configurations[record.id] = &configuration;
    }
  }
  for (const auto& [replica, configuration] : last_configurations) {
    // These peers have joined before the ID's next holder, so no two new holders wait for each other.
    const ReplicaSet peers = find_common_replicas(*configuration, history.get_latest());
    Removal& removal = removals_[replica];
    if (removal.poll == 0 || removal.last_configuration_number != configuration->number)
      removal = {configuration->number, validator_.start_poll(), peers & ~to_replica_set(replica)};
    removal.unread_peers &= peers;
  }
}

void LiveValidator::update_earlier_peers(const ConfigurationHistory& history) {
  std::array<ReplicaSet, max_replica_count> earlier_peers{};
  for (const Configuration* configuration : history.list_configurations()) {
    ReplicaSet earlier_holders = 0;
    for (const ReplicaRecord& record : configuration->replicas) {
      if (!is_latest_holder(record.id, record.public_key)) earlier_holders |= to_replica_set(record.id);
    }
    for (const ReplicaRecord& record : configuration->replicas) {
      if (contains_replica(removed_replicas_ & ~earlier_holders, record.id))
        earlier_peers.at(record.id) |= earlier_holders;
    }
  }
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica)
    validator_.set_earlier_peers(replica, earlier_peers[replica]);
}

bool LiveValidator::is_earlier_holder_checked(ReplicaId replica) {
  const Removal& removal = removals_[replica];
  const Timestamp lag_limit_time = get_current_timestamp() - max_lag_without_wait.count();
  return is_silent(get_stream(replica)) && removal.unread_peers == 0 &&
         has_checked_through(std::max(removal.read_time, lag_limit_time));
}

bool LiveValidator::is_latest_holder(ReplicaId replica, const PublicKey& key) const {
  const auto entry = replica_keys_.find(replica);
  return entry != replica_keys_.end() && entry->second.back() == key;
}

LiveValidator::Stream& LiveValidator::get_stream(ReplicaId replica) {
  const auto [entry, is_new] =
      streams_.try_emplace(replica, Stream{.complete_time = get_current_timestamp()});
  if (is_new) validator_.set_silent(replica, false);
  return entry->second;
}

void LiveValidator::set_awaited(ReplicaId replica, bool is_awaited) {
  Stream& stream = get_stream(replica);
  if (!std::exchange(stream.is_awaited, is_awaited)) stream.return_time = get_current_timestamp();
  validator_.set_silent(replica, !is_awaited);
}

uint64_t LiveValidator::open_stream(ReplicaId replica, const PublicKey& replica_key) {
  const std::lock_guard lock(mutex_);
  if (!is_latest_holder(replica, replica_key))
    throw_error(ErrorCode::permission_denied, "the ID r{} has passed to another replica", replica);
  Stream& stream = get_stream(replica);
  const TraceDecoder& decoder = chunks_.get_decoder(replica);
  // Only the other traces show whether the earlier holder has started again after that stop.
  if (decoder.get_end() == TraceFileEnd::stopped && decoder.get_header().public_key != replica_key &&
      !is_earlier_holder_checked(replica)) {
    throw_error(ErrorCode::unavailable, "the messages of the earlier holder of r{} are not checked yet",
                replica);
  }
  chunks_.trust_replica_key(replica, replica_key);
  chunks_.get_decoder(replica).mark_resumed();
  stream.is_behind = true;
  stream.has_answer = false;
  stream.replica_key = replica_key;
  return ++stream.number;
}

std::optional<PollRequest> LiveValidator::wait_for_poll(ReplicaId replica, uint64_t stream_number) {
  std::unique_lock lock(mutex_);
  Stream& stream = get_stream(replica);
  const auto is_ended = [&] { return is_stopping_ || stream.number != stream_number; };
  const auto is_blocked = [&] {
    return validator_.get_pending_count(replica) >= Validator::max_pending_event_count ||
           contains_replica(unsaved_finished_replicas_, replica);
  };
  for (bool is_due = stream.is_behind && !is_blocked(); !is_due && !is_ended(); is_due = !is_blocked()) {
    if (is_blocked()) stream.unanswered_time = {};
    stopped_.wait_for(lock, options_.poll_interval);
  }
  if (is_ended()) return std::nullopt;
  const ResumePoint point = chunks_.get_resume_point(replica);
  PollRequest request{stream_number, validator_.start_poll(), get_current_timestamp(), point.position,
                      point.incarnation};
  // A permit names only a segment number, which a restore can have given to unread events.
  if (stream.permit.replica_key == stream.replica_key && stream.has_answer &&
      stream.permit_rewind_count == stream.rewind_count) {
    // After a violation, a replica of release 1.2.0 would keep no evidence. Later ones read the permit.
    if (!validator_.has_violation()) request.checkpoint_file_number = stream.permit.file_number;
    request.pruning_permit = stream.signed_permit;
    request.has_violation = stream.permit.has_violation;
  }
  return request;
}

void LiveValidator::add_answer(ReplicaId replica, const PollRequest& request, const PollAnswer& answer) {
  const std::lock_guard lock(mutex_);
  Stream& stream = get_stream(replica);
  if (stream.number != request.stream_number) return;
  validator_.set_record_times(stream.complete_time, get_current_timestamp());
  chunks_.add_pruning_permit(replica, answer.pruning_permit);
  if (!answer.chunks.empty() && answer.chunks.front().position.file_number < request.position.file_number)
    ++stream.rewind_count;
  for (const TraceChunk& chunk : answer.chunks) chunks_.add_chunk(replica, chunk);
  stream.has_answer |= answer.is_complete || !answer.chunks.empty();
  has_unsaved_events_ |= !answer.chunks.empty();
  if (!answer.damage.empty()) validator_.reject_trace(replica, answer.damage);
  stream.is_behind = !answer.is_complete && !answer.chunks.empty();
  if (chunks_.get_decoder(replica).is_process_starting() && !validator_.is_rejected(replica))
    return replay_global_parts();

  if (is_silent(stream)) spdlog::info("r{} streams its trace again", replica);
  stream.unanswered_time = {};
  // The replay awaits a returning replica only once its answers are current. A backlog whose effects are
  // already replayed gets only the local checks, so waiting for it would gain nothing.
  const bool is_stale = Duration(get_current_timestamp() - request.start_time) >= options_.replay_timeout;
  if (!is_stale && !(stream.is_behind && validator_.expects_late_events(replica))) set_awaited(replica, true);
  stream.is_behind |= is_stale && answer.is_complete;
  if (answer.is_complete || validator_.is_rejected(replica)) {
    stream.complete_time = request.start_time;
    stream.has_complete_poll = true;
    validator_.mark_complete(replica, request.poll);
    for (auto& [removed_replica, removal] : removals_) {
      if (request.poll < removal.poll || !contains_replica(removal.unread_peers, replica)) continue;
      removal.unread_peers &= ~to_replica_set(replica);
      removal.read_time = get_current_timestamp() + 1;
    }
  }
  replay_global_parts();
}

void LiveValidator::close_stream(ReplicaId replica, uint64_t stream_number) {
  const std::lock_guard lock(mutex_);
  Stream& stream = get_stream(replica);
  if (stream.number != stream_number) return;
  stream.unanswered_time =
      std::max(stream.unanswered_time, options_.silence_timeout - options_.poll_interval);
}

void LiveValidator::stop_streams() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  stopped_.notify_all();
  replayed_.notify_all();
}

void LiveValidator::advance_clock() {
  std::unique_lock lock(mutex_);
  for (auto& [replica, stream] : streams_) {
    if (is_silent(stream)) continue;
    stream.unanswered_time += options_.poll_interval;
    // At its start, the validator gives each replica the longer timeout to connect.
    const Duration timeout = stream.has_complete_poll ? options_.replay_timeout : options_.silence_timeout;
    if (stream.unanswered_time >= timeout) set_awaited(replica, false);
    if (is_silent(stream))
      spdlog::warn("r{} is silent; its messages are rebuilt from the other traces", replica);
  }
  replay_global_parts();
  report_violations();
  if (unsaved_finished_replicas_ != 0) request_checkpoint();
  lock.unlock();
  time_since_checkpoint_ += options_.poll_interval;
  if (checkpoint_write_.valid()) {
    if (checkpoint_write_.wait_for(Duration::zero()) != std::future_status::ready) return;
    checkpoint_write_.get();
  }
  if (time_since_checkpoint_ < options_.checkpoint_interval) return;
  time_since_checkpoint_ = {};
  checkpoint_write_ = std::async(std::launch::async, [this] { write_checkpoint(); });
}

void LiveValidator::replay_global_parts() {
  ReplicaSet stopped_replicas = 0;
  ReplicaSet unstarted_replicas = 0;
  for (const auto& [replica, stream] : streams_) {
    const TraceDecoder& decoder = chunks_.get_decoder(replica);
    if (decoder.get_position().file_number == 0) unstarted_replicas |= to_replica_set(replica);
    if (decoder.get_end() == TraceFileEnd::stopped) stopped_replicas |= to_replica_set(replica);
  }
  validator_.set_stopped_replicas(stopped_replicas | (unstarted_replicas & removed_replicas_));
  const ReplicaSet earlier_replicas = std::exchange(finished_replicas_, stopped_replicas & removed_replicas_);
  unsaved_finished_replicas_ |= finished_replicas_ & ~earlier_replicas;
  replay_time_ = get_current_timestamp();
  validator_.replay_global_parts();
  replayed_.notify_all();
}

void LiveValidator::report_violations() {
  const std::vector<Violation>& violations = validator_.get_violations();
  if (logged_violation_count_ == violations.size()) return;
  for (const Violation& violation : std::span(violations).subspan(logged_violation_count_)) {
    spdlog::error("{}", format_violation(violation));
  }
  logged_violation_count_ = violations.size();
  request_checkpoint();
}

void LiveValidator::request_checkpoint() {
  time_since_checkpoint_ = options_.checkpoint_interval;
  has_unsaved_events_ = true;
}

void LiveValidator::save_checkpoint() {
  if (checkpoint_write_.valid()) checkpoint_write_.get();
  write_checkpoint();
}

void LiveValidator::write_checkpoint() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_unsaved_events_, false)) return;
  const Bytes state = chunks_.encode_state();
  const ReplicaSet saved_replicas = unsaved_finished_replicas_;
  std::map<ReplicaId, PruningPermit> permits;
  std::map<ReplicaId, uint64_t> rewind_counts;
  for (const auto& [replica, stream] : streams_) {
    const TraceDecoder& decoder = chunks_.get_decoder(replica);
    permits[replica] = {decoder.get_header().public_key, decoder.get_position().file_number,
                        validator_.has_violation()};
    rewind_counts[replica] = stream.rewind_count;
  }
  lock.unlock();
  ChunkValidator::save_checkpoint(get_checkpoint_path(options_.state_directory), state, key_);
  lock.lock();
  unsaved_finished_replicas_ &= ~saved_replicas;
  for (const auto& [replica, permit] : permits) {
    streams_[replica].permit = permit;
    streams_[replica].permit_rewind_count = rewind_counts.at(replica);
    streams_[replica].signed_permit = permit.sign_permit(key_);
  }
}

Duration LiveValidator::get_lag() const {
  const Timestamp now = get_current_timestamp();
  Timestamp checked_time = now;
  for (const auto& [replica, stream] : streams_) {
    if (!stream.is_awaited) continue;
    const Timestamp pending_time = validator_.get_oldest_pending_time(to_replica_set(replica)).value_or(now);
    checked_time =
        std::min(checked_time, std::max(std::min(stream.complete_time, pending_time), stream.return_time));
  }
  return Duration(now - checked_time);
}

bool LiveValidator::has_checked_through(Timestamp time) const {
  return validator_.get_oldest_pending_time().value_or(time) >= time &&
         std::ranges::all_of(streams_, [&](const auto& entry) {
           const Stream& stream = entry.second;
           return is_silent(stream) || (stream.has_complete_poll && stream.complete_time >= time);
         });
}

LiveStatus LiveValidator::get_status(Duration catch_up_timeout) {
  const Timestamp call_time = get_current_timestamp();
  std::unique_lock lock(mutex_);
  const Timestamp required_time =
      catch_up_timeout > Duration::zero() ? call_time : call_time - max_lag_without_wait.count();
  replayed_.wait_for(lock, catch_up_timeout,
                     [&] { return is_stopping_ || has_checked_through(required_time); });
  ValidationReport report = validator_.get_report();
  report.is_behind = !has_checked_through(required_time);
  std::erase_if(report.replicas,
                [this](const ReplicaVerdict& verdict) { return validator_.is_unstarted_replica(verdict); });
  for (ReplicaVerdict& verdict : report.replicas) {
    if (streams_.contains(verdict.replica)) verdict.is_silent = is_silent(streams_.at(verdict.replica));
    if (!verdict.is_silent || chunks_.get_decoder(verdict.replica).get_end() == TraceFileEnd::stopped)
      continue;
    // The host may be withholding the stream.
    verdict.is_complete = false;
    verdict.is_in_gap = true;
  }
  return {std::move(report), get_lag(), lag_counts_};
}

}  // namespace lemark
