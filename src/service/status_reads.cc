#include "service/status_reads.h"

#include "api/reference.h"

namespace lemark {
namespace {

Timestamp get_created_at(const StatusAnswer& answer) {
  return std::get<TransferBody>(parse_leaf(answer.receipt.value().leaves.get_leaf(0)).body).fields.created_at;
}

bool has_status(const Result<StatusAnswer>& result, TransferStatus status) {
  const auto* answer = std::get_if<StatusAnswer>(&result);
  return answer != nullptr && answer->status == status;
}

// Returns the index of `selected` if it is pending, or else that of a pending reuse, or 0. The read of one
// spelling can find an entry in another, so even a reuse beside `selected` may have another spelling.
LogIndex find_pending_index(const Result<StatusAnswer>& selected,
                            std::span<const Result<StatusAnswer>> results) {
  const auto* answer = std::get_if<StatusAnswer>(&selected);
  if (answer == nullptr) return 0;
  if (answer->status == TransferStatus::pending) return answer->id.value().index;
  LogIndex index = 0;
  for (const Result<StatusAnswer>& result : results) {
    const auto* other = std::get_if<StatusAnswer>(&result);
    if (other != nullptr) index = std::max(index, other->pending_reuse_index);
  }
  return index;
}

}  // namespace

struct StatusReads::Read {
  StatusQuery query;
  Callback<StatusAnswer> callback;
  std::string normalized_reference;
  StatusAnswer own_answer;  // For the spelling of the query.
  std::vector<Result<StatusAnswer>> results;
  size_t remaining_count = 0;
  bool is_repeated = false;

  const ReferenceKey& get_key() const { return std::get<ReferenceKey>(query.key); }
  bool has_time() const { return get_key().created_at || get_key().created_day; }
};

void StatusReads::read_one_spelling(StatusQuery query, Callback<StatusAnswer> callback) {
  callback = answer_gate_.guard_callback(query, std::move(callback));
  queries_.read_status(std::move(query), std::move(callback));
}

void StatusReads::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  std::string reference =
      key != nullptr && query.any_spelling && !query.first_use ? normalize_reference(key->reference) : "";
  if (reference.empty()) return read_one_spelling(std::move(query), std::move(callback));
  start_read(std::make_shared<Read>(Read{std::move(query), std::move(callback), std::move(reference)}));
}

void StatusReads::start_read(const SharedRead& read) {
  read_one_spelling(read->query, [this, read](Result<StatusAnswer> result) {
    if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
    read->own_answer = std::get<StatusAnswer>(std::move(result));
    knows_spellings(*read) ? read_spellings(read) : wait_for_spellings(read);
  });
}

bool StatusReads::knows_spellings(const Read& read) const {
  const std::string& member = read.get_key().member;
  const LogIndex known_index = spellings_.get_known_index(member);
  return known_index >= read.own_answer.commit_index ||
         (known_index >= ledger_.get_variant_base_index() &&
          !ledger_.has_variant_after(member, read.normalized_reference, known_index));
}

void StatusReads::wait_for_spellings(const SharedRead& read) {
  history_queries_.run_query<bool>(
      read->query.caller_name, read->own_answer.commit_index, [](const History&) { return true; },
      [this, read](const Result<bool>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return read->callback(*error);
        if (knows_spellings(*read) || can_answer_without_spellings(*read)) return read_spellings(read);
        read->callback(Error(ErrorCode::unavailable, "this replica is still reading the history"));
      });
}

// A client pays after `expired` and `unknown`, and in the spelling of a reusable reference's latest use. Lost
// history must not hide the receipts that remain.
bool StatusReads::can_answer_without_spellings(const Read& read) const {
  const TransferStatus status = read.own_answer.status;
  if (read.has_time()) return status == TransferStatus::committed;
  return status == TransferStatus::committed &&
         (is_uuid(read.normalized_reference) || history_indexer_.get_status().lacks_entries());
}

void StatusReads::read_spellings(const SharedRead& read) {
  const ReferenceKey& key = read->get_key();
  std::vector<std::string> spellings = spellings_.list_spellings(key.member, read->normalized_reference);
  spellings.insert(spellings.begin(), read->normalized_reference);
  std::erase(spellings, key.reference);
  if (spellings.empty()) return read->callback(std::move(read->own_answer));
  // The selection needs the leaf of each committed answer.
  const bool lacks_receipt =
      read->own_answer.status == TransferStatus::committed && !read->own_answer.receipt;
  if (lacks_receipt) {
    spellings.insert(spellings.begin(), key.reference);
  } else {
    read->results.emplace_back(read->own_answer);
  }
  size_t position = read->results.size();
  read->results.resize(position + spellings.size());
  read->remaining_count = spellings.size();
  for (std::string& spelling : spellings) {
    StatusQuery query = read->query;
    std::get<ReferenceKey>(query.key).reference = std::move(spelling);
    query.include_receipt = true;
    query.min_commit_index = std::max(query.min_commit_index, read->own_answer.commit_index);
    read_one_spelling(std::move(query), [this, read, position = position++](Result<StatusAnswer> result) {
      read->results[position] = std::move(result);
      if (--read->remaining_count == 0) finish_read(*read);
    });
  }
}

// While one spelling is committed and another is pending, neither is a safe answer: `pending` would follow
// `committed`, and a retry in the committed spelling would pay in addition to the pending transfer.
void StatusReads::finish_read(Read& read) {
  const bool has_committed_use = std::ranges::any_of(
      read.results, [](const auto& result) { return has_status(result, TransferStatus::committed); });
  Result<StatusAnswer> result = select_answer(read);
  const LogIndex pending_index = find_pending_index(result, read.results);
  if (!has_committed_use || pending_index == 0) return read.callback(std::move(result));
  if (read.is_repeated)
    return read.callback(Error(ErrorCode::unavailable, "the reference is being reused in another spelling"));
  repeat_read(read, pending_index);
}

void StatusReads::repeat_read(Read& read, LogIndex min_commit_index) {
  auto callback = [callback = std::move(read.callback)](Result<StatusAnswer> result) {
    // A disaster recovery can revoke min_commit_index, which is not the caller's argument.
    const auto* error = std::get_if<Error>(&result);
    if (error != nullptr && error->get_code() == ErrorCode::invalid_argument)
      return callback(Error(ErrorCode::unavailable, "a reuse of the reference has not committed"));
    callback(std::move(result));
  };
  const auto repeated =
      std::make_shared<Read>(Read{read.query, std::move(callback), read.normalized_reference});
  repeated->query.min_commit_index = min_commit_index;
  repeated->is_repeated = true;
  start_read(repeated);
}

// The first result is for the spelling of the query, and wins a tie.
Result<StatusAnswer> StatusReads::select_answer(Read& read) const {
  const ReferenceKey& key = read.get_key();
  const auto is_decisive = [&](const StatusAnswer& answer, bool is_own) {
    if (answer.status != TransferStatus::committed) return false;
    if (read.has_time()) return !key.created_at || get_created_at(answer) == key.created_at;
    return is_uuid(read.normalized_reference) ||
           (is_own && get_created_at(answer) >= ledger_.get_committed_retention_horizon());
  };
  const auto compute_rank = [&](const StatusAnswer& answer) {
    return std::tuple(answer.status == TransferStatus::pending, answer.status == TransferStatus::committed,
                      answer.id && !read.has_time() ? answer.id->index : 0);
  };
  StatusAnswer* selected = nullptr;
  const Error* error = nullptr;
  for (Result<StatusAnswer>& result : read.results) {
    auto* answer = std::get_if<StatusAnswer>(&result);
    if (answer == nullptr) {
      error = &std::get<Error>(result);
    } else if (error == nullptr && is_decisive(*answer, selected == nullptr)) {
      selected = answer;
      break;
    } else if (selected == nullptr || compute_rank(*answer) > compute_rank(*selected)) {
      selected = answer;
    }
  }
  if (error != nullptr) return *error;
  if (!read.query.include_receipt) selected->receipt.reset();
  return std::move(*selected);
}

}  // namespace lemark
