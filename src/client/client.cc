#include "client/client.h"

#include <future>

#include "client/balance_merger.h"
#include "client/configuration_refresher.h"
#include "client/feeds.h"
#include "client/original_lookup.h"
#include "client/payment_commands.h"
#include "client/reference_resolver.h"
#include "client/status_polls.h"

namespace lemark {
namespace {

// Each transfer can need a lookup, so this is below the reader's limit on unanswered reads.
constexpr size_t max_window_transfer_count = 90'000;
// In the destructor every request fails at once, so a callback that always retries would never let it return.
constexpr size_t max_closing_chain_length = 100;
// Callbacks that start several requests each make a tree of chains, which grows exponentially. The requests
// of a tree beyond max_closing_chain_length count toward this limit, which all trees of a client share.
constexpr size_t max_closing_excess_count = 100'000;

struct ClosingChain {
  size_t length = 0;
  std::shared_ptr<std::atomic<size_t>> tree_request_count;
};

// While the callback of a request that began in the destructor runs: the chain that ends with that request.
thread_local ClosingChain closing_chain;

// Calls `start` with a callback, and returns the value that the callback gets or throws its error.
template <typename Value, typename Start>
Value wait_for_result(const Start& start) {
  auto promise = std::make_shared<std::promise<Result<Value>>>();
  auto future = promise->get_future();
  start([promise](Result<Value> result) { promise->set_value(std::move(result)); });
  Result<Value> result = future.get();
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  return std::get<Value>(std::move(result));
}

ClientOptions validate_options(ClientOptions options) {
  if (options.max_batch_size == 0 || options.max_batch_size > max_batch_transfer_count) {
    throw_error(ErrorCode::invalid_argument, "max_batch_size is {}, expected 1 to {}", options.max_batch_size,
                max_batch_transfer_count);
  }
  if (options.pipeline_depth == 0 || options.max_in_flight_bytes == 0) {
    throw_error(ErrorCode::invalid_argument, "pipeline_depth and max_in_flight_bytes must be positive");
  }
  return options;
}

// A disaster recovery during a long list can discard the checkpoints of its first receipts.
void replace_revoked_receipts(ClientContext& context, std::vector<Result<TransferAnswer>>& results) {
  context.reload_configurations();
  const auto history = context.get_configurations();
  for (Result<TransferAnswer>& result : results) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !answer->receipt) continue;
    const Checkpoint& checkpoint = answer->receipt->get_range().receipts.certificate->checkpoint;
    if (!describe_failure([&] { history->get_certifying_configuration(checkpoint); }).empty())
      result = Error(ErrorCode::unavailable, "a disaster recovery revoked its receipt; send it again");
  }
}

}  // namespace

Client::Client(std::shared_ptr<ClientContext> context, std::string name, const SigningKey& key,
               ClientOptions options)
    : context_(std::move(context)),
      connections_(std::make_unique<Connections>(*context_, std::move(name), key,
                                                 validate_options(std::move(options)))),
      reader_(std::make_unique<Reader>(*connections_)),
      feeds_(std::make_unique<Feeds>(*connections_, *reader_)),
      balance_merger_(std::make_unique<BalanceMerger>(*connections_, *reader_)),
      status_polls_(std::make_unique<StatusPolls>(*connections_, *reader_)),
      refresher_(std::make_unique<ConfigurationRefresher>(*connections_, *reader_)),
      submitter_(std::make_unique<Submitter>(*connections_, *reader_)),
      resolver_(std::make_unique<ReferenceResolver>(*connections_, *reader_, *submitter_)) {}

Client::~Client() {
  connections_->get_executor().post_task([this] {
    is_closing_ = true;
    connections_->close_connections();
    submitter_->close_stream();
    feeds_->close_streams();
    reader_->close_streams();
    submitter_->fail_transfers(Connections::create_closed_error());
  });
  connections_->get_executor().wait_until_idle();
}

template <typename Value>
bool Client::admit_request(Callback<Value>& callback) {
  if (!is_closing_) return true;
  ClosingChain chain = closing_chain;
  if (++chain.length > max_closing_chain_length) return false;
  if (chain.length == 1) chain.tree_request_count = std::make_shared<std::atomic<size_t>>(0);
  if (++*chain.tree_request_count > max_closing_chain_length &&
      ++closing_excess_count_ > max_closing_excess_count)
    return false;
  callback = [chain = std::move(chain), inner = std::move(callback)](Result<Value> result) {
    ClosingChain previous_chain = std::exchange(closing_chain, chain);
    if (inner) inner(std::move(result));
    closing_chain = std::move(previous_chain);
  };
  return true;
}

void Client::submit_transfer_async(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                   ChainLink link) {
  if (!admit_request(callback)) return;
  resolver_->submit_transfer(transfer, std::move(callback), std::move(link));
}

TransferAnswer Client::submit_transfer(const TransferRequest& transfer) {
  return wait_for_result<TransferAnswer>(
      [&](auto callback) { submit_transfer_async(transfer, std::move(callback)); });
}

void Client::submit_by_reference_async(TransferRequest transfer, Callback<TransferAnswer> callback,
                                       ChainLink link) {
  if (!admit_request(callback)) return;
  resolver_->submit_by_reference(std::move(transfer), std::move(callback), std::move(link));
}

TransferAnswer Client::submit_by_reference(TransferRequest transfer) {
  return wait_for_result<TransferAnswer>(
      [&](auto callback) { submit_by_reference_async(std::move(transfer), std::move(callback)); });
}

void Client::submit_duplicate_async(TransferRequest transfer, const Receipt& original,
                                    Callback<TransferAnswer> callback) {
  if (!admit_request(callback)) return;
  resolver_->submit_duplicate(std::move(transfer), original, std::move(callback),
                              connections_->compute_deadline());
}

std::vector<Result<TransferAnswer>> Client::submit_transfers(const std::vector<TransferRequest>& transfers) {
  // The window keeps the pipeline full, and keeps a transfer's timeout from elapsing in the queue.
  const ClientOptions& options = connections_->get_options();
  const size_t window_bytes = std::min(2 * options.max_in_flight_bytes, options.max_queue_bytes / 4);
  std::vector<Result<TransferAnswer>> results(transfers.size());
  std::mutex mutex;
  std::condition_variable answer_condition;
  size_t unanswered_bytes = 0;
  TransferChain chain;
  for (size_t index = 0; index < transfers.size(); ++index) {
    const size_t byte_count = std::max(estimate_transfer_bytes(transfers[index].get_view()),
                                       window_bytes / max_window_transfer_count);
    {
      std::unique_lock lock(mutex);
      answer_condition.wait(lock, [&] { return unanswered_bytes <= window_bytes; });
      unanswered_bytes += byte_count;
    }
    submit_transfer_async(
        transfers[index],
        [&, index, byte_count](Result<TransferAnswer> result) {
          const std::lock_guard lock(mutex);
          results[index] = std::move(result);
          unanswered_bytes -= byte_count;
          answer_condition.notify_one();
        },
        chain.create_link());
  }
  std::unique_lock lock(mutex);
  answer_condition.wait(lock, [&] { return unanswered_bytes == 0; });
  lock.unlock();
  replace_revoked_receipts(*context_, results);
  return results;
}

void Client::get_balance_async(BalanceQuery query, Callback<BalanceAnswer> callback, ReplicaId replica) {
  if (!admit_request(callback)) return;
  if (replica == no_replica && connections_->get_options().confirms_reads)
    return balance_merger_->read_balance(std::move(query), std::move(callback));
  reader_->read_balance(std::move(query), replica, std::move(callback));
}

BalanceAnswer Client::get_balance(BalanceQuery query, ReplicaId replica) {
  return wait_for_result<BalanceAnswer>(
      [&](auto callback) { get_balance_async(std::move(query), std::move(callback), replica); });
}

ConsistencyAnswer Client::get_consistency_proof(const ConsistencyQuery& query, ReplicaId replica) {
  return wait_for_result<ConsistencyAnswer>(
      [&](auto callback) { reader_->read_consistency(query, replica, std::move(callback)); });
}

void Client::get_status_async(StatusQuery query, Callback<TransferAnswer> callback, ReplicaId replica) {
  if (!admit_request(callback)) return;
  if (replica == no_replica) return status_polls_->read_status(std::move(query), std::move(callback));
  reader_->read_status(std::move(query), {.replica = replica}, std::move(callback));
}

TransferAnswer Client::get_status(StatusQuery query, ReplicaId replica) {
  return wait_for_result<TransferAnswer>(
      [&](auto callback) { get_status_async(std::move(query), std::move(callback), replica); });
}

void Client::read_transfers_async(WatchQuery query, Callback<TransferPage> callback) {
  if (!admit_request(callback)) return;
  feeds_->read_transfers(std::move(query), std::move(callback));
}

TransferPage Client::read_transfers(WatchQuery query) {
  return wait_for_result<TransferPage>(
      [&](auto callback) { read_transfers_async(std::move(query), std::move(callback)); });
}

void Client::get_signed_transfer_async(LogIndex index, Callback<SignedTransfer> callback,
                                       bool confirms_condition) {
  if (!admit_request(callback)) return;
  reader_->read_signed_transfer(index, confirms_condition, std::move(callback));
}

SignedTransfer Client::get_signed_transfer(LogIndex index) {
  return wait_for_result<SignedTransfer>(
      [&](auto callback) { get_signed_transfer_async(index, std::move(callback)); });
}

void Client::find_payments_async(PaymentQuery query, Callback<PaymentAnswer> callback) {
  if (!admit_request(callback)) return;
  if (query.member.empty()) query.member = get_name();
  reader_->read_payments(std::move(query), std::move(callback));
}

PaymentAnswer Client::find_payments(PaymentQuery query) {
  return wait_for_result<PaymentAnswer>(
      [&](auto callback) { find_payments_async(std::move(query), std::move(callback)); });
}

void Client::list_open_payments_async(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback,
                                      ReplicaId replica) {
  if (!admit_request(callback)) return;
  if (query.member.empty()) query.member = get_name();
  reader_->read_open_payments(std::move(query), replica, std::move(callback));
}

OpenPaymentsAnswer Client::list_open_payments(OpenPaymentsQuery query, ReplicaId replica) {
  return wait_for_result<OpenPaymentsAnswer>(
      [&](auto callback) { list_open_payments_async(std::move(query), std::move(callback), replica); });
}

void Client::get_payment_status_async(const Receipt& opening, Callback<TransferAnswer> callback) {
  if (!admit_request(callback)) return;
  reader_->read_status(create_payment_query(opening), {.wait_while_pending = true},
                       [opening, callback = std::move(callback)](Result<TransferAnswer> result) {
                         callback(check_payment_status(opening, std::move(result)));
                       });
}

TransferAnswer Client::get_payment_status(const Receipt& opening) {
  return wait_for_result<TransferAnswer>(
      [&](auto callback) { get_payment_status_async(opening, std::move(callback)); });
}

void Client::find_original_async(std::string reference, Callback<TransferAnswer> callback,
                                 std::optional<Timestamp> created_at) {
  if (!admit_request(callback)) return;
  read_original(*reader_, {get_name(), std::move(reference), created_at}, TimePoint::max(),
                std::move(callback));
}

void Client::find_first_use_async(std::string reference, Callback<TransferAnswer> callback) {
  if (!admit_request(callback)) return;
  reader_->read_status(
      {.key = ReferenceKey{get_name(), std::move(reference)}, .include_receipt = true, .first_use = true}, {},
      std::move(callback));
}

void Client::resolve_created_at_async(std::string reference, Callback<Timestamp> callback) {
  find_original_async(
      std::move(reference), [callback = std::move(callback)](const Result<TransferAnswer>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        const auto& receipt = std::get<TransferAnswer>(result).receipt;
        callback(receipt ? receipt->get_transfer().fields.created_at : get_current_timestamp());
      });
}

Timestamp Client::resolve_created_at(std::string reference) {
  return wait_for_result<Timestamp>(
      [&](auto callback) { resolve_created_at_async(std::move(reference), std::move(callback)); });
}

void Client::refresh_configuration_async(Callback<std::shared_ptr<const Configuration>> callback) {
  if (!admit_request(callback)) return;
  refresher_->refresh_configuration(std::move(callback));
}

std::shared_ptr<const Configuration> Client::refresh_configuration() {
  return wait_for_result<std::shared_ptr<const Configuration>>(
      [&](auto callback) { refresh_configuration_async(std::move(callback)); });
}

FormatStatus Client::get_format_status() {
  return wait_for_result<FormatStatus>(
      [&](auto callback) { reader_->read_format_status(std::move(callback)); });
}

ReplicaStatus Client::get_replica_status(ReplicaId replica, Duration timeout) {
  return wait_for_result<ReplicaStatus>([&](Callback<ReplicaStatus> callback) {
    connections_->get_executor().post_task([this, replica, timeout, callback = std::move(callback)] {
      connections_->request_replica_status(replica, Clock::now() + timeout, callback);
    });
  });
}

Bytes Client::call_method(ReplicaId replica, std::string_view method, std::string_view request,
                          Duration timeout) {
  return wait_for_result<Bytes>([&](const Callback<Bytes>& callback) {
    connections_->get_executor().post_task([=, this] {
      connections_->start_encoded_call(
          replica, method, request, Clock::now() + timeout,
          [callback](const Result<ByteView>& response) {
            if (const auto* error = std::get_if<Error>(&response)) return callback(*error);
            callback(to_bytes(std::get<ByteView>(response)));
          },
          ConnectionSharing::forbidden);
    });
  });
}

const std::string& Client::get_name() const { return connections_->get_name(); }

const SigningKey& Client::get_key() const { return connections_->get_key(); }

Duration Client::get_timeout() const { return connections_->get_options().timeout; }

}  // namespace lemark
