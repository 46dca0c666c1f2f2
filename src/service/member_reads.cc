#include "service/member_reads.h"

#include "history/feed_scan.h"
#include "history/payment_finder.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// A feed that is further behind the commit index is catching up.
constexpr uint64_t max_live_lag_entry_count = 8192;

// The cursor of a discarded recovery can decode to such an index, in any client.
Error create_cursor_error(const ConfigurationHistory& configurations, LogIndex cursor,
                          LogIndex commit_index) {
  std::string message = fmt::format("cursor {} is beyond the ledger's commit index {}", cursor, commit_index);
  if (!list_recoveries(configurations).empty())
    message += fmt::format(". If a feed has returned it, it {}", unknown_recovery_cursor_text);
  return {ErrorCode::invalid_argument, message};
}

// No entry through the result is in the feed of `member`.
LogIndex find_admission_index(const ConfigurationHistory& configurations, std::string_view member) {
  uint64_t number = 0;
  while (number < configurations.get_latest().number &&
         configurations.find_configuration(number)->find_member(member) == nullptr)
    ++number;
  if (number == 0) return 0;
  if (const Checkpoint* checkpoint = configurations.find_resume_checkpoint(number - 1))
    return checkpoint->id.index;
  return parse_leaf(verify_receipt(configurations, configurations.get_link(number)).leaf).id.index;
}

WatchAnswer read_feed_page(const History& history, const ConfigurationHistory& configurations,
                           const WatchQuery& query, LogIndex commit_index) {
  const LogIndex last_index = std::min(commit_index, query.last_index.value_or(commit_index));
  const bool has_all_members = query.member == all_members;
  const LogIndex cursor = *query.cursor > 0 || has_all_members
                              ? *query.cursor
                              : find_admission_index(configurations, query.member);
  FeedPage page = scan_feed(history, {.member = has_all_members ? std::string_view() : query.member,
                                      .account = query.account,
                                      .currency = query.currency,
                                      .range = {std::min(cursor + 1, last_index), last_index},
                                      .is_match = [&](const Leaf& leaf) { return is_in_feed(query, leaf); },
                                      .max_match_count = query.max_count,
                                      .max_range_count = max_page_range_count,
                                      .includes_payloads = query.includes_payloads});
  return {std::move(page.ranges), page.last_index, commit_index, std::move(page.payloads)};
}

}  // namespace

// The barrier makes an isolated replica fail the query, so that its client moves to another one.
void MemberReads::read_feed(WatchQuery query, Callback<WatchAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  const Duration deadline = runtime_.get_time() + query.wait;
  if (consensus_.can_answer() && consensus_.get_commit_id().index >= min_commit_index &&
      is_page_final(query, consensus_.get_commit_id().index))
    return advance_watch({std::move(query), deadline, std::move(callback)});
  read_barrier_.wait_for_barrier(
      min_commit_index, [this, watch = Watch{std::move(query), deadline, std::move(callback)}](
                            const std::optional<Error>& error) mutable {
        if (error) return watch.callback(*error);
        const LogIndex commit_index = consensus_.get_commit_id().index;
        watch.query.cursor = watch.query.cursor.value_or(commit_index);
        if (*watch.query.cursor > commit_index) {
          return watch.callback(
              create_cursor_error(*configurations_.get_configurations(), *watch.query.cursor, commit_index));
        }
        advance_watch(std::move(watch));
      });
}

template <typename Answer>
void MemberReads::read_frames(const std::string& party, LogIndex last_index,
                              const std::function<Answer(const History&)>& read_answer,
                              const Callback<Answer>& callback, QueryKind kind) {
  const auto run_query = [=, this](Callback<Answer> handle_result) {
    history_queries_.run_query<Answer>(party, last_index, read_answer, std::move(handle_result), kind);
  };
  if (consensus_.get_durable_id().index >= last_index) return run_query(callback);
  const Duration deadline = runtime_.get_time() + runtime_.options.read_timeout;
  run_query([=, this](Result<Answer> result) {
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr || error->get_code() != ErrorCode::unavailable) return callback(std::move(result));
    waiting_reads_.push_back({last_index, deadline, [=] { run_query(callback); }});
  });
}

void MemberReads::read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback) {
  read_barrier_.wait_for_barrier(
      query.min_commit_index, [this, index = query.index, party = query.caller_name,
                               callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        const LogIndex commit_index = consensus_.get_commit_id().index;
        if (index == 0 || index > commit_index) {
          return callback(
              Error(ErrorCode::not_found, fmt::format("no transfer has committed at index {}", index)));
        }
        const auto read_transfer = [index, commit_index](const History& history) {
          const auto [batch, offset] = history.read_transfer(index);
          return SignedTransferAnswer{history.read_receipts(index, 1), to_bytes(batch->items[offset].payload),
                                      build_authorization(*batch, offset), commit_index,
                                      build_condition_proof(*batch, offset)};
        };
        read_frames<SignedTransferAnswer>(party, index, read_transfer, callback, QueryKind::lookup);
      });
}

void MemberReads::find_payments(PaymentQuery query, Callback<PaymentAnswer> callback) {
  const Callback<PaymentAnswer> add_term = [this,
                                            callback = std::move(callback)](Result<PaymentAnswer> result) {
    auto* answer = std::get_if<PaymentAnswer>(&result);
    if (answer == nullptr) return callback(std::move(result));
    if (answer->commit_index > consensus_.get_commit_id().index)
      return callback(Error(ErrorCode::unavailable, "the replica has replaced its log during the search"));
    answer->searched_id = consensus_.get_terms().get_entry_id(answer->searched_id.index);
    callback(std::move(result));
  };
  const auto shared_query = std::make_shared<const PaymentQuery>(std::move(query));
  read_barrier_.wait_for_barrier(
      shared_query->min_commit_index, [=, this](const std::optional<Error>& error) {
        if (error) return add_term(*error);
        const LogIndex commit_index = consensus_.get_commit_id().index;
        const auto search_history = [shared_query, commit_index](const History& history) {
          PaymentPage page;
          // The query is valid, so every failure is this replica's.
          const std::string failure =
              describe_failure([&] { page = find_payment_page(history, *shared_query, commit_index); });
          if (!failure.empty()) throw Error(ErrorCode::unavailable, failure);
          return PaymentAnswer{std::move(page.candidates), {.index = page.last_index}, commit_index};
        };
        read_frames<PaymentAnswer>("payment searches of " + shared_query->caller_name, commit_index,
                                   search_history, add_term, QueryKind::payment_search);
      });
}

void MemberReads::handle_tick() {
  for (Watch& watch : std::exchange(waiting_watches_, {})) advance_watch(std::move(watch));
  for (WaitingRead& read : std::exchange(waiting_reads_, {})) {
    if (consensus_.get_durable_id().index < read.last_index && runtime_.get_time() < read.deadline) {
      waiting_reads_.push_back(std::move(read));
    } else {
      read.repeat_read();
    }
  }
}

void MemberReads::advance_watch(Watch watch) {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (*watch.query.cursor >= commit_index) {
    const LogIndex cursor = *watch.query.cursor;
    return finish_scan(std::move(watch), {.next_cursor = cursor, .commit_index = cursor});
  }
  const bool is_live = commit_index - *watch.query.cursor <= max_live_lag_entry_count;
  // A member's feed does not wait behind its lookups of old references.
  read_frames<WatchAnswer>(
      fmt::format("{} of {} for {}", is_live ? "feed" : "backlog", watch.query.member,
                  watch.query.caller_name),
      commit_index,
      [query = watch.query, configurations = configurations_.get_configurations(), commit_index](
          const History& history) { return read_feed_page(history, *configurations, query, commit_index); },
      [this, watch](Result<WatchAnswer> result) {
        if (const auto* error = std::get_if<Error>(&result)) return watch.callback(*error);
        finish_scan(watch, std::get<WatchAnswer>(std::move(result)));
      },
      is_live ? QueryKind::live_feed : QueryKind::feed_backlog);
}

void MemberReads::finish_scan(Watch watch, WatchAnswer answer) {
  if (answer.ranges.empty() && !watch.query.last_index && answer.next_cursor == answer.commit_index &&
      runtime_.get_time() < watch.deadline) {
    watch.query.cursor = answer.next_cursor;
    waiting_watches_.push_back(std::move(watch));
    return;
  }
  watch.callback(std::move(answer));
}

}  // namespace lemark
