#include "client/reader.h"

#include "api/lost_entries.h"
#include "api/reference.h"
#include "client/replica_tracker.h"
#include "common/text.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// The limit for overload_duration after a read has timed out unsent. Further reads would only do the same.
constexpr size_t max_overloaded_read_count = 1024;
constexpr Duration overload_duration = 1s;
// An attempt that reaches its timeout doubles it, since the read itself may be slow.
constexpr Duration initial_attempt_timeout = 300ms;
constexpr Duration initial_search_timeout = 1s;
constexpr Duration search_timeout_per_payment = 2ms;
constexpr Duration max_attempt_timeout = 10s;
// Of the requests for configurations after failed attempts, which an overload causes all the time.
constexpr Duration failure_refresh_interval = 500ms;
// Further requests for a confirmation wait for the backoff.
constexpr size_t max_immediate_confirmation_count = 2;

// Maps the type of a query that is not a ReadQuery to its call and to the answer that the call returns.
template <typename Query>
struct ReadCall;
template <>
struct ReadCall<WatchQuery> {
  using Answer = WatchAnswer;
  using Response = v1::WatchResponse;
  static constexpr std::string_view method = "Ledger/Watch";
};
template <>
struct ReadCall<SignedTransferQuery> {
  using Answer = SignedTransferAnswer;
  using Response = v1::GetSignedTransferResponse;
  static constexpr std::string_view method = "Ledger/GetSignedTransfer";
};
template <>
struct ReadCall<PaymentQuery> {
  using Answer = PaymentAnswer;
  using Response = v1::FindPaymentsResponse;
  static constexpr std::string_view method = "Ledger/FindPayments";
};
template <>
struct ReadCall<OpenPaymentsQuery> {
  using Answer = OpenPaymentsAnswer;
  using Response = v1::ListOpenPaymentsResponse;
  static constexpr std::string_view method = "Ledger/ListOpenPayments";
};
template <>
struct ReadCall<ConsistencyQuery> {
  using Answer = ConsistencyAnswer;
  using Response = v1::GetConsistencyProofResponse;
  static constexpr std::string_view method = "Ledger/GetConsistencyProof";
};
template <>
struct ReadCall<FormatQuery> {
  using Answer = ReplicaStatus;
  using Response = v1::GetReplicaStatusResponse;
  static constexpr std::string_view method = "Ledger/GetReplicaStatus";
};

v1::GetReplicaStatusRequest to_proto(const FormatQuery& /*query*/) { return {}; }

// What a read keeps of the answers that await confirmation.
template <typename Query>
struct UnconfirmedAnswers {};
template <>
struct UnconfirmedAnswers<BalanceQuery> : std::vector<std::pair<ReplicaId, BalanceAnswer>> {};
template <>
struct UnconfirmedAnswers<StatusQuery> : StatusConfirmation {};
template <>
struct UnconfirmedAnswers<WatchQuery> : PageConfirmation {};
template <>
struct UnconfirmedAnswers<OpenPaymentsQuery> : ListConfirmation {};
template <>
struct UnconfirmedAnswers<FormatQuery> {
  FormatStatus status;
  ReplicaSet replicas = 0;
};
template <>
struct UnconfirmedAnswers<PaymentQuery> {
  SearchConfirmation confirmation;
  std::vector<PaymentCandidate> earlier_candidates;  // Of the confirmed pages.
};
template <>
struct UnconfirmedAnswers<SignedTransferQuery> {
  bool confirms_condition = false;
  ReplicaSet replicas_without_condition = 0;
};

Error create_unconfirmed_error(ReplicaId replica, std::string_view answer) {
  return {ErrorCode::unavailable,
          fmt::format("no other replica has confirmed the {} from {}", answer, format_replica_name(replica))};
}

// Queries share a message, so a replica that cannot parse one fails them all.
std::optional<Error> find_text_error(std::string_view name, std::string_view text) {
  constexpr size_t max_text_bytes = 256;
  if (text.size() <= max_text_bytes && is_printable_ascii(text)) return std::nullopt;
  return Error(ErrorCode::invalid_argument, fmt::format("{} {} is not printable ASCII of at most {} bytes",
                                                        name, quote_text(text), max_text_bytes));
}

template <typename Answer>
Result<Answer> extract_answer(ReplicaId replica, ReadAnswer answer) {
  if (auto* value = std::get_if<Answer>(&answer)) return std::move(*value);
  if (const auto* error = std::get_if<Error>(&answer)) return *error;
  return create_bad_answer_error(replica,
                                 Error(ErrorCode::invalid_argument, "it is for another kind of query"));
}

void check_leaf_matches_key(const Leaf& leaf, const StatusQuery& query) {
  bool is_match = false;
  if (const auto* key = std::get_if<ReferenceKey>(&query.key)) {
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    is_match = transfer != nullptr && transfer->fields.member == key->member &&
               normalize_reference(transfer->fields.reference) == normalize_reference(key->reference);
  } else {
    is_match = leaf.id == std::get<EntryId>(query.key);
  }
  if (!is_match) {
    throw_error(ErrorCode::bad_signature, "the receipt is for another transaction, {}",
                format_transaction_id(leaf.id));
  }
}

TransferAnswer verify_status_answer(ClientContext& context, const StatusQuery& query, StatusAnswer answer) {
  const bool is_by_reference = std::holds_alternative<ReferenceKey>(query.key);
  if (answer.status == (is_by_reference ? TransferStatus::invalid : TransferStatus::expired)) {
    throw_error(ErrorCode::invalid_argument, "the status does not apply to the key of the query");
  }
  // A resume checkpoint can have the ID of the first entry that its recovery discarded. Replicas of release
  // 1.1.0 and earlier answer `committed` for it.
  if (const auto* id = std::get_if<EntryId>(&query.key);
      id != nullptr &&
      std::ranges::count(list_recoveries(*context.get_configurations()), *id, &Recovery::resume_id) > 0) {
    return {TransferStatus::invalid, *id};
  }
  const bool follows_payments = is_by_reference && !query.first_use;
  if (answer.payment_state && (!follows_payments || answer.status != TransferStatus::pending))
    throw_error(ErrorCode::invalid_argument, "payment_state does not apply to the status or the query");
  TransferAnswer verified{.status = answer.status,
                          .id = answer.id,
                          .commit_index = answer.commit_index,
                          .payment_state = answer.payment_state};
  if ((answer.status != TransferStatus::committed && !answer.payment_state) || !query.include_receipt)
    return verified;
  if (!answer.receipt) throw_error(ErrorCode::invalid_argument, "status is committed, without a receipt");
  const Receipt receipt(context.verify_receipts(std::move(*answer.receipt)), 0);
  const Leaf leaf = receipt.get_leaf();
  check_leaf_matches_key(leaf, query);
  if (follows_payments && is_opening_event(leaf) != verified.is_open())
    throw_error(ErrorCode::bad_signature, "exactly an open payment has the receipt of an opening event");
  verified.id = leaf.id;
  verified.receipt = receipt;
  return verified;
}

}  // namespace

template <typename Query, typename Answer>
struct Reader::Read {
  Query query;
  StatusOptions options;
  Callback<Answer> callback;
  TimePoint deadline = TimePoint::max();
  Duration attempt_timeout = initial_attempt_timeout;
  Backoff backoff{2ms, max_read_backoff};
  std::optional<CursorCodec> cursor_codec;  // Of a feed's current attempt.
  LogIndex requested_commit_index = 0;      // The caller's own min_commit_index.
  uint64_t configuration_number = 0;        // The latest known one at the start of the attempt.
  ReplicaSet failed_replicas = 0;           // Each healthy voter gets one attempt before any gets a second.
  bool is_verified_by_caller = false;       // The answer then needs no confirmation.
  UnconfirmedAnswers<Query> answers;
  std::map<ErrorCode, ReplicaSet> refusing_replicas;
  ReplicaSet unconfirmed_replicas = 0;  // They are asked again only once the others have been.
  size_t confirmation_count = 0;
  uint64_t attempt_count = 0;
  std::vector<uint64_t> current_attempts;  // Their numbers.
  uint64_t outdated_attempt_count = 0;     // These had another query.
  std::vector<OpenCall> calls;
  bool is_comparing_balances = false;  // `answers` must not change meanwhile.
  bool is_finished = false;

  // The latest replica to answer is options.unconfirmed_replica.
  ReplicaSet get_excluded_replicas() const {
    return failed_replicas | unconfirmed_replicas | to_excluded_set(options.unconfirmed_replica);
  }
};

void Reader::read_balance(BalanceQuery query, ReplicaId replica, Callback<BalanceAnswer> callback,
                          TimePoint deadline) {
  if (auto error = find_text_error("account", query.account)) return callback(*error);
  if (auto error = find_text_error("currency", query.currency)) return callback(*error);
  admit_read(
      std::make_shared<BalanceRead>(BalanceRead{std::move(query), {replica}, std::move(callback), deadline}));
}

void Reader::read_status(StatusQuery query, StatusOptions options, Callback<TransferAnswer> callback) {
  if (auto* key = std::get_if<ReferenceKey>(&query.key)) {
    query.any_spelling = true;
    // Replicas prefer the caller's own spelling, but refuse one that they cannot have stored.
    if (key->reference.size() > max_reference_bytes || !is_printable_ascii(key->reference))
      key->reference = normalize_reference(key->reference);
    if (auto error = find_text_error("member", key->member)) return callback(*error);
    if (auto error = find_text_error("reference", key->reference)) return callback(*error);
  }
  auto read = std::make_shared<StatusRead>(
      StatusRead{std::move(query), options, std::move(callback), options.deadline});
  if (options.unconfirmed_replica != no_replica) {
    read->answers.add_answer(options.unconfirmed_replica,
                             {.status = TransferStatus::expired, .commit_index = UINT64_MAX});
  }
  admit_read(std::move(read));
}

void Reader::read_transfers(WatchQuery query, Callback<TransferPage> callback) {
  // A page without a cursor returns at once, so that a retry on another replica cannot move its start.
  if (!query.cursor) query.wait = {};
  auto read = std::make_shared<FeedRead>(FeedRead{std::move(query), {}, std::move(callback)});
  read->attempt_timeout += read->query.wait;
  admit_read(std::move(read));
}

void Reader::read_signed_transfer(LogIndex index, bool confirms_condition,
                                  Callback<SignedTransfer> callback) {
  admit_read(std::make_shared<SignedTransferRead>(SignedTransferRead{
      .query = {index}, .callback = std::move(callback), .answers = {confirms_condition}}));
}

void Reader::read_payments(PaymentQuery query, Callback<PaymentAnswer> callback) {
  auto read = std::make_shared<PaymentRead>(PaymentRead{std::move(query), {}, std::move(callback)});
  read->attempt_timeout =
      initial_search_timeout + search_timeout_per_payment * std::ssize(read->query.payments);
  admit_read(std::move(read));
}

void Reader::read_open_payments(OpenPaymentsQuery query, ReplicaId replica,
                                Callback<OpenPaymentsAnswer> callback) {
  admit_read(
      std::make_shared<OpenPaymentsRead>(OpenPaymentsRead{std::move(query), {replica}, std::move(callback)}));
}

void Reader::read_format_status(Callback<FormatStatus> callback) {
  admit_read(std::make_shared<FormatRead>(FormatRead{.callback = std::move(callback)}));
}

void Reader::read_consistency(ConsistencyQuery query, ReplicaId replica,
                              Callback<ConsistencyAnswer> callback) {
  admit_read(std::make_shared<ConsistencyRead>(ConsistencyRead{query, {replica}, std::move(callback)}));
}

template <typename ReadType>
void Reader::admit_read(std::shared_ptr<ReadType> read) {
  const TimePoint now = Clock::now();
  const size_t limit = now < overload_end_time_.load() ? max_overloaded_read_count : max_read_count;
  if (++read_count_ > limit) {
    return finish_read(
        *read, Error(ErrorCode::overloaded, fmt::format("the client has {} unanswered reads", limit)));
  }
  read->deadline = std::min(read->deadline, now + connections_.get_options().timeout);
  connections_.get_context().reload_configurations();
  read->requested_commit_index = read->query.min_commit_index;
  read->query.min_commit_index =
      std::max(read->query.min_commit_index, connections_.get_context().get_commit_index());
  connections_.get_executor().post_task([this, read] { start_attempt(read); });
}

template <typename ReadType>
void Reader::start_attempt(std::shared_ptr<ReadType> read) {
  using Query = decltype(ReadType::query);
  if (read->is_finished || !read->current_attempts.empty()) return;
  read->configuration_number = connections_.get_context().get_configuration()->number;
  if constexpr (std::is_convertible_v<Query, ReadQuery>) {
    queue_attempt(read, read->get_excluded_replicas(), should_pair_attempt(*read));
  } else if (should_await_calls(read->calls, Clock::now())) {
    // An earlier call stands in for this one.
    schedule_call_timeout(read, {create_attempt(*read).number, TimePoint::max()}, no_replica, Clock::now());
  } else {
    start_call(read, create_attempt(*read));
  }
}

template <typename ReadType>
Reader::Attempt Reader::create_attempt(ReadType& read) {
  read.current_attempts.push_back(++read.attempt_count);
  return {read.attempt_count, std::min(read.deadline, Clock::now() + read.attempt_timeout)};
}

template <typename ReadType>
bool Reader::should_pair_attempt(const ReadType& read) const {
  if constexpr (std::is_same_v<ReadType, StatusRead>) {
    if (can_prove_status(read.query) || read.options.wait_while_pending) return false;
  }
  return read.attempt_count == 0 && read.options.unconfirmed_replica == no_replica &&
         needs_confirmation(read);
}

template <typename ReadType>
void Reader::queue_attempt(const std::shared_ptr<ReadType>& read, ReplicaSet excluded_replicas,
                           bool is_paired) {
  using Answer = std::conditional_t<std::is_same_v<ReadType, BalanceRead>, BalanceAnswer, StatusAnswer>;
  ReadAttempt queued{read->query, read->attempt_timeout, read->deadline};
  queued.handle_answer = [this, read, attempt = create_attempt(*read)](ReplicaId replica, ReadAnswer answer) {
    handle_result(read, attempt, replica, extract_answer<Answer>(replica, std::move(answer)));
  };
  if (is_paired) {
    queued.handle_send = [this, read](ReplicaId replica) {
      queue_attempt(read, to_replica_set(replica), /*is_paired=*/false);
    };
  }
  batcher_.add_attempt(read->options.replica, excluded_replicas, std::move(queued));
}

template <typename ReadType>
void Reader::start_call(const std::shared_ptr<ReadType>& read, Attempt attempt) {
  using Call = ReadCall<decltype(read->query)>;
  auto query = read->query;
  Duration download_allowance{};
  if constexpr (std::is_same_v<ReadType, FeedRead>) {
    download_allowance = connections_.get_download_allowance(query.max_count * max_expected_receipt_bytes);
    // The history can gain a disaster recovery between two attempts.
    const CursorCodec codec(*connections_.get_context().get_configurations());
    if (std::exchange(read->cursor_codec, codec) != codec) read->outdated_attempt_count = attempt.number - 1;
    try {
      if (query.cursor) query.cursor = codec.decode_cursor(*query.cursor);
    } catch (const Error& error) {
      return finish_read(*read, error);
    }
  }
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const TimePoint now = Clock::now();
  if (read->options.replica == no_replica) connections_.track_replicas(now);
  connections_.exchange_fork_reports(now);
  // The nearest replicas take turns, so that they scan the parts of a backlog at once.
  const ReplicaId replica = read->options.replica != no_replica
                                ? read->options.replica
                                : tracker.select_read_replica(connections_.get_spread_index() + call_count_++,
                                                              read->get_excluded_replicas(), now);
  CallHandle call = connections_.start_call<typename Call::Answer, typename Call::Response>(
      replica, Call::method, to_proto(query), read->deadline,
      [this, read, attempt, replica](Result<typename Call::Answer> result) {
        std::erase_if(read->calls, [](const OpenCall& open) { return !open.call.is_open(); });
        handle_result(read, attempt, replica, std::move(result));
      });
  if (!call.is_open()) return;
  read->calls.push_back({replica, std::move(call), attempt.deadline + download_allowance});
  schedule_call_timeout(read, attempt, replica, attempt.deadline);
}

bool Reader::should_await_calls(const std::vector<OpenCall>& calls, TimePoint now) {
  // It asks about every call, so that Connections learns of each slow site.
  return std::ranges::count_if(calls, [&](const OpenCall& open) {
           return now < open.download_deadline && open.call.is_open() &&
                  connections_.should_await_download(open.replica, *open.call.connection.lock(), now);
         }) > 0;
}

template <typename ReadType>
void Reader::schedule_call_timeout(const std::shared_ptr<ReadType>& read, Attempt attempt, ReplicaId replica,
                                   TimePoint time) {
  connections_.get_executor().schedule_task(time, [this, read, attempt, replica] {
    if (read->is_finished || std::ranges::count(read->current_attempts, attempt.number) == 0) return;
    const TimePoint now = Clock::now();
    if (!connections_.is_closed() && should_await_calls(read->calls, now))
      return schedule_call_timeout(read, attempt, replica, now + http2::upload_report_interval);
    // The replicas of a site share its link.
    for (const OpenCall& open : read->calls) {
      if (open.call.is_open() && open.call.connection.lock()->get_download_progress().is_active(now))
        read->failed_replicas |= connections_.get_site_replicas(open.replica);
    }
    const Error error(ErrorCode::unavailable, "the read timed out");
    handle_result<ReadType, typename ReadCall<decltype(read->query)>::Answer>(
        read, attempt, replica, replica == no_replica ? error : attribute_error(replica, error));
  });
}

template <typename ReadType, typename Answer>
void Reader::handle_result(const std::shared_ptr<ReadType>& read, Attempt attempt, ReplicaId replica,
                           Result<Answer> result) {
  const bool is_current = std::erase(read->current_attempts, attempt.number) > 0;
  if (read->is_finished || read->is_comparing_balances || attempt.number <= read->outdated_attempt_count)
    return;
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  if (auto* answer = std::get_if<0>(&result)) {
    try {
      if (answer->commit_index < read->query.min_commit_index) {
        throw_error(ErrorCode::unavailable, "commit_index {} is below min_commit_index {}",
                    answer->commit_index, read->query.min_commit_index);
      }
      accept_answer(read, replica, std::move(*answer));
      return tracker.record_success(replica);
    } catch (const Error& error) {
      connections_.refresh_configurations(replica);  // The answer may name a new configuration.
      result = create_bad_answer_error(replica, error);
    }
  }
  const auto& error = std::get<Error>(result);
  if (!is_retryable(error) || is_lost_entries_error(error)) {
    if (replica != no_replica) {
      tracker.record_success(replica);
      const ReplicaSet replicas = read->refusing_replicas[error.get_code()] |= to_replica_set(replica);
      if (needs_confirmation(*read) && std::popcount(replicas) == 1)
        return request_confirmation(read, replica, error);
    }
    if (error.get_code() != ErrorCode::permission_denied) return finish_read(*read, error);
    return connections_.confirm_refusal(read->configuration_number, [this, read, error](bool is_final) {
      is_final ? finish_read(*read, error) : retry_read(read, error);
    });
  }
  if (!is_current) return;
  if (error.get_code() == ErrorCode::unavailable && replica != no_replica) {
    tracker.record_failure(replica, Clock::now());
    // A new configuration may have removed the replica.
    if (const TimePoint now = Clock::now(); now >= next_refresh_time_) {
      next_refresh_time_ = now + failure_refresh_interval;
      connections_.refresh_configurations(replica);
      connections_.refresh_configurations(tracker.select_replica(to_replica_set(replica), now));
    }
  }
  if (read->options.replica == no_replica) read->failed_replicas |= to_excluded_set(replica);
  if (!read->current_attempts.empty()) return;
  if (Clock::now() >= attempt.deadline) {
    read->attempt_timeout = std::min(2 * read->attempt_timeout, max_attempt_timeout);
  }
  reset_exhausted_exclusions(*read);
  retry_read(read, error);
}

template <typename ReadType>
bool Reader::needs_confirmation(const ReadType& read) const {
  return read.options.replica == no_replica && !read.is_verified_by_caller &&
         connections_.get_options().confirms_reads && has_several_voters();
}

bool Reader::has_several_voters() const {
  return std::popcount(connections_.get_context().get_tracker().get_voters()) > 1;
}

template <typename ReadType>
void Reader::request_confirmation(const std::shared_ptr<ReadType>& read, ReplicaId replica,
                                  const Error& reason) {
  read->options.replica = no_replica;
  read->options.unconfirmed_replica = replica;
  read->unconfirmed_replicas |= to_replica_set(replica);
  reset_exhausted_exclusions(*read);
  ++read->confirmation_count <= max_immediate_confirmation_count && !connections_.is_closed()
      ? start_attempt(read)
      : retry_read(read, reason);
}

template <typename ReadType>
void Reader::reset_exhausted_exclusions(ReadType& read) {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const TimePoint now = Clock::now();
  const ReplicaSet excluded_replicas = read.get_excluded_replicas();
  // While no voter is known to be healthy, each is a candidate.
  const bool has_candidate = tracker.find_nearest_replica(0, 0, now) == no_replica
                                 ? (tracker.get_voters() & ~excluded_replicas) != 0
                                 : tracker.find_nearest_replica(0, excluded_replicas, now) != no_replica;
  if (!has_candidate) read.failed_replicas = read.unconfirmed_replicas = 0;
}

template <typename ReadType>
void Reader::retry_read(std::shared_ptr<ReadType> read, const Error& error) {
  if (connections_.is_closed()) return finish_read(*read, Connections::create_closed_error());
  const TimePoint retry_time = Clock::now() + read->backoff.take_delay();
  // The replicas stop at a fork, and their errors need not name it.
  if (const auto proof = connections_.get_context().get_fork_proof())
    return finish_read(*read, Error(ErrorCode::unavailable, describe_fork(*proof)));
  if (retry_time >= read->deadline) {
    if (error.get_code() == ErrorCode::overloaded) overload_end_time_ = retry_time + overload_duration;
    return finish_read(*read, create_timeout_error(connections_.get_options().timeout, error.what()));
  }
  // A disaster recovery lowers the context's commit index.
  ClientContext& context = connections_.get_context();
  context.reload_configurations();
  LogIndex& min_commit_index = read->query.min_commit_index;
  min_commit_index =
      std::max(read->requested_commit_index, std::min(min_commit_index, context.get_commit_index()));
  connections_.get_executor().schedule_task(retry_time, [this, read] { start_attempt(read); });
}

template <typename ReadType, typename Value>
void Reader::finish_read(ReadType& read, Value result) {
  if (std::exchange(read.is_finished, true)) return;
  --read_count_;
  for (const OpenCall& open : std::exchange(read.calls, {})) {
    if (open.call.is_open()) open.call.stream.lock()->cancel_stream();
  }
  read.answers = {};
  // An exception of the callback is not the replica's error.
  [&]() noexcept { std::exchange(read.callback, nullptr)(std::move(result)); }();
}

void Reader::accept_answer(const std::shared_ptr<BalanceRead>& read, ReplicaId replica,
                           BalanceAnswer answer) {
  if (!read->is_verified_by_caller || replica == read->options.unconfirmed_replica) answer.earlier.reset();
  if (!needs_confirmation(*read)) return finish_read(*read, answer);
  std::erase_if(read->answers, [replica](const auto& entry) { return entry.first == replica; });
  read->answers.emplace_back(replica, answer);
  read->is_comparing_balances = true;
  compare_balances(read, read->answers.size() - 1);
}

void Reader::compare_balances(const std::shared_ptr<BalanceRead>& read, size_t end_offset) {
  if (read->is_finished) return;
  const auto [replica, answer] = read->answers.back();
  if (end_offset > 0) return start_comparison(read, end_offset - 1);
  // While the receipts were read, a busy account may have moved as far again, so two new answers are needed.
  const auto has_other_sequence = [sequence = answer.sequence](const auto& entry) {
    return entry.second.sequence != sequence;
  };
  if (std::ranges::any_of(read->answers, has_other_sequence)) read->answers.clear();
  read->is_comparing_balances = false;
  request_confirmation(read, replica, create_unconfirmed_error(replica, "balance"));
}

// If the newer answer is a bad replica's, the older one shows that its index is recent enough, and the
// further replica that its balance is right.
void Reader::start_comparison(const std::shared_ptr<BalanceRead>& read, size_t offset) {
  auto older = read->answers[offset];
  auto newer = read->answers.back();
  const BalanceComparison comparison(read->query, older.second, newer.second);
  if (older.second.commit_index > newer.second.commit_index) std::swap(older, newer);
  if (older.second.sequence >= newer.second.sequence ||
      older.second.commit_index == newer.second.commit_index ||
      older.second.debit_cap_minor != newer.second.debit_cap_minor)
    return advance_comparison(read, offset, comparison);
  auto handle_answer = [=, this, expected = newer.second](const Result<BalanceAnswer>& result) {
    if (read->is_finished) return;
    const auto* answer = std::get_if<BalanceAnswer>(&result);
    if (answer != nullptr && answer->earlier == EarlierBalance{expected.balance_minor, expected.sequence})
      return finish_read(*read, expected);
    advance_comparison(read, offset, comparison);
  };
  admit_read(std::make_shared<BalanceRead>(BalanceRead{.query = {.account = read->query.account,
                                                                 .currency = read->query.currency,
                                                                 .earlier_index = newer.second.commit_index},
                                                       .options = {.unconfirmed_replica = newer.first},
                                                       .callback = std::move(handle_answer),
                                                       .deadline = read->deadline,
                                                       .is_verified_by_caller = true}));
}

void Reader::advance_comparison(const std::shared_ptr<BalanceRead>& read, size_t offset,
                                BalanceComparison comparison) {
  if (const auto answer = comparison.get_confirmed_answer()) return finish_read(*read, *answer);
  std::optional<WatchQuery> query = comparison.get_next_query();
  if (!query) return compare_balances(read, offset);
  query->cursor =
      CursorCodec(*connections_.get_context().get_configurations()).encode_index(query->cursor.value_or(0));
  auto add_page = [this, read, offset, comparison](const Result<TransferPage>& result) mutable {
    const auto* page = std::get_if<TransferPage>(&result);
    if (page == nullptr) return compare_balances(read, offset);
    comparison.add_page(*page);
    advance_comparison(read, offset, comparison);
  };
  admit_read(std::make_shared<FeedRead>(FeedRead{.query = std::move(*query),
                                                 .callback = std::move(add_page),
                                                 .deadline = read->deadline,
                                                 .is_verified_by_caller = true}));
}

void Reader::accept_answer(const std::shared_ptr<ConsistencyRead>& read, ReplicaId /*replica*/,
                           ConsistencyAnswer answer) {
  answer.certificate = *connections_.get_context().verify_certificate(answer.certificate);
  if (const auto& [older, newer, min_commit_index, caller_name] = read->query; older && newer) {
    verify_consistency(older->get_tree_size(), older->root, newer->get_tree_size(), newer->root,
                       answer.proof);
  }
  finish_read(*read, std::move(answer));
}

void Reader::accept_answer(const std::shared_ptr<StatusRead>& read, ReplicaId replica, StatusAnswer answer) {
  TransferAnswer verified = verify_status_answer(connections_.get_context(), read->query, std::move(answer));
  if (verified.status == TransferStatus::pending && !verified.is_open() && read->options.wait_while_pending) {
    return request_confirmation(
        read, replica, attribute_error(replica, Error(ErrorCode::unavailable, "the transfer is pending")));
  }
  const bool is_final_denial =
      verified.status == TransferStatus::invalid || verified.status == TransferStatus::expired;
  if (is_final_denial ? !has_several_voters()
                      : !needs_confirmation(*read) || is_status_proved(read->query, verified))
    return finish_read(*read, std::move(verified));
  if (auto confirmed = read->answers.add_answer(replica, std::move(verified)))
    return finish_read(*read, std::move(*confirmed));
  request_confirmation(read, replica, create_unconfirmed_error(replica, "status"));
}

void Reader::accept_answer(const std::shared_ptr<FeedRead>& read, ReplicaId replica, WatchAnswer answer) {
  TransferPage page =
      verify_watch_answer(connections_.get_context(), read->query, std::move(answer), *read->cursor_codec);
  if (!needs_confirmation(*read)) return finish_read(*read, std::move(page));
  if (auto confirmed = read->answers.add_page(replica, std::move(page), read->query.cursor.has_value()))
    return finish_read(*read, std::move(*confirmed));
  read->query.wait = {};
  request_confirmation(read, replica, create_unconfirmed_error(replica, "page"));
}

void Reader::accept_answer(const std::shared_ptr<SignedTransferRead>& read, ReplicaId replica,
                           SignedTransferAnswer answer) {
  SignedTransfer transfer =
      verify_signed_transfer(connections_.get_context(), read->query.index, std::move(answer));
  auto& [confirms_condition, replicas] = read->answers;
  if (transfer.condition || !confirms_condition || !needs_confirmation(*read) ||
      std::popcount(replicas |= to_replica_set(replica)) > 1)
    return finish_read(*read, std::move(transfer));
  request_confirmation(read, replica, create_unconfirmed_error(replica, "absence of a condition"));
}

void Reader::accept_answer(const std::shared_ptr<PaymentRead>& read, ReplicaId replica,
                           PaymentAnswer answer) {
  auto& [confirmation, candidates] = read->answers;
  std::optional<PaymentAnswer> page =
      needs_confirmation(*read) ? confirmation.add_page(replica, std::move(answer)) : std::move(answer);
  if (!page) return request_confirmation(read, replica, create_unconfirmed_error(replica, "search"));
  // Each page can repeat the markers before its first_index.
  const LogIndex last_index = candidates.empty() ? 0 : candidates.back().index;
  std::ranges::copy_if(page->candidates, std::back_inserter(candidates),
                       [&](const PaymentCandidate& candidate) { return candidate.index > last_index; });
  if (!page->has_next_page()) {
    page->candidates = std::move(candidates);
    return finish_read(*read, std::move(*page));
  }
  read->query.first_index = page->searched_id.index + 1;
  read->outdated_attempt_count = read->attempt_count;
  read->current_attempts.clear();
  confirmation = {};
  read->unconfirmed_replicas = 0;
  read->confirmation_count = 0;
  read->backoff.reset_delay();
  retry_read(read, Error(ErrorCode::unavailable, "the search has further pages"));
}

void Reader::accept_answer(const std::shared_ptr<OpenPaymentsRead>& read, ReplicaId replica,
                           OpenPaymentsAnswer answer) {
  if (!needs_confirmation(*read)) return finish_read(*read, std::move(answer));
  if (auto confirmed = read->answers.add_page(replica, std::move(answer)))
    return finish_read(*read, std::move(*confirmed));
  request_confirmation(read, replica, create_unconfirmed_error(replica, "list of open payments"));
}

void Reader::accept_answer(const std::shared_ptr<FormatRead>& read, ReplicaId replica,
                           const ReplicaStatus& answer) {
  auto& [status, replicas] = read->answers;
  status.format_version = std::max(status.format_version, answer.format_version);
  status.is_upgraded |= answer.is_upgraded;
  if (!needs_confirmation(*read) || std::popcount(replicas |= to_replica_set(replica)) > 1)
    return finish_read(*read, status);
  request_confirmation(read, replica, create_unconfirmed_error(replica, "format version"));
}

}  // namespace lemark
