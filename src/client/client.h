#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "api/open_payments.h"
#include "api/payment_search.h"
#include "client/context.h"
#include "client/transfer_page.h"
#include "client/types.h"
#include "common/clock.h"

namespace lemark {

class BalanceMerger;
class ConfigurationRefresher;
class Connections;
class Feeds;
class Reader;
class ReferenceResolver;
class StatusPolls;
class Submitter;

// A connection of one member or auditor to the ledger. Thread-safe.
//
// The client selects the nearest healthy replica, batches, retries and verifies every receipt. Each callback
// runs exactly once, on a thread of the context or, for an immediate refusal, inside the call. A callback may
// call the asynchronous methods, but must not block, throw or destroy the client. Blocking methods throw
// Error.
class Client {
 public:
  // `name` is the party that `key` belongs to. Connections open on first use. An external key signs a
  // TLS certificate here, so the constructor blocks, and throws if that fails.
  Client(std::shared_ptr<ClientContext> context, std::string name, const SigningKey& key,
         ClientOptions options = {});
  // Fails the unanswered requests with `unavailable`, and returns after their callbacks. Requests that those
  // start fail in the same way. After a chain of 100 such requests, the next one is discarded, and its
  // callback is destroyed without running. Chains that branch have a further 100,000 requests in total.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Transfers execute in the order of the calls, except one that is postdated or has failed. Fails at once
  // with `invalid_argument`, or with `overloaded` above max_queue_bytes. After a timeout (`unavailable`)
  // the outcome is unknown: submit the same transfer again, or query its reference.
  // A UUID executes once at any age, whatever its created_at. With `link`, the transfer also fails if an
  // earlier one of its TransferChain does. If an earlier one is postdated and opens or credits an account of
  // this member, the call and its timeout begin once that one has its answer.
  void submit_transfer_async(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                             ChainLink link = {});
  TransferAnswer submit_transfer(const TransferRequest& transfer);
  // The same for a caller that has no created_at: `transfer` gets that of its reference's first use, or the
  // current time. Concurrent calls with the same content all get the receipt of the one that executed.
  // If that use precedes the duplicate window, the call fails with `invalid_argument`, and names it.
  void submit_by_reference_async(TransferRequest transfer, Callback<TransferAnswer> callback,
                                 ChainLink link = {});
  TransferAnswer submit_by_reference(TransferRequest transfer);
  // Asks the ledger to reject `transfer`, whose reference `original` has used with other content. It is sent
  // in the original's spelling and with no later created_at, so it cannot settle. The answer has the AM05
  // receipt, or that of an identical entry. Fails with `invalid_argument` if that time has expired.
  void submit_duplicate_async(TransferRequest transfer, const Receipt& original,
                              Callback<TransferAnswer> callback);
  // Submits any number of transfers as one TransferChain, waiting for queue capacity as needed. Returns one
  // result each.
  std::vector<Result<TransferAnswer>> submit_transfers(const std::vector<TransferRequest>& transfers);

  // Reads are linearizable. They go to the nearest replicas and fail over, unless `replica` selects one.
  // Unless it does, a second replica confirms whatever no receipt proves.
  void get_balance_async(BalanceQuery query, Callback<BalanceAnswer> callback,
                         ReplicaId replica = no_replica);
  BalanceAnswer get_balance(BalanceQuery query, ReplicaId replica = no_replica);
  // A second replica confirms `invalid` and `expired`, even with `replica`. Without `replica`, a query with
  // created_at or a UUID about a transfer that the context is submitting first waits briefly for its receipt.
  void get_status_async(StatusQuery query, Callback<TransferAnswer> callback, ReplicaId replica = no_replica);
  TransferAnswer get_status(StatusQuery query, ReplicaId replica = no_replica);
  // Reads one page of a member's feed. Repeating it with the page's next_cursor gives no gap and no repeat.
  // query.cursor is a FeedCursor. One that a disaster recovery has revoked fails with `invalid_argument`.
  // With query.is_following and query.wait, two replicas push the new entries as they commit.
  void read_transfers_async(WatchQuery query, Callback<TransferPage> callback);
  TransferPage read_transfers(WatchQuery query);
  // Reads the payload and the member's signature of the committed transfer at `index`. With
  // `confirms_condition`, a second replica confirms that it has no condition, since nothing proves that.
  void get_signed_transfer_async(LogIndex index, Callback<SignedTransfer> callback,
                                 bool confirms_condition = false);
  SignedTransfer get_signed_transfer(LogIndex index);
  // Lists the committed entries that the payments of `query` may repeat. It reads all pages, and a second
  // replica confirms each.
  void find_payments_async(PaymentQuery query, Callback<PaymentAnswer> callback);
  PaymentAnswer find_payments(PaymentQuery query);

  // Reads one page of the open payments of query.member, or of this member if that is empty.
  // client/payment_commands.h has the requests that change them.
  void list_open_payments_async(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback,
                                ReplicaId replica = no_replica);
  OpenPaymentsAnswer list_open_payments(OpenPaymentsQuery query, ReplicaId replica = no_replica);
  // Reads what has become of the payment of `opening`, an opening event of any age. The answer has a receipt.
  void get_payment_status_async(const Receipt& opening, Callback<TransferAnswer> callback);
  TransferAnswer get_payment_status(const Receipt& opening);

  // Returns the latest certificate and, if the query has checkpoints, the proof between them, both verified.
  ConsistencyAnswer get_consistency_proof(const ConsistencyQuery& query, ReplicaId replica = no_replica);

  // Reads this member's latest use of `reference` with its receipt, and waits while it is pending.
  // If that use may be in a lost range, an intact use at `created_at` is the answer instead of the error.
  void find_original_async(std::string reference, Callback<TransferAnswer> callback,
                           std::optional<Timestamp> created_at = std::nullopt);
  // The same for the first entry of a permanent reference. That can be the opening event of a payment that
  // has ended.
  void find_first_use_async(std::string reference, Callback<TransferAnswer> callback);
  // The created_at for a transfer whose caller has only a reference: that of this member's transfer
  // with the same reference (waiting while it is pending), or the current time if there is none.
  void resolve_created_at_async(std::string reference, Callback<Timestamp> callback);
  Timestamp resolve_created_at(std::string reference);

  // Fetches and verifies the configurations through the latest committed one, and returns that.
  void refresh_configuration_async(Callback<std::shared_ptr<const Configuration>> callback);
  std::shared_ptr<const Configuration> refresh_configuration();

  // Asks two replicas. The result has the later version, and is_upgraded if either reports it.
  FormatStatus get_format_status();
  // The local view of one replica, without retries.
  ReplicaStatus get_replica_status(ReplicaId replica, Duration timeout = std::chrono::seconds(1));
  // Makes a unary call that this class does not wrap, without retries, and returns the encoded response.
  // `method` is such as "Operator/GetStatistics".
  Bytes call_method(ReplicaId replica, std::string_view method, std::string_view request, Duration timeout);

  const std::string& get_name() const;
  const SigningKey& get_key() const;
  Duration get_timeout() const;
  ClientContext& get_context() const { return *context_; }

 private:
  // Returns false if the request must be discarded, so that the destructor returns.
  template <typename Value>
  bool admit_request(Callback<Value>& callback);

  std::atomic<bool> is_closing_ = false;
  std::atomic<size_t> closing_excess_count_ = 0;
  std::shared_ptr<ClientContext> context_;
  std::unique_ptr<Connections> connections_;
  std::unique_ptr<Reader> reader_;
  std::unique_ptr<Feeds> feeds_;
  std::unique_ptr<BalanceMerger> balance_merger_;
  std::unique_ptr<StatusPolls> status_polls_;
  std::unique_ptr<ConfigurationRefresher> refresher_;
  std::unique_ptr<Submitter> submitter_;
  std::unique_ptr<ReferenceResolver> resolver_;
};

}  // namespace lemark
