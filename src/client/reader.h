#pragma once

#include "client/read_batcher.h"
#include "client/read_confirmation.h"

namespace lemark {

constexpr size_t max_read_count = 100'000;
constexpr Duration max_read_backoff = std::chrono::milliseconds(100);

struct FormatQuery {
  LogIndex min_commit_index = 0;
};

// Runs one client's reads, with retries on other replicas. Public methods are thread-safe.
//
// Whatever no receipt proves, a refusal too, must come from two replicas. A balance or status that is
// known to need both starts with an attempt on each, so that their barriers overlap.
//
// The next attempt starts once each current one has an answer, a failure or a timeout. An attempt that has
// timed out stays open until the read ends, and its answer counts like any other. So a read finishes at the
// pace of the fastest replicas, however slow those are.
class Reader {
 public:
  struct StatusOptions {
    // If set, the only replica to ask, except for a confirmation of `invalid` or `expired`.
    ReplicaId replica = no_replica;
    // A replica that has already answered `expired`.
    ReplicaId unconfirmed_replica = no_replica;
    bool wait_while_pending = false;        // It does not wait for an open payment.
    TimePoint deadline = TimePoint::max();  // Of the call that the read is a stage of.
  };

  explicit Reader(Connections& connections) : connections_(connections), batcher_(connections) {}

  void read_balance(BalanceQuery query, ReplicaId replica, Callback<BalanceAnswer> callback,
                    TimePoint deadline = TimePoint::max());
  // A reference finds its transfer in any spelling.
  void read_status(StatusQuery query, StatusOptions options, Callback<TransferAnswer> callback);
  void read_transfers(WatchQuery query, Callback<TransferPage> callback);
  void read_signed_transfer(LogIndex index, bool confirms_condition, Callback<SignedTransfer> callback);
  void read_payments(PaymentQuery query, Callback<PaymentAnswer> callback);
  void read_open_payments(OpenPaymentsQuery query, ReplicaId replica, Callback<OpenPaymentsAnswer> callback);
  void read_consistency(ConsistencyQuery query, ReplicaId replica, Callback<ConsistencyAnswer> callback);
  void read_format_status(Callback<FormatStatus> callback);
  // Only on the executor's thread, after the connections are closed.
  void close_streams() { batcher_.close_streams(); }

 private:
  struct Attempt {
    uint64_t number = 0;  // Within its read, from 1 on.
    TimePoint deadline;
  };
  // The attempt of a read that is no ReadQuery.
  struct OpenCall {
    ReplicaId replica = no_replica;
    CallHandle call;
    TimePoint download_deadline;
  };
  template <typename Query, typename Answer>
  struct Read;
  using BalanceRead = Read<BalanceQuery, BalanceAnswer>;
  using ConsistencyRead = Read<ConsistencyQuery, ConsistencyAnswer>;
  using StatusRead = Read<StatusQuery, TransferAnswer>;
  using FeedRead = Read<WatchQuery, TransferPage>;
  using FormatRead = Read<FormatQuery, FormatStatus>;
  using OpenPaymentsRead = Read<OpenPaymentsQuery, OpenPaymentsAnswer>;
  using PaymentRead = Read<PaymentQuery, PaymentAnswer>;
  using SignedTransferRead = Read<SignedTransferQuery, SignedTransfer>;

  template <typename ReadType>
  void admit_read(std::shared_ptr<ReadType> read);
  template <typename ReadType>
  void start_attempt(std::shared_ptr<ReadType> read);
  template <typename ReadType>
  Attempt create_attempt(ReadType& read);
  // For a ReadQuery. `is_paired` adds an attempt on a second replica.
  template <typename ReadType>
  void queue_attempt(const std::shared_ptr<ReadType>& read, ReplicaSet excluded_replicas, bool is_paired);
  template <typename ReadType>
  bool should_pair_attempt(const ReadType& read) const;
  template <typename ReadType>
  void start_call(const std::shared_ptr<ReadType>& read, Attempt attempt);
  // Calls handle_result with a timeout at `time`, or later while a response is worth waiting for.
  template <typename ReadType>
  void schedule_call_timeout(const std::shared_ptr<ReadType>& read, Attempt attempt, ReplicaId replica,
                             TimePoint time);
  // Whether the response to one of `calls` is arriving, and a further call would only share its link.
  bool should_await_calls(const std::vector<OpenCall>& calls, TimePoint now);
  template <typename ReadType, typename Answer>
  void handle_result(const std::shared_ptr<ReadType>& read, Attempt attempt, ReplicaId replica,
                     Result<Answer> result);
  template <typename ReadType>
  bool needs_confirmation(const ReadType& read) const;
  bool has_several_voters() const;
  // Asks a replica other than `replica`, whose answer has not been confirmed.
  template <typename ReadType>
  void request_confirmation(const std::shared_ptr<ReadType>& read, ReplicaId replica, const Error& reason);
  template <typename ReadType>
  void reset_exhausted_exclusions(ReadType& read);
  template <typename ReadType>
  void retry_read(std::shared_ptr<ReadType> read, const Error& error);
  template <typename ReadType, typename Value>
  void finish_read(ReadType& read, Value result);

  // Compares the latest answer with those before `end_offset`, from the last, until one agrees.
  void compare_balances(const std::shared_ptr<BalanceRead>& read, size_t end_offset);
  // Asks a further replica for the account at the later commit index of the two answers.
  void start_comparison(const std::shared_ptr<BalanceRead>& read, size_t offset);
  // Without that, it reads the receipts between them.
  void advance_comparison(const std::shared_ptr<BalanceRead>& read, size_t offset,
                          BalanceComparison comparison);

  // Each throws an Error if `answer` is wrong.
  void accept_answer(const std::shared_ptr<ConsistencyRead>& read, ReplicaId replica,
                     ConsistencyAnswer answer);
  void accept_answer(const std::shared_ptr<BalanceRead>& read, ReplicaId replica, BalanceAnswer answer);
  void accept_answer(const std::shared_ptr<StatusRead>& read, ReplicaId replica, StatusAnswer answer);
  void accept_answer(const std::shared_ptr<FeedRead>& read, ReplicaId replica, WatchAnswer answer);
  void accept_answer(const std::shared_ptr<SignedTransferRead>& read, ReplicaId replica,
                     SignedTransferAnswer answer);
  void accept_answer(const std::shared_ptr<PaymentRead>& read, ReplicaId replica, PaymentAnswer answer);
  void accept_answer(const std::shared_ptr<OpenPaymentsRead>& read, ReplicaId replica,
                     OpenPaymentsAnswer answer);
  void accept_answer(const std::shared_ptr<FormatRead>& read, ReplicaId replica, const ReplicaStatus& answer);

  Connections& connections_;
  ReadBatcher batcher_;
  uint64_t call_count_ = 0;
  TimePoint next_refresh_time_;
  std::atomic<size_t> read_count_ = 0;
  std::atomic<TimePoint> overload_end_time_{};
};

}  // namespace lemark
