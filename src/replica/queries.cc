#include "replica/queries.h"

#include "replica/read_barrier.h"
#include "replica/receipt_lookup.h"

namespace lemark {
namespace {

constexpr uint64_t microseconds_per_day = Duration(std::chrono::days(1)).count();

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

}  // namespace

void Queries::read_balance(BalanceQuery query, Callback<BalanceAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  context_.read_barrier->wait_for_barrier(
      min_commit_index,
      [this, query = std::move(query), callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        context_.consensus.answer_read();
        const auto account = context_.ledger.find_committed_account(query.account, query.currency);
        if (!account) {
          return callback(Error(ErrorCode::not_found,
                                fmt::format("there is no account {} in {}", query.account, query.currency)));
        }
        callback(BalanceAnswer{account->balance_minor, account->debit_cap_minor, account->sequence,
                               context_.consensus.get_commit_id().index});
      });
}

bool Queries::can_answer_final_status(const StatusQuery& query) const {
  const Consensus& consensus = context_.consensus;
  return consensus.can_answer() && consensus.get_commit_id().index >= query.min_commit_index;
}

bool Queries::precedes_window(const ReferenceKey& key) const {
  return get_created_at_range(key).max_time < context_.ledger.get_committed_retention_horizon();
}

Result<std::optional<EntryId>> Queries::find_entry(const StatusQuery& query,
                                                   const BatchLookup& lookup) const {
  if (const auto* id = std::get_if<EntryId>(&query.key)) return std::optional(*id);
  const auto& key = std::get<ReferenceKey>(query.key);
  // A reference may have been reused since then.
  if (precedes_window(key)) return std::optional<EntryId>();
  const auto index =
      try_lookup([&] { return context_.ledger.find_reference(key.member, key.reference, lookup); });
  if (!index) return create_repair_error();
  return *index ? std::optional(context_.consensus.get_terms().get_entry_id(**index)) : std::nullopt;
}

void Queries::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  const auto* reference = std::get_if<ReferenceKey>(&query.key);
  // A date or a time names its first match, so the part before the window is searched first.
  if (reference != nullptr && (reference->created_at || reference->created_day) &&
      get_created_at_range(*reference).min_time < context_.ledger.get_committed_retention_horizon()) {
    return read_old_status(std::move(query), std::move(callback));
  }
  read_recent_status(std::move(query), std::move(callback));
}

void Queries::read_recent_status(StatusQuery query, Callback<StatusAnswer> callback) {
  const auto* reference = std::get_if<ReferenceKey>(&query.key);
  const SharedStoredReferences& stored = context_.ledger.get_stored_references();
  if (stored == nullptr || reference == nullptr || precedes_window(*reference)) {
    return resolve_status(std::move(query), {}, std::move(callback));
  }
  context_.submit_job(
      Lane::history,
      [this, stored, query = std::move(query), callback = std::move(callback)]() -> Completion {
        const auto& key = std::get<ReferenceKey>(query.key);
        return [this, query, callback,
                lookup = try_lookup([&] { return look_up_reference(stored, key.member, key.reference); })] {
          if (!lookup) return callback(create_repair_error());
          resolve_status(query, *lookup, callback);
        };
      });
}

// A transfer that history holds is committed, so only its absence needs a barrier.
void Queries::read_old_status(StatusQuery query, Callback<StatusAnswer> callback) {
  if (!can_answer_final_status(query)) {
    return read_recent_status(std::move(query), std::move(callback));
  }
  search_history(query, callback, [this, query, callback] { read_recent_status(query, callback); });
}

void Queries::resolve_status(StatusQuery query, const BatchLookup& lookup, Callback<StatusAnswer> callback) {
  const Consensus& consensus = context_.consensus;
  const LogIndex min_commit_index = query.min_commit_index;
  if (can_answer_final_status(query)) {
    const auto entry = find_entry(query, lookup);
    if (const auto* error = std::get_if<Error>(&entry)) return callback(*error);
    const std::optional<EntryId> id = std::get<0>(entry);
    const EntryStatus status = id ? consensus.get_entry_status(*id) : EntryStatus::unknown;
    if (status == EntryStatus::committed ||
        (status == EntryStatus::invalid && std::holds_alternative<EntryId>(query.key))) {
      return answer_entry_status(*id, query.include_receipt, callback);
    }
  }
  context_.read_barrier->wait_for_barrier(
      min_commit_index, [this, lookup, query = std::move(query),
                         callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        const auto entry = find_entry(query, lookup);
        if (const auto* lookup_error = std::get_if<Error>(&entry)) return callback(*lookup_error);
        if (const auto id = std::get<0>(entry))
          return answer_entry_status(*id, query.include_receipt, callback);
        answer_from_history(query, callback);
      });
}

void Queries::answer_entry_status(EntryId id, bool include_receipt, const Callback<StatusAnswer>& callback) {
  StatusAnswer answer{.status = to_transfer_status(context_.consensus.answer_status(id)),
                      .id = id,
                      .commit_index = context_.consensus.get_commit_id().index};
  if (answer.status != TransferStatus::committed || !include_receipt) return callback(std::move(answer));
  context_.receipt_lookup->read_receipts(id.index, 1,
                                         [answer, callback](Result<ReceiptRange> receipt) mutable {
                                           if (const auto* error = std::get_if<Error>(&receipt))
                                             return callback(*error);
                                           answer.receipt = std::get<ReceiptRange>(std::move(receipt));
                                           callback(std::move(answer));
                                         });
}

void Queries::answer_from_history(const StatusQuery& query, const Callback<StatusAnswer>& callback) {
  context_.consensus.answer_read();
  const auto& key = std::get<ReferenceKey>(query.key);
  StatusAnswer answer{.commit_index = context_.consensus.get_commit_id().index};
  // A transfer inside the duplicate window is retained, so its absence needs no search.
  if (get_created_at_range(key).min_time >= context_.ledger.get_committed_retention_horizon()) {
    return callback(std::move(answer));
  }
  if (key.created_at) answer.status = TransferStatus::expired;
  search_history(query, callback, [this, key, answer, callback] {
    if (answer.status == TransferStatus::expired) {
      context_.receipt_lookup->record_expiry(key.member, key.reference, key.created_at.value_or(0));
    }
    callback(answer);
  });
}

void Queries::search_history(const StatusQuery& query, const Callback<StatusAnswer>& callback,
                             std::function<void()> handle_absence) {
  const auto& key = std::get<ReferenceKey>(query.key);
  TimeRange created_at = get_created_at_range(key);
  created_at.max_time = std::min(created_at.max_time, context_.ledger.get_committed_retention_horizon() - 1);
  context_.receipt_lookup->search_history(
      {key.member, key.reference, created_at},
      [this, callback, handle_absence = std::move(handle_absence),
       include_receipt = query.include_receipt](Result<std::optional<ReceiptRange>> result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        auto& receipt = std::get<std::optional<ReceiptRange>>(result);
        if (!receipt) return handle_absence();
        const Leaf leaf = parse_leaf(receipt->leaves.get_leaf(0));
        // As inside the window, the status of a reference is that of its original.
        const ExecutionResult& execution = std::get<TransferBody>(leaf.body).result;
        if (execution.outcome == Outcome::duplicate) {
          return answer_entry_status(context_.consensus.get_terms().get_entry_id(execution.detail),
                                     include_receipt, callback);
        }
        StatusAnswer answer{TransferStatus::committed, leaf.id, {}, context_.consensus.get_commit_id().index};
        if (include_receipt) answer.receipt = std::move(receipt);
        callback(std::move(answer));
      });
}

}  // namespace lemark
