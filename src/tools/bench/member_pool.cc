#include "tools/bench/member_pool.h"

#include <thread>

#include "common/file.h"

namespace lemark {
namespace {

constexpr Duration resubmission_tick = std::chrono::milliseconds(5);
// A member that resubmits abandons an attempt after this many intervals.
constexpr double intervals_per_attempt = 4;
// One thread serves a connection, and needs about half a core for this many transfers per second.
constexpr double max_connection_rate = 40'000;

// A wakeup costs as much as a third of a transfer, so each serves several. The delay counts as latency.
constexpr Duration thread_poll_interval = std::chrono::microseconds(600);

// The threads that `rate` transfers per second need, if each stays under half a core.
double estimate_thread_count(const BenchOptions& options, double rate, size_t connection_count) {
  constexpr double messages_per_connection_second = 100;
  const double paced_rate = messages_per_connection_second * static_cast<double>(connection_count);
  const double read_rate = rate * options.read_fraction / (1 - options.read_fraction);
  const double batch_rate =
      std::max(rate / static_cast<double>(options.transfers_per_signature), std::min(rate, paced_rate));
  const double feed_rate = options.follows_feeds ? rate : 0;
  return rate / max_connection_rate + read_rate / 8000 + batch_rate / 6000 + feed_rate / 10'000;
}

std::vector<ClientThread> start_threads(const BenchOptions& options, double estimated_count) {
  const size_t max_count = std::max(1U, std::thread::hardware_concurrency() / 2);
  // Each further thread adds its own wakeups, which single transfers cannot share.
  const size_t min_count = options.transfers_per_signature == 1 ? 1 : 2;
  std::vector<ClientThread> threads(
      options.thread_count != 0 ? options.thread_count
                                : std::min(min_count + static_cast<size_t>(estimated_count), max_count));
  for (ClientThread& thread : threads) thread = start_client_thread(thread_poll_interval);
  return threads;
}

// Gives each member few threads, which keeps its state in their caches, and balances the threads' loads.
class ThreadAssigner {
 public:
  explicit ThreadAssigner(const std::vector<ClientThread>& threads) {
    for (const ClientThread& thread : threads) loads_.emplace_back(0, thread);
  }

  // Both arguments are results of estimate_thread_count. A member's peak takes at most half of each thread.
  std::vector<ClientThread> assign_threads(double mean_count, double peak_count) {
    std::ranges::stable_sort(loads_, {}, [](const auto& entry) { return entry.first; });
    const size_t count = std::min(1 + static_cast<size_t>(2 * peak_count), loads_.size());
    std::vector<ClientThread> threads;
    for (auto& [load, thread] : std::span(loads_).first(count)) {
      load += mean_count / static_cast<double>(count);
      threads.push_back(thread);
    }
    return threads;
  }

 private:
  std::vector<std::pair<double, ClientThread>> loads_;
};

std::vector<Identity> load_identities(const BenchOptions& options, const Configuration& configuration) {
  const ConnectionOptions& connection = options.connection;
  if (!connection.config_path.empty() || !connection.party.empty()) return {load_identity(connection, "")};
  std::vector<Identity> identities;
  for (const std::string& name : options.member_names) identities.push_back(load_identity(connection, name));
  if (!identities.empty()) return identities;
  for (const MemberRecord& member : configuration.members) {
    if (!member.is_suspended && has_identity(connection, member.name)) {
      identities.push_back(load_identity(connection, member.name));
    }
  }
  if (identities.empty()) {
    throw_error(ErrorCode::not_found, "{} holds no member's key", (connection.directory / "keys").string());
  }
  return identities;
}

}  // namespace

MemberPool::MemberPool(const BenchOptions& options) {
  const ConfigurationHistory history = load_configurations(options.connection);
  configuration_ = std::make_shared<const Configuration>(history.get_latest());
  raise_file_limit();
  if (!options.record_path.empty()) recorder_.emplace(options.record_path);
  const std::vector<Identity> identities = load_identities(options, *configuration_);
  for (const Identity& identity : identities) {
    const MemberRecord* record = configuration_->find_member(identity.name);
    if (record == nullptr) throw_error(ErrorCode::invalid_argument, "'{}' is not a member", identity.name);
    if (find_member_index(identity.name)) {
      throw_error(ErrorCode::invalid_argument, "member '{}' is listed twice", identity.name);
    }
    members_.emplace_back().record = record;
  }
  assign_rates(options);
  connection_count_ = std::max(scale_count(options.connection_count), members_.size());
  create_contexts(options, history);
  create_clients(options, identities);
  if (options.resubmit_seconds > 0) start_resubmitters(options);
}

void MemberPool::assign_rates(const BenchOptions& options) {
  population_size_ = options.is_ledger_wide ? configuration_->members.size() : members_.size();
  if (!options.surge_member.empty() &&
      (options.is_ledger_wide ? configuration_->find_member(options.surge_member) == nullptr
                              : !find_member_index(options.surge_member))) {
    throw_error(ErrorCode::invalid_argument, "--surge-member '{}' is not a member of the run",
                options.surge_member);
  }
  double weight_sum = 0;
  for (size_t rank = 0; rank < population_size_; ++rank) weight_sum += 1 / static_cast<double>(rank + 1);
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    member.rank = options.is_ledger_wide ? member.record - configuration_->members.data() : index;
    const double share = 1 / static_cast<double>(member.rank + 1) / weight_sum;
    member.rate.base_rate = options.rate * share;
    if (options.surge_member.empty()) member.rate.surge_rate = options.surge_rate * share;
    if (options.surge_member == member.record->name) member.rate.surge_rate = options.surge_rate;
  }
}

void MemberPool::create_contexts(const BenchOptions& options, const ConfigurationHistory& history) {
  const size_t member_connection_count = connection_count_ / members_.size();
  const auto estimate_count = [&](const Member& member, double burst_factor = 1) {
    return estimate_thread_count(options, member.rate.base_rate * burst_factor + member.rate.surge_rate,
                                 member_connection_count);
  };
  // Its backlog must not delay the others inside this process.
  const auto has_own_threads = [&](const Member& member) {
    return options.has_independent_members && member.record->name == options.surge_member;
  };
  double total_count = 0;
  double max_burst_count = 0;
  for (const Member& member : members_) {
    if (has_own_threads(member)) continue;
    total_count += estimate_count(member);
    max_burst_count =
        std::max(max_burst_count, estimate_count(member, options.burst_factor) - estimate_count(member));
  }
  // A burst may use the idle half of each thread.
  const std::vector<ClientThread> threads = start_threads(options, total_count + max_burst_count / 2);
  if (!options.has_independent_members) {
    const auto context = std::make_shared<ClientContext>(history, threads);
    for (Member& member : members_) member.context = context;
    return;
  }
  ThreadAssigner assigner(threads);
  for (Member& member : members_) {
    member.context = std::make_shared<ClientContext>(
        history,
        has_own_threads(member)
            ? start_threads(options, estimate_count(member))
            : assigner.assign_threads(estimate_count(member), estimate_count(member, options.burst_factor)));
  }
}

void MemberPool::create_clients(const BenchOptions& options, const std::vector<Identity>& identities) {
  const auto create_client = [&](size_t index, Duration timeout, size_t max_batch_size) {
    const auto& [name, key] = identities[index];
    ClientOptions client_options{
        .timeout = timeout,
        .max_batch_size = max_batch_size,
        .pipeline_depth = options.pipeline_depth,
        .compress_batches = !options.send_uncompressed,
        .uses_congestion_control = options.uses_congestion_control,
        .shares_requests = options.shares_requests && options.uses_congestion_control,
        .confirms_reads = options.confirms_reads,
        .max_queue_bytes = SIZE_MAX};  // LoadRunner limits the memory.
    if (recorder_) client_options.on_pending = std::bind_front(&Recorder::record_pending, &*recorder_, name);
    return std::make_unique<Client>(members_[index].context, name, key, client_options);
  };
  const bool has_resubmission = options.resubmit_seconds > 0;
  const Duration timeout = options.connection.get_timeout();
  const Duration attempt_timeout =
      has_resubmission ? to_duration(intervals_per_attempt * options.resubmit_seconds) : timeout;
  for (size_t index = 0; index < connection_count_; ++index) {
    members_[index % members_.size()].writers.push_back(
        create_client(index % members_.size(), attempt_timeout, options.transfers_per_signature));
  }
  for (size_t index = 0;
       index < members_.size() && options.has_independent_members && options.connection_count == 0; ++index) {
    Member& member = members_[index];
    for (; static_cast<double>(member.writers.size()) * max_connection_rate < member.rate.base_rate;
         ++connection_count_)
      member.writers.push_back(create_client(index, attempt_timeout, options.transfers_per_signature));
  }
  // The order is reversed, so that the busiest reader and the busiest writer get different threads.
  for (size_t index = members_.size(); index-- > 0;) {
    Member& member = members_[index];
    member.reader = create_client(index, timeout, 1);
    if (options.follows_feeds) {
      member.follower = std::make_unique<Client>(member.context, identities[index].name,
                                                 identities[index].key, ClientOptions{.timeout = timeout});
    }
    if (has_resubmission) member.status_poller = create_client(index, attempt_timeout, 1);
    if (has_resubmission || options.bulk_transfer_count > 0) {
      member.bulk_writer = create_client(index, timeout, max_batch_transfer_count);
    }
  }
}

void MemberPool::start_resubmitters(const BenchOptions& options) {
  // Leaves a slow member enough for the transfers that open its connections. The sum over all members is
  // bounded, or thousands of them would exceed max_resubmit_ratio many times over.
  const double min_resubmission_rate = std::min(100.0, 4000 / static_cast<double>(population_size_));
  for (Member& member : members_) {
    const double rate = member.rate.base_rate + member.rate.surge_rate;
    member.resubmitter = std::make_unique<Resubmitter>(
        Resubmitter::Options{.interval = to_duration(options.resubmit_seconds),
                             .timeout = options.connection.get_timeout(),
                             .max_rate = std::max(options.max_resubmit_ratio * rate, min_resubmission_rate),
                             .submit_transfer = std::bind_front(&Member::send_transfer, &member),
                             .poll_status = std::bind_front(&Member::poll_status, &member)});
  }
  resubmission_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(resubmission_tick);
      for (const Member& member : members_) {
        resubmission_count_ += member.resubmitter->resubmit_due_transfers(Clock::now());
      }
    }
  });
}

void MemberPool::Member::send_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback) {
  const size_t writer_index = writers.size() == 1 ? 0 : transfer_count++ % writers.size();
  writers[writer_index]->submit_transfer_async(transfer, std::move(callback));
}

void MemberPool::Member::poll_status(const TransferRequest& transfer,
                                     Callback<TransferAnswer> callback) const {
  status_poller->get_status_async(
      {.key = ReferenceKey{record->name, transfer.reference, transfer.created_at}, .include_receipt = true},
      std::move(callback));
}

std::vector<MemberRate> MemberPool::list_rates() const {
  std::vector<MemberRate> rates(members_.size());
  std::ranges::transform(members_, rates.begin(), &Member::rate);
  return rates;
}

std::optional<size_t> MemberPool::find_member_index(std::string_view name) const {
  for (size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].record->name == name) return index;
  }
  return std::nullopt;
}

void MemberPool::submit_transfer(size_t member_index, TransferRequest transfer,
                                 Callback<TransferAnswer> callback) {
  Member& member = members_[member_index];
  if (recorder_) callback = recorder_->record_transfer(member.record->name, transfer, std::move(callback));
  if (!member.resubmitter) return member.send_transfer(transfer, std::move(callback));
  member.resubmitter->submit_transfer(std::move(transfer), std::move(callback), Clock::now());
}

void MemberPool::submit_bulk_transfer(size_t member_index, TransferRequest transfer,
                                      Callback<TransferAnswer> callback) {
  const Member& member = members_[member_index];
  if (!member.bulk_writer) return submit_transfer(member_index, std::move(transfer), std::move(callback));
  if (recorder_) callback = recorder_->record_transfer(member.record->name, transfer, std::move(callback));
  member.bulk_writer->submit_transfer_async(transfer, std::move(callback));
}

// Client::submit_by_reference would add a lookup to each latency, and would hide its requests from the
// record.
void MemberPool::submit_resolved_transfer(size_t member_index, TransferRequest transfer,
                                          Callback<TransferAnswer> callback) {
  auto handle_result = [this, member_index, transfer,
                        callback = std::move(callback)](const Result<TransferAnswer>& result) {
    if (!is_rejected_as_duplicate(result)) return callback(result);
    resolve_created_at(
        member_index, transfer.reference, [=, this, retry = transfer](const Result<Timestamp>& time) mutable {
          if (const auto* error = std::get_if<Error>(&time)) return callback(*error);
          if (std::exchange(retry.created_at, std::get<Timestamp>(time)) == std::get<Timestamp>(time))
            return callback(result);
          submit_transfer(member_index, std::move(retry), callback);
        });
  };
  submit_transfer(member_index, std::move(transfer), std::move(handle_result));
}

void MemberPool::read_balance(size_t member_index, BalanceQuery query, ReplicaId replica,
                              Callback<BalanceAnswer> callback) {
  Client& reader = *members_[member_index].reader;
  if (recorder_) callback = recorder_->record_balance(reader.get_name(), query, std::move(callback));
  reader.get_balance_async(std::move(query), std::move(callback), replica);
}

void MemberPool::read_status(size_t member_index, StatusQuery query, ReplicaId replica,
                             Callback<TransferAnswer> callback) {
  Client& reader = *members_[member_index].reader;
  if (recorder_) callback = recorder_->record_status(reader.get_name(), query, std::move(callback));
  reader.get_status_async(std::move(query), std::move(callback), replica);
}

void MemberPool::resolve_created_at(size_t member_index, std::string reference,
                                    Callback<Timestamp> callback) {
  members_[member_index].reader->resolve_created_at_async(std::move(reference), std::move(callback));
}

void MemberPool::flush_record() {
  if (recorder_) recorder_->flush_file();
}

}  // namespace lemark
