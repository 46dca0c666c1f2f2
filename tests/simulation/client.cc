#include "simulation/client.h"

#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

constexpr size_t max_unresolved_count = 40;

std::string_view get_counter_name(TransferStatus status) {
  constexpr std::array names{"client.status_unknown", "client.status_pending", "client.status_committed",
                             "client.status_invalid", "client.status_expired"};
  return names.at(static_cast<size_t>(status));
}

}  // namespace

SimulatedClient::SimulatedClient(SimulatedCluster& cluster, size_t member_index, WorkloadOptions options)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      member_(format_member_name(member_index)),
      options_(options) {
  send_next_request();
}

void SimulatedClient::send_next_request() {
  const bool is_burst = random_.draw_percent(40);
  context_.schedule_event(random_.draw_duration(0us, is_burst ? 1ms : options_.max_request_interval),
                          [this] { send_next_request(); });
  if (!is_stopped_ && random_.draw_percent(options_.read_percent)) return send_read();

  std::vector<TransferNumber> numbers = select_retries();
  if (!is_stopped_ && unresolved_.size() < max_unresolved_count) {
    for (auto count = random_.draw_log_uniform(1, options_.max_batch_transfer_count); count > 0; --count) {
      // Some are repeats of a transfer that is resolved, in flight, or in this same batch.
      const bool is_repeat = !transfers_.empty() && random_.draw_percent(10);
      const TransferNumber number =
          is_repeat ? random_.draw_in_range(0, transfers_.size() - 1) : create_transfer();
      numbers.insert(numbers.begin() + static_cast<ptrdiff_t>(random_.draw_in_range(0, numbers.size())),
                     number);
    }
  }
  if (!numbers.empty()) submit_transfers(numbers);
}

SimulatedClient::TransferNumber SimulatedClient::create_transfer() {
  const Configuration& genesis = cluster_.get_options().replica.genesis;
  TestTransfer transfer{.reference = fmt::format("{}-{}", member_, transfers_.size()),
                        .created_at = context_.get_wall_time(),
                        .debtor_account = member_,
                        .creditor_account = random_.draw_element(genesis.members).name,
                        .amount_minor = random_.draw_log_uniform(1, test_debit_cap_minor),
                        .payload = std::string(random_.draw_in_range(0, options_.max_payload_bytes), 'x')};
  if (random_.draw_percent(20)) {
    // Such an account may not exist yet, and has no debit cap.
    (random_.draw_percent(50) ? transfer.debtor_account : transfer.creditor_account) +=
        fmt::format("/{}", random_.draw_in_range(1, 2));
    if (random_.draw_percent(50)) {
      transfer.operation = random_.draw_percent(70) ? Operation::open_account : Operation::close_statement;
      transfer.creditor_account.clear();
      transfer.amount_minor = 0;
    }
  }
  if (!transfers_.empty() && random_.draw_percent(5)) {
    const TestTransfer& original = random_.draw_element(transfers_);
    transfer.reference = original.reference;
    if (random_.draw_percent(50)) transfer.created_at = original.created_at;
  } else if (random_.draw_percent(5)) {
    transfer.created_at -=
        genesis.duplicate_window_seconds * 1'000'000 - random_.draw_log_uniform(1, 1'000'000);
  } else if (random_.draw_percent(1)) {
    transfer.created_at += random_.draw_in_range(0, 6'000'000);
  }
  transfers_.push_back(std::move(transfer));
  return transfers_.size() - 1;
}

std::vector<SimulatedClient::TransferNumber> SimulatedClient::select_retries() {
  std::vector<TransferNumber> numbers;
  for (const auto& [number, retry_time] : unresolved_) {
    if (retry_time <= context_.get_time() && random_.draw_percent(70)) numbers.push_back(number);
  }
  return numbers;
}

void SimulatedClient::submit_transfers(const std::vector<TransferNumber>& numbers) {
  std::vector<TestTransfer> transfers;
  const Duration retry_time = context_.get_time() + random_.draw_log_duration(20ms, 600ms);
  for (const TransferNumber number : numbers) {
    transfers.push_back(transfers_[number]);
    unresolved_[number] = retry_time;
  }
  // A silent leader sends no hint, so some requests always go elsewhere.
  const bool follows_hint = leader_hint_ != no_replica && random_.draw_percent(80);
  const ReplicaId replica = follows_hint ? leader_hint_ : random_.draw_replica(cluster_.get_replicas());
  const SubmitCallback callback = [=, this](const SubmitUpdate& update) {
    if (!update.pending.empty()) leader_hint_ = replica;
    if (update.leader_hint != no_replica) leader_hint_ = update.leader_hint;
    // The rest are lost on their way to the client.
    if (random_.draw_percent(95)) handle_update(numbers, update);
  };
  cluster_.submit_batch(replica, make_test_batch(member_, transfers), callback,
                        /*may_forward=*/random_.draw_percent(50));
}

void SimulatedClient::handle_update(const std::vector<TransferNumber>& numbers, const SubmitUpdate& update) {
  for (const PendingRun& run : update.pending) pending_ids_.push_back(run.first_id);
  for (const ReceiptRun& run : update.receipts) {
    context_.increment_counter("client.receipt", run.receipts.leaves.size());
    for (size_t offset = 0; offset < run.receipts.leaves.size(); ++offset) {
      unresolved_.erase(numbers.at(run.first_offset + offset));
    }
  }
  for (const uint32_t offset : update.expired_offsets) {
    context_.increment_counter("client.transfer_expired");
    unresolved_.erase(numbers.at(offset));
  }
}

void SimulatedClient::send_read() {
  const ReplicaId replica = random_.draw_replica(cluster_.get_replicas());
  if (random_.draw_percent(10)) return read_feed(replica);
  if (transfers_.empty() || random_.draw_percent(40)) {
    return cluster_.read_balance(replica, {member_, "EUR"}, [this](const Result<BalanceAnswer>& result) {
      context_.increment_counter(std::holds_alternative<Error>(result) ? "client.read_refused"
                                                                       : "client.balance");
    });
  }
  cluster_.read_status(replica, draw_status_query(), [this](const Result<StatusAnswer>& result) {
    const auto* answer = std::get_if<StatusAnswer>(&result);
    context_.increment_counter(answer == nullptr ? "client.read_refused" : get_counter_name(answer->status));
  });
}

void SimulatedClient::read_feed(ReplicaId replica) {
  const WatchQuery query{
      .member = member_,
      .cursor = random_.draw_percent(70) ? feed_cursor_ : random_.draw_in_range(0, feed_cursor_),
      .max_count = static_cast<uint32_t>(random_.draw_log_uniform(1, 64)),
      .wait = random_.draw_percent(50) ? 0ms : 200ms};
  cluster_.read_feed(replica, query, [this](const Result<WatchAnswer>& result) {
    if (const auto* answer = std::get_if<WatchAnswer>(&result)) {
      context_.increment_counter("client.feed_page");
      feed_cursor_ = std::max(feed_cursor_, answer->next_cursor);
    }
  });
}

StatusQuery SimulatedClient::draw_status_query() {
  // Recent requests are the likeliest to change their status.
  const auto draw_recent = [this](const auto& elements) {
    return elements[elements.size() - random_.draw_log_uniform(1, elements.size())];
  };
  StatusQuery query{.include_receipt = random_.draw_percent(30)};
  if (!pending_ids_.empty() && random_.draw_percent(50)) {
    query.key = draw_recent(pending_ids_);
    return query;
  }
  const TestTransfer transfer = draw_recent(transfers_);
  ReferenceKey key{member_, transfer.reference};
  if (random_.draw_percent(70)) {
    key.created_at = transfer.created_at;
    if (random_.draw_percent(20)) key.created_at = transfer.created_at + (random_.draw_percent(50) ? 1 : -1);
  } else if (random_.draw_percent(25)) {
    key.created_day = Duration(transfer.created_at) / 24h;
  }
  query.key = std::move(key);
  return query;
}

void finish_workload(SimulatedCluster& cluster, std::deque<SimulatedClient>& clients) {
  for (SimulatedClient& client : clients) client.stop_new_requests();
  const auto is_resolved = [](const SimulatedClient& client) { return client.get_unresolved_count() == 0; };
  wait_until(
      cluster, [&] { return std::ranges::all_of(clients, is_resolved); }, "a final answer to every transfer");
}

}  // namespace lemark::simulation
