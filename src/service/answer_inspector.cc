#include "service/answer_inspector.h"

#include <algorithm>

#include "api/reference.h"
#include "common/codec.h"
#include "io/checksum.h"

namespace lemark {
namespace {

constexpr LogIndex feed_sample_entry_count = 16;

const TransferFields* find_fields(const Leaf& leaf) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  return body != nullptr ? &body->fields : nullptr;
}

bool has_identity(const Leaf& leaf, std::string_view member, std::string_view reference) {
  const TransferFields* fields = find_fields(leaf);
  return fields != nullptr && fields->member == member && is_same_reference(fields->reference, reference);
}

// A retry is recognised by a short hash, so its member could give it other content than the original has.
bool is_leaf_of_item(const Leaf& leaf, const SignedBatch& batch, size_t offset, bool is_replay) {
  if (offset >= batch.items.size()) return false;
  const TransferFields& fields = batch.items[offset].fields;
  return has_identity(leaf, fields.member, fields.reference) && (is_replay || *find_fields(leaf) == fields);
}

bool has_time_of_key(const Leaf& leaf, const ReferenceKey& key) {
  const TransferFields* fields = find_fields(leaf);
  if (fields == nullptr) return false;
  if (key.created_at) return fields->created_at == key.created_at;
  return Duration(fields->created_at) / std::chrono::days(1) == key.created_day;
}

// `is_requested` takes each leaf of `range` and its offset there.
void add_summary(ReceiptSummaries& summaries, const ReceiptRange& range, const auto& is_requested) {
  ReceiptSummary summary =
      summarize_certificate(range.certificate ? range.certificate : std::make_shared<CommitCertificate>());
  summary.last_index = range.first_index + range.leaves.size() - 1;
  try {
    verify_receipt_range(range);
    for (size_t offset = 0; offset < range.leaves.size(); ++offset)
      summary.matches_request &= is_requested(parse_leaf(range.leaves.get_leaf(offset)), offset);
  } catch (const Error&) {
    summary.proves_root = false;
  }
  if (summaries.empty() || !can_merge_summaries(summaries.back(), summary))
    return summaries.push_back(summary);
  summaries.back().last_index = std::max(summaries.back().last_index, summary.last_index);
}

}  // namespace

bool can_merge_summaries(const ReceiptSummary& left, const ReceiptSummary& right) {
  return left.proves_root == right.proves_root && left.matches_request == right.matches_request &&
         (left.certificate == right.certificate ||
          encode_fields(*left.certificate) == encode_fields(*right.certificate));
}

ReceiptSummary summarize_certificate(SharedCertificate certificate) {
  const LogIndex last_index = certificate->checkpoint.id.index;
  return {std::move(certificate), last_index};
}

ReceiptSummaries summarize_link(const ConfigurationHistory& configurations, std::string_view link) {
  if (!link.starts_with(receipt_header)) return {};  // Governors alone sign the link of a disaster recovery.
  try {
    return {summarize_certificate(
        std::make_shared<CommitCertificate>(verify_receipt(configurations, link).certificate))};
  } catch (const Error&) {
    return {{.certificate = std::make_shared<CommitCertificate>(), .proves_root = false}};
  }
}

ReceiptSummaries summarize_receipts(const SignedBatch& batch, const SubmitUpdate& update) {
  ReceiptSummaries summaries;
  for (const ReceiptRun& run : update.receipts) {
    add_summary(summaries, run.receipts, [&](const Leaf& leaf, size_t offset) {
      return is_leaf_of_item(leaf, batch, run.first_offset + offset, run.is_replay);
    });
  }
  return summaries;
}

ReceiptSummaries summarize_receipts(const StatusQuery& query, const StatusAnswer& answer) {
  ReceiptSummaries summaries;
  if (!answer.receipt) return summaries;
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  add_summary(summaries, *answer.receipt, [&](const Leaf& leaf, size_t) {
    const bool has_status =
        answer.payment_state ? is_opening_event(leaf) : answer.status == TransferStatus::committed;
    return has_status && leaf.id == answer.id &&
           (key == nullptr || has_identity(leaf, key->member, key->reference));
  });
  return summaries;
}

ReceiptSummaries summarize_receipts(const WatchQuery& query, const WatchAnswer& answer) {
  ReceiptSummaries summaries;
  LogIndex previous_index = query.cursor.value_or(0);
  for (const ReceiptRange& range : answer.ranges) {
    add_summary(summaries, range, [&](const Leaf& leaf, size_t) {
      return std::exchange(previous_index, leaf.id.index) < leaf.id.index &&
             leaf.id.index <= answer.next_cursor && is_in_feed(query, leaf);
    });
  }
  return summaries;
}

ReceiptSummaries summarize_receipts(const SignedTransferQuery& query, const SignedTransferAnswer& answer) {
  ReceiptSummaries summaries;
  add_summary(summaries, answer.receipt, [&](const Leaf& leaf, size_t) {
    const TransferFields* fields = find_fields(leaf);
    return leaf.id.index == query.index && fields != nullptr &&
           fields->payload_digest == compute_sha256({answer.payload});
  });
  return summaries;
}

uint64_t compute_trace_reference(std::string_view member, std::string_view reference, Timestamp created_at) {
  return compute_checksum(to_byte_view(reference), compute_checksum(to_byte_view(member), created_at)) | 1;
}

std::optional<Leaf> AnswerInspector::find_leaf(std::optional<LogIndex> index) const {
  if (!index) return std::nullopt;
  const LogFrame* frame = frame_log_.find_frame(*index);
  if (frame == nullptr) return std::nullopt;
  return parse_leaf(frame->leaves->get_leaf(*index - frame->frame->header.first_index));
}

QuerySummary AnswerInspector::summarize_answer(const BalanceQuery& query, const BalanceAnswer& answer) const {
  const AccountState account{answer.balance_minor, answer.debit_cap_minor, answer.sequence};
  return {answer.commit_index,
          ledger_.has_committed_account(answer.commit_index, query.account, query.currency, account)};
}

QuerySummary AnswerInspector::summarize_absence(const BalanceQuery& query, LogIndex commit_index) const {
  return {commit_index, ledger_.has_committed_account(commit_index, query.account, query.currency, {})};
}

QuerySummary AnswerInspector::summarize_absence(const SignedTransferQuery& query,
                                                LogIndex commit_index) const {
  const std::optional<Leaf> leaf = find_leaf(query.index);
  return {commit_index, query.index > commit_index || !leaf || !has_transfer_body(leaf->kind)};
}

QuerySummary AnswerInspector::summarize_answer(const StatusQuery& query, const StatusAnswer& answer) const {
  const bool is_committed = answer.status == TransferStatus::committed;
  if (const auto* id = std::get_if<EntryId>(&query.key)) {
    return {answer.commit_index, answer.id == *id && answer.status != TransferStatus::expired,
            !is_committed && answer.status != TransferStatus::invalid};
  }
  // A reference without a time names its latest use, which a later commit can change.
  const auto& key = std::get<ReferenceKey>(query.key);
  const bool may_be_stale = key.created_at || key.created_day
                                ? is_committed
                                : query.allow_stale_absence && answer.status == TransferStatus::unknown;
  return {answer.commit_index, matches_ledger(key, query.first_use, answer), !may_be_stale};
}

bool AnswerInspector::matches_ledger(const ReferenceKey& key, bool is_first_use,
                                     const StatusAnswer& answer) const {
  const std::optional<Leaf> leaf = answer.id ? find_leaf(answer.id->index) : std::nullopt;
  if (leaf && leaf->id == answer.id && !has_identity(*leaf, key.member, key.reference)) return false;
  if (answer.payment_state) {
    if (answer.status != TransferStatus::pending || !answer.receipt) return false;
    const Leaf opening = parse_leaf(answer.receipt->leaves.get_leaf(0));
    return is_opening_event(opening) && opening.id.index <= answer.commit_index &&
           ledger_.find_committed_payment_state(*find_fields(opening)) == answer.payment_state;
  }
  const bool has_time = key.created_at || key.created_day;
  const auto use_index = ledger_.find_use_in_memory(key.member, key.reference, answer.commit_index);
  if (answer.status == TransferStatus::committed)
    return answer.id && (is_first_use ? answer.id->index <= use_index.value_or(UINT64_MAX)
                                      : has_time || answer.id->index >= use_index ||
                                            may_yield_to_earlier_use(key, *use_index, answer.commit_index));
  const std::optional<Leaf> use = find_leaf(use_index);
  if (has_time ? use && has_time_of_key(*use, key) : use_index.has_value()) return false;
  if (answer.status == TransferStatus::pending) return answer.id && answer.id->index > answer.commit_index;
  return answer.status == TransferStatus::unknown ||
         (answer.status == TransferStatus::expired && key.created_at);
}

// After the duplicate window, a rejected duplicate yields to any other entry of its reference, and a spelling
// that is not normalised yields to a retained use of the normalised one.
bool AnswerInspector::may_yield_to_earlier_use(const ReferenceKey& key, LogIndex use_index,
                                               LogIndex commit_index) const {
  if (ledger_.has_retained_use_in_memory(key.member, key.reference, commit_index)) return false;
  const std::optional<Leaf> use = find_leaf(use_index);
  const auto* transfer = use ? std::get_if<TransferBody>(&use->body) : nullptr;
  return transfer == nullptr || transfer->result.outcome == Outcome::duplicate ||
         !is_normalized_reference(key.reference);
}

bool AnswerInspector::omits_entry(const WatchQuery& query, const WatchAnswer& answer, LogIndex index) const {
  if (!query.cursor || index <= query.cursor || index > answer.next_cursor) return false;
  const auto get_end_index = [](const ReceiptRange& range) {
    return range.first_index + range.leaves.size();
  };
  const auto range = std::ranges::upper_bound(answer.ranges, index, {}, get_end_index);
  if (range != answer.ranges.end() && range->first_index <= index) return false;
  const std::optional<Leaf> leaf = find_leaf(index);
  return leaf && is_in_feed(query, *leaf);
}

QuerySummary AnswerInspector::summarize_answer(const WatchQuery& query, const WatchAnswer& answer) const {
  const LogIndex end_index =
      answer.ranges.empty() ? 0 : answer.ranges.back().first_index + answer.ranges.back().leaves.size();
  QuerySummary summary{answer.commit_index, answer.next_cursor <= answer.commit_index,
                       !is_page_final(query, answer.commit_index)};
  for (LogIndex offset = 0; offset < feed_sample_entry_count; ++offset) {
    for (const LogIndex index :
         {query.cursor.value_or(0) + 1 + offset, end_index + offset, answer.next_cursor - offset})
      summary.matches_ledger &= !omits_entry(query, answer, index);
  }
  return summary;
}

QuerySummary AnswerInspector::summarize_answer(const ConsistencyQuery& query,
                                               const ConsistencyAnswer& answer) const {
  const LogIndex certified_index = answer.certificate.checkpoint.id.index;
  QuerySummary summary{certified_index, answer.commit_index == certified_index};
  if (!query.old_checkpoint || !query.new_checkpoint) return summary;
  const uint64_t old_size = query.old_checkpoint->get_tree_size();
  const uint64_t new_size = query.new_checkpoint->get_tree_size();
  const MerkleTree& tree = ledger_.get_tree();
  summary.matches_ledger &= new_size <= certified_index + 1;
  if (old_size <= tree.get_base_size() || old_size > new_size || new_size > tree.get_size()) return summary;
  const NodeReader read_node = tree.get_node_reader();
  const auto verify_proof = [&] {
    verify_consistency(old_size, compute_root(read_node, old_size), new_size,
                       compute_root(read_node, new_size), answer.proof);
  };
  summary.matches_ledger &= describe_failure(verify_proof).empty();
  return summary;
}

PendingSummary AnswerInspector::summarize_run(const SignedBatch& batch, const PendingRun& run) const {
  const auto matches_item = [&](uint32_t offset) {
    const std::optional<Leaf> leaf = find_leaf(run.first_id.index + offset);
    return !leaf || is_leaf_of_item(*leaf, batch, run.first_offset + offset, run.is_replay);
  };
  return {run.first_id, run.first_id.index + run.count - 1,
          matches_item(0) && (run.count == 1 || matches_item(run.count - 1))};
}

bool AnswerInspector::has_executed(const TransferFields& fields, LogIndex max_index) const {
  const auto use = find_leaf(ledger_.find_use_in_memory(fields.member, fields.reference, max_index));
  return use && find_fields(*use) != nullptr && *find_fields(*use) == fields;
}

}  // namespace lemark
