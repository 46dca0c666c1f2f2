#include "service/queries.h"

#include "api/reference.h"
#include "ledger/permanent_keys.h"
#include "ledger/recent_movements.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr uint64_t microseconds_per_day = Duration(std::chrono::days(1)).count();
// The scans for earlier balances pass each committed entry at most this often on average. At about 1 ns each,
// that is a fraction of its execution time.
constexpr uint64_t max_scans_per_entry = 256;
constexpr uint64_t max_scan_debt = 65'536;  // In committed entries.

TransferStatus to_transfer_status(EntryStatus status) {
  switch (status) {
    case EntryStatus::pending:
      return TransferStatus::pending;
    case EntryStatus::committed:
      return TransferStatus::committed;
    case EntryStatus::invalid:
      return TransferStatus::invalid;
    default:
      return TransferStatus::unknown;
  }
}

Error create_repair_error() { return {ErrorCode::unavailable, "the duplicate window is being repaired"}; }

TimeRange get_created_at_range(const ReferenceKey& key) {
  if (key.created_at) return {*key.created_at, *key.created_at};
  return key.created_day ? TimeRange{*key.created_day * microseconds_per_day,
                                     (*key.created_day + uint64_t{1}) * microseconds_per_day - 1}
                         : all_times;
}

bool has_time(const ReferenceKey& key) { return key.created_at || key.created_day; }

bool matches_time(const ReferenceKey& key, ByteView encoded_leaf) {
  const Timestamp created_at = std::get<TransferBody>(parse_leaf(encoded_leaf).body).fields.created_at;
  return get_created_at_range(key).overlaps_range({created_at, created_at});
}

// It reads `history`, so it belongs on JobQueue::history.
ChangeTimes read_change_times(const History& history, LogIndex governance_index) {
  ChangeTimes times;
  for (LogIndex index = governance_index;;) {
    for (const SharedFrame& frame : history.read_frames(index)) {
      if (index == governance_index) times.has_version_5 = frame->version >= format_version_5;
      if (index > governance_index) {
        if (times.last_pending_time == 0 && frame->version >= format_version_4)
          times.next_time = frame->header.ledger_time;
        if (std::ranges::count(frame->control_entries, EntryKind::configuration, &ControlEntry::kind) > 0)
          return times;
        times.last_pending_time = frame->header.ledger_time;
      }
      index = frame->header.get_last_id().index + 1;
    }
  }
}

// The committed answer for an earlier use would otherwise hide the pending reuse at `index`.
Callback<StatusAnswer> add_pending_reuse_index(LogIndex index, Callback<StatusAnswer> callback) {
  return [index, callback = std::move(callback)](Result<StatusAnswer> result) {
    if (auto* answer = std::get_if<StatusAnswer>(&result)) answer->pending_reuse_index = index;
    callback(std::move(result));
  };
}

}  // namespace

struct Queries::ReferenceRead {
  StatusQuery query;
  Callback<StatusAnswer> callback;
  BatchLookup lookup;  // With the permanent key of the reference, if that is stored.
  bool has_passed_barrier = false;
  // The committed state for which the search in progress answers.
  LogIndex commit_index = 0;
  Timestamp horizon = 0;

  const ReferenceKey& get_key() const { return std::get<ReferenceKey>(query.key); }

  void capture_state(const Consensus& consensus, const Ledger& ledger) {
    commit_index = consensus.get_commit_id().index;
    horizon = ledger.get_committed_retention_horizon();
  }

  void answer_with_receipt(ReceiptRange receipt) const {
    const EntryId id = parse_leaf(receipt.leaves.get_leaf(0)).id;
    StatusAnswer answer{TransferStatus::committed, id, {}, std::max(commit_index, id.index)};
    if (query.include_receipt) answer.receipt = std::move(receipt);
    callback(std::move(answer));
  }
};

void Queries::read_balance(BalanceQuery query, Callback<BalanceAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  read_barrier_.wait_for_barrier(
      min_commit_index,
      [this, query = std::move(query), callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        const auto account = ledger_.find_committed_account(query.account, query.currency);
        if (!account) {
          return callback(Error(ErrorCode::not_found,
                                fmt::format("there is no account {} in {}", query.account, query.currency)));
        }
        callback(BalanceAnswer{account->balance_minor, account->debit_cap_minor, account->sequence,
                               consensus_.get_commit_id().index, find_earlier_balance(query)});
      });
}

std::optional<EarlierBalance> Queries::find_earlier_balance(const BalanceQuery& query) {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (query.earlier_index == 0 || query.earlier_index > commit_index ||
      scan_repayment_index_ > commit_index + max_scan_debt)
    return std::nullopt;
  const uint64_t entry_count = std::min(commit_index - query.earlier_index, RecentMovements::max_entry_count);
  scan_repayment_index_ = std::max(scan_repayment_index_, commit_index) + entry_count / max_scans_per_entry;
  const auto account = ledger_.find_earlier_account(query.account, query.currency, query.earlier_index);
  return account ? std::optional(EarlierBalance{account->balance_minor, account->sequence}) : std::nullopt;
}

bool Queries::can_answer_final_status(const StatusQuery& query) const {
  return consensus_.can_answer() && consensus_.get_commit_id().index >= query.min_commit_index;
}

void Queries::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  if (std::holds_alternative<EntryId>(query.key))
    return read_entry_status(std::move(query), std::move(callback));
  const auto read = std::make_shared<ReferenceRead>(ReferenceRead{std::move(query), std::move(callback)});
  resolve_reference(read);
}

void Queries::find_first_use(const SharedRead& read, std::optional<EntryId> retained_id) {
  if (frame_log_.get_format_version() < format_version_4)
    return read->callback(
        Error(ErrorCode::unavailable, "first_use needs format version 4, which is not active yet"));
  const ReferenceKey& key = read->get_key();
  ReferenceSearch search{
      .member = key.member, .reference = key.reference, .any_spelling = true, .is_first_use = true};
  if (retained_id && retained_id->index <= read->commit_index) search.known_use_index = retained_id->index;
  receipt_lookup_.find_reference(read->query.caller_name, std::move(search),
                                 [read](Result<std::optional<ReceiptRange>> result) {
                                   if (const auto* error = std::get_if<Error>(&result))
                                     return read->callback(*error);
                                   if (auto& receipt = std::get<std::optional<ReceiptRange>>(result))
                                     return read->answer_with_receipt(std::move(*receipt));
                                   read->callback(StatusAnswer{.commit_index = read->commit_index});
                                 });
}

std::optional<LogIndex> Queries::find_recent_use(const ReferenceKey& key) const {
  BatchLookup empty_lookup = look_up_reference(nullptr, key.member, key.reference);
  empty_lookup.source = ledger_.get_stored_references();
  const std::optional<LogIndex> index =
      try_lookup([&] {
        return ledger_.find_reference(key.member, key.reference, empty_lookup);
      }).value_or(std::nullopt);
  return index <= consensus_.get_commit_id().index || is_single_use(key) ? index : std::nullopt;
}

bool Queries::is_single_use(const ReferenceKey& key) const {
  return frame_log_.get_format_version() >= format_version_4 && is_uuid(normalize_reference(key.reference));
}

bool Queries::is_unused(const ReferenceRead& read) const {
  const ReferenceKey& key = read.get_key();
  if (ledger_.get_key_import().lacks_keys() && is_single_use(key)) return false;
  return frame_log_.get_format_version() >= format_version_4 &&
         read.lookup.source == ledger_.get_stored_references() && read.lookup.stored_keys.names.empty() &&
         !ledger_.find_key_in_memory(KeySet::names,
                                     compute_permanent_reference_key(key.member, key.reference));
}

bool Queries::needs_lookup(const ReferenceRead& read) const {
  return read.lookup.source != ledger_.get_stored_references() && !precedes_window(read.get_key()) &&
         !find_recent_use(read.get_key());
}

void Queries::look_up_stored_reference(const SharedRead& read) {
  using Lookup = std::optional<BatchLookup>;
  const ReferenceKey& key = read->get_key();
  history_queries_.run_query<Lookup>(
      read->query.caller_name, 0,
      [key, stored = ledger_.get_stored_references()](const History&) {
        return try_lookup([&] {
          BatchLookup lookup = look_up_reference(stored, key.member, key.reference);
          const PermanentKey name = compute_permanent_reference_key(key.member, key.reference);
          if (stored != nullptr) lookup.stored_keys.names = stored->find_keys(KeySet::names, {&name, 1});
          return lookup;
        });
      },
      [this, read](Result<Lookup> result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        auto& lookup = std::get<Lookup>(result);
        if (!lookup) return read->callback(create_repair_error());
        read->lookup = std::move(*lookup);
        resolve_reference(read);
      });
}

void Queries::read_entry_status(StatusQuery query, Callback<StatusAnswer> callback) {
  const EntryId id = std::get<EntryId>(query.key);
  auto answer_query = [this, id, query, callback = std::move(callback)](const std::optional<Error>& error) {
    if (error) return callback(*error);
    answer_entry_status(id, consensus_.get_commit_id().index, query, callback);
  };
  if (can_answer_final_status(query)) {
    const EntryStatus status = consensus_.get_entry_status(id);
    if (status == EntryStatus::committed || status == EntryStatus::invalid) return answer_query(std::nullopt);
  }
  read_barrier_.wait_for_barrier(query.min_commit_index, std::move(answer_query));
}

bool Queries::precedes_window(const ReferenceKey& key) const {
  return get_created_at_range(key).max_time < ledger_.get_committed_retention_horizon();
}

Result<std::optional<EntryId>> Queries::find_retained_entry(const ReferenceRead& read) const {
  const ReferenceKey& key = read.get_key();
  // A reference may have been reused since then.
  if (precedes_window(key)) return std::optional<EntryId>();
  if (const auto recent_index = find_recent_use(key))
    return std::optional(consensus_.get_terms().get_entry_id(*recent_index));
  const auto index =
      try_lookup([&] { return ledger_.find_reference(key.member, key.reference, read.lookup); });
  if (!index) return create_repair_error();
  return *index ? std::optional(consensus_.get_terms().get_entry_id(**index)) : std::nullopt;
}

// A time or a date names its first match, so only the absence of one needs a barrier.
void Queries::resolve_reference(const SharedRead& read) {
  if (needs_lookup(*read)) return look_up_stored_reference(read);
  if (read->query.first_use || !can_answer_final_status(read->query)) return resolve_after_barrier(read);
  if (!has_time(read->get_key())) return resolve_latest_use(read);
  const auto entry = find_retained_entry(*read);
  if (const auto* error = std::get_if<Error>(&entry)) return read->callback(*error);
  read->capture_state(consensus_, ledger_);
  find_committed_match(read, std::get<0>(entry), [this, read] { resolve_after_barrier(read); });
}

void Queries::resolve_latest_use(const SharedRead& read) {
  if (!read->query.allow_stale_absence) return resolve_after_barrier(read);
  const auto entry = find_retained_entry(*read);
  if (const auto* error = std::get_if<Error>(&entry)) return read->callback(*error);
  if (std::get<0>(entry)) return resolve_after_barrier(read);
  read->capture_state(consensus_, ledger_);
  find_committed_match(read, std::nullopt,
                       [read] { read->callback(StatusAnswer{.commit_index = read->commit_index}); });
}

void Queries::resolve_after_barrier(const SharedRead& read) {
  read_barrier_.wait_for_barrier(read->query.min_commit_index,
                                 [this, read](const std::optional<Error>& error) {
                                   if (error) return read->callback(*error);
                                   resolve_current_reference(read);
                                 });
}

// The answer for the case that nothing has committed is fixed here, while the barrier holds.
void Queries::resolve_current_reference(const SharedRead& read) {
  if (needs_lookup(*read)) return look_up_stored_reference(read);
  const ReferenceKey& key = read->get_key();
  read->has_passed_barrier = true;
  read->capture_state(consensus_, ledger_);
  const auto entry = find_retained_entry(*read);
  if (const auto* error = std::get_if<Error>(&entry)) return read->callback(*error);
  const std::optional<EntryId> id = std::get<0>(entry);
  if (read->query.first_use) return find_first_use(read, id);
  StatusAnswer answer{.commit_index = read->commit_index};
  std::optional<Error> expiry_error;
  if (id && id->index > answer.commit_index) {
    const LogFrame& frame = *frame_log_.find_frame(id->index);
    if (matches_time(key, frame.leaves->get_leaf(id->index - frame.frame->header.first_index))) {
      answer.status = to_transfer_status(consensus_.get_entry_status(*id));
      answer.id = id;
      if (!has_time(key)) read->callback = add_pending_reuse_index(id->index, std::move(read->callback));
    }
  } else if (key.created_at && precedes_window(key)) {
    answer.status = TransferStatus::expired;
    expiry_error = expiry_guard_.find_early_expiry_error(*key.created_at);
  }
  auto find_match = [this, read, id, answer,
                     expiry_error](const std::optional<ReceiptRange>& conflicting_use) {
    find_committed_match(read, id, [read, answer, expiry_error, conflicting_use] {
      if (conflicting_use) return read->answer_with_receipt(*conflicting_use);
      if (expiry_error) return read->callback(*expiry_error);
      read->callback(answer);
    });
  };
  const bool has_committed_use = id && id->index <= answer.commit_index;
  // Members poll their open transfers most under overload, so those need no search of the history.
  const bool has_no_earlier_use = id ? !has_committed_use && is_single_use(key) : is_unused(*read);
  if (!key.created_at || has_no_earlier_use) return find_match(std::nullopt);
  TimeRange range{1, all_times.max_time};
  // A committed use from the horizon on would be retained.
  if (!has_committed_use && !precedes_window(key)) range.max_time = ledger_.get_retention_horizon();
  const auto search_conflicts = [this, read, range, find_match] {
    find_conflicting_use(read, range, find_match);
  };
  // A transfer that has committed during the barrier needs no search.
  if (has_committed_use) return find_committed_match(read, id, search_conflicts);
  search_conflicts();
}

void Queries::find_conflicting_use(const SharedRead& read, TimeRange range,
                                   std::function<void(std::optional<ReceiptRange>)> handle_result) {
  const ReferenceKey& key = read->get_key();
  const Timestamp created_at = std::min(key.created_at.value_or(0), max_timestamp);
  const std::string failure =
      describe_failure([&] { windows_.update_from(ledger_.get_committed_configuration_state()->history); });
  if (!failure.empty()) return read->callback(Error(ErrorCode::unavailable, failure));
  const Timestamp length = windows_.get_max_window_length();
  // A UUID names one payment at any age. A later use must not change `expired`, so it counts only in a
  // window.
  const bool is_unique = is_uuid(normalize_reference(key.reference));
  if (!is_unique) range.min_time = std::max(range.min_time + length, created_at) - length;
  range.max_time = std::min<Timestamp>(range.max_time, created_at + length + max_clock_skew.count());
  if (range.min_time > range.max_time) return handle_result(std::nullopt);
  receipt_lookup_.find_reference(
      read->query.caller_name, {key.member, key.reference, range},
      [this, read, created_at, range, is_unique,
       handle_result = std::move(handle_result)](Result<std::optional<ReceiptRange>> result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        auto& receipt = std::get<std::optional<ReceiptRange>>(result);
        if (!receipt) return handle_result(std::nullopt);
        const Leaf leaf = parse_leaf(receipt->leaves.get_leaf(0));
        const auto& transfer = std::get<TransferBody>(leaf.body);
        if (transfer.result.outcome == Outcome::duplicate) return handle_result(std::nullopt);
        if (is_unique && transfer.fields.created_at <= created_at) return handle_result(std::move(receipt));
        if (const auto index = windows_.find_undated_change(leaf, created_at))
          return date_window_change(read, *index,
                                    [=, this] { find_conflicting_use(read, range, handle_result); });
        if (windows_.is_conflicting_use(leaf, created_at)) return handle_result(std::move(receipt));
        find_conflicting_use(read, {transfer.fields.created_at + 1, range.max_time}, handle_result);
      });
}

void Queries::date_window_change(const SharedRead& read, LogIndex governance_index,
                                 std::function<void()> continue_read) {
  history_queries_.run_query<ChangeTimes>(
      read->query.caller_name, read->commit_index,
      [governance_index](const History& history) { return read_change_times(history, governance_index); },
      [=, this, continue_read = std::move(continue_read)](const Result<ChangeTimes>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        windows_.set_change_times(governance_index, std::get<ChangeTimes>(result));
        continue_read();
      });
}

void Queries::find_committed_match(const SharedRead& read, std::optional<EntryId> retained_id,
                                   std::function<void()> handle_absence) {
  const ReferenceKey& key = read->get_key();
  const bool is_committed = retained_id && retained_id->index <= read->commit_index;
  if (is_committed && !has_time(key))
    return answer_entry_status(*retained_id, read->commit_index, read->query, read->callback);
  if (get_created_at_range(key).min_time < read->horizon)
    return search_history(read, std::move(handle_absence));
  // Inside the duplicate window, only a duplicate_of under an earlier reference has no retained record.
  if (!retained_id && has_time(key) && read->has_passed_barrier &&
      frame_log_.get_format_version() >= format_version_4 && !is_unused(*read))
    return search_history(read, std::move(handle_absence));
  if (!is_committed) return handle_absence();
  receipt_lookup_.read_receipts(
      read->query.caller_name, retained_id->index, 1,
      [this, read, handle_absence = std::move(handle_absence)](Result<ReceiptRange> result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        auto& receipt = std::get<ReceiptRange>(result);
        // If the original has another time, one of its rejected duplicates may match.
        if (!matches_time(read->get_key(), receipt.leaves.get_leaf(0)))
          return search_history(read, handle_absence);
        read->answer_with_receipt(std::move(receipt));
      });
}

void Queries::search_history(const SharedRead& read, std::function<void()> handle_absence) {
  auto handle_result =
      [this, read, handle_absence = std::move(handle_absence)](Result<std::optional<ReceiptRange>> result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        auto& receipt = std::get<std::optional<ReceiptRange>>(result);
        if (!receipt) return handle_absence();
        if (!has_time(read->get_key()) && !read->has_passed_barrier) return resolve_after_barrier(read);
        const ExecutionResult execution =
            std::get<TransferBody>(parse_leaf(receipt->leaves.get_leaf(0)).body).result;
        if (execution.outcome != Outcome::duplicate) return read->answer_with_receipt(std::move(*receipt));
        // A later use on the same date takes precedence over a rejected duplicate.
        if (!read->get_key().created_at && !read->has_passed_barrier) return handle_absence();
        answer_with_original(read, std::move(*receipt), execution.detail);
      };
  const ReferenceKey& key = read->get_key();
  ReferenceSearch search{key.member, key.reference, get_created_at_range(key)};
  // The caller has found no committed use inside the window.
  if (!has_time(key)) search.created_at.max_time = read->horizon - 1;
  // A reset may have lowered the horizon during the read.
  if (search.created_at.max_time < std::min(read->horizon, ledger_.get_committed_retention_horizon())) {
    receipt_lookup_.search_history(read->query.caller_name, std::move(search), std::move(handle_result));
  } else {
    receipt_lookup_.find_reference(read->query.caller_name, std::move(search), std::move(handle_result));
  }
}

// The sender of a duplicate_of can name any entry, which the caller may not be allowed to read.
void Queries::answer_with_original(const SharedRead& read, ReceiptRange duplicate, LogIndex original_index) {
  if (original_index == 0) return read->answer_with_receipt(std::move(duplicate));
  receipt_lookup_.read_receipts(read->query.caller_name, original_index, 1,
                                [read, duplicate = std::move(duplicate)](const Result<ReceiptRange>& result) {
                                  if (const auto* error = std::get_if<Error>(&result))
                                    return read->callback(*error);
                                  const auto& original = std::get<ReceiptRange>(result);
                                  const Leaf leaf = parse_leaf(original.leaves.get_leaf(0));
                                  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
                                  const ReferenceKey& key = read->get_key();
                                  const bool has_reference =
                                      transfer != nullptr && transfer->fields.member == key.member &&
                                      is_same_reference(transfer->fields.reference, key.reference);
                                  read->answer_with_receipt(has_reference ? original : duplicate);
                                });
}

bool Queries::is_resume_id(EntryId id) const {
  if (std::ranges::count(consensus_.get_resume_ids(), id) == 0) return false;
  const ConfigurationHistory& history = ledger_.get_committed_configuration_state()->history;
  return std::ranges::count(list_recoveries(history), id, &Recovery::resume_id) > 0;
}

void Queries::answer_entry_status(EntryId id, LogIndex commit_index, const StatusQuery& query,
                                  const Callback<StatusAnswer>& callback) {
  StatusAnswer answer{
      .status = to_transfer_status(consensus_.get_entry_status(id)), .id = id, .commit_index = commit_index};
  if (is_resume_id(id)) answer.status = TransferStatus::invalid;
  if (answer.status != TransferStatus::committed || !query.include_receipt)
    return callback(std::move(answer));
  receipt_lookup_.read_receipts(query.caller_name, id.index, 1,
                                [answer, callback](Result<ReceiptRange> receipt) mutable {
                                  if (const auto* error = std::get_if<Error>(&receipt))
                                    return callback(*error);
                                  answer.receipt = std::get<ReceiptRange>(std::move(receipt));
                                  callback(std::move(answer));
                                });
}

}  // namespace lemark
