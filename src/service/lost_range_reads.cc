#include "service/lost_range_reads.h"

#include "api/lost_entries.h"
#include "ledger/message_marker.h"

namespace lemark {
namespace {

using FoundReceipt = std::optional<ReceiptRange>;

const TransferFields& get_fields(const Leaf& leaf) { return std::get<TransferBody>(leaf.body).fields; }

// A record opens no account: it names a settlement account that a debit cap has opened, or no currency.
bool is_reconciliation_record(const Configuration& configuration, const TransferFields& fields) {
  if (fields.operation != Operation::open_account || fields.debtor_account != fields.member ||
      fields.reference.starts_with(marker_reference_prefix))
    return false;
  const MemberRecord* member = configuration.find_member(fields.member);
  return fields.currency == "XXX" ||
         (member != nullptr &&
          std::ranges::count(member->debit_caps, fields.currency, &DebitCap::currency) > 0);
}

Error create_listed_reference_error() {
  return {ErrorCode::unavailable,
          fmt::format("the reference never pays again, and has no status: `lemark reconcile` has listed it "
                      "among those that{}",
                      lost_entries_suffix)};
}

}  // namespace

void LostRangeReads::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  const std::vector<IndexRange>& ranges = history_.get_lost_ranges().get_signed_ranges();
  if (ranges.empty() || query.first_use || std::holds_alternative<EntryId>(query.key))
    return status_reads_.read_status(std::move(query), std::move(callback));
  auto handle_result = [this, query, last_lost_index = ranges.front().last_index,
                        callback = std::move(callback)](Result<StatusAnswer> result) {
    const auto& key = std::get<ReferenceKey>(query.key);
    if (const auto* error = std::get_if<Error>(&result))
      return is_lost_entries_error(*error) ? read_later_use(query, *error, callback) : callback(*error);
    const auto& answer = std::get<StatusAnswer>(result);
    if (answer.status != TransferStatus::committed || answer.id.value().index <= last_lost_index)
      return callback(std::move(result));
    if (!answer.receipt) {
      StatusQuery receipt_query = query;
      receipt_query.include_receipt = true;
      return read_status(std::move(receipt_query), callback);
    }
    const Leaf leaf = parse_leaf(answer.receipt->leaves.get_leaf(0));
    const TransferFields& fields = get_fields(leaf);
    if (key.created_at == fields.created_at ||
        !is_reconciliation_record(ledger_.get_committed_configuration_state()->history.get_latest(), fields))
      return callback(std::move(result));
    if (key.created_at || key.created_day) return callback(create_listed_reference_error());
    read_earlier_use(query, fields.created_at, callback);
  };
  status_reads_.read_status(std::move(query), std::move(handle_result));
}

void LostRangeReads::read_earlier_use(StatusQuery query, Timestamp record_time,
                                      Callback<StatusAnswer> callback) {
  const auto& key = std::get<ReferenceKey>(query.key);
  const ReferenceSearch search{.member = key.member,
                               .reference = key.reference,
                               .created_at = {0, record_time - 1},
                               .any_spelling = true};
  receipt_lookup_.find_reference(
      query.caller_name, search,
      [this, query, callback = std::move(callback)](const Result<FoundReceipt>& result) {
        const auto* error = std::get_if<Error>(&result);
        if (error != nullptr && !is_lost_entries_error(*error)) return callback(*error);
        if (error != nullptr || !std::get<FoundReceipt>(result))
          return callback(create_listed_reference_error());
        const Leaf leaf = parse_leaf(std::get<FoundReceipt>(result).value().leaves.get_leaf(0));
        const TransferFields& fields = get_fields(leaf);
        StatusQuery dated_query = query;
        dated_query.key =
            ReferenceKey{std::string(fields.member), std::string(fields.reference), fields.created_at};
        status_reads_.read_status(std::move(dated_query), callback);
      });
}

void LostRangeReads::read_later_use(StatusQuery query, const Error& loss, Callback<StatusAnswer> callback) {
  const auto& key = std::get<ReferenceKey>(query.key);
  if (key.created_day || !ledger_.has_queued_payments(key.member)) return callback(loss);
  ReferenceSearch search{key.member, key.reference};
  if (key.created_at) search.created_at = {*key.created_at, *key.created_at};
  const LogIndex min_index =
      key.created_at ? 0 : history_.get_lost_ranges().get_signed_ranges().back().last_index + 1;
  query.include_receipt = true;
  auto answer_query = [this, party = query.caller_name, search = std::move(search), loss, min_index,
                       callback = answer_gate_.guard_callback(query, std::move(callback))](
                          const std::optional<Error>& barrier_error) {
    if (barrier_error) return callback(*barrier_error);
    receipt_lookup_.find_reference(
        party, search, [=, commit_index = consensus_.get_commit_id().index](Result<FoundReceipt> result) {
          if (const auto* error = std::get_if<Error>(&result))
            return callback(is_lost_entries_error(*error) ? loss : *error);
          auto& receipt = std::get<FoundReceipt>(result);
          if (!receipt || receipt->first_index < min_index) return callback(loss);
          const Leaf leaf = parse_leaf(receipt->leaves.get_leaf(0));
          const auto& transfer = std::get<TransferBody>(leaf.body);
          if (transfer.result.outcome == Outcome::duplicate ||
              transfer.fields.operation != Operation::transfer)
            return callback(loss);
          const EntryId id = leaf.id;
          callback(StatusAnswer{TransferStatus::committed, id, std::move(receipt),
                                std::max(commit_index, id.index)});
        });
  };
  read_barrier_.wait_for_barrier(query.min_commit_index, std::move(answer_query));
}

}  // namespace lemark
