#include "service/receipt_lookup.h"

#include "ledger/permanent_keys.h"
#include "service/answer_inspector.h"

namespace lemark {

// After a restart, the history can be ahead of the commit index.
bool ReceiptLookup::can_issue_receipts(LogIndex last_index) const {
  return !consensus_.is_recovering() && last_index <= consensus_.get_commit_id().index;
}

std::optional<RecentReceipts> ReceiptLookup::open_recent_receipts(IndexRange range) {
  const SharedCertificate& certificate = log_.get_certificate();
  const LogFrame* first_frame = frame_log_.find_frame(range.first_index);
  if (!certificate || first_frame == nullptr || !can_issue_receipts(range.last_index)) return std::nullopt;
  const LogIndex start_index = first_frame->frame->header.first_index;
  std::vector<SharedHashedLeaves> frames;
  for (LogIndex index = start_index; index <= certificate->checkpoint.id.index;
       index += frames.back()->leaves.size()) {
    frames.push_back(frame_log_.find_frame(index)->hashed_leaves);
  }
  return RecentReceipts(build_frontier(ledger_.get_tree().get_node_reader(), start_index), std::move(frames),
                        range.last_index, certificate);
}

void ReceiptLookup::require_committed(const ReceiptRange& receipts) const {
  const LogIndex last_index = receipts.first_index + receipts.leaves.size() - 1;
  if (!can_issue_receipts(last_index)) {
    throw_error(ErrorCode::unavailable, "{} is recovering", format_replica_name(runtime_.get_self()));
  }
}

std::optional<LeafList> ReceiptLookup::copy_recent_leaves(IndexRange range) const {
  if (!log_.get_certificate() || range.first_index < ledger_.get_tree().get_base_size()) {
    return std::nullopt;
  }
  LeafList leaves;
  const size_t leaf_count = range.last_index - range.first_index + 1;
  leaves.reserve(leaf_count, leaf_count * typical_leaf_bytes);
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    const LogFrame* frame = frame_log_.find_frame(index);
    if (frame == nullptr) return std::nullopt;
    const FrameHeader& header = frame->frame->header;
    for (; index <= std::min(range.last_index, header.get_last_id().index); ++index) {
      leaves.append_encoded(frame->leaves->get_leaf(index - header.first_index));
    }
  }
  return leaves;
}

void ReceiptLookup::read_receipts(std::string_view party, LogIndex first_index, uint64_t max_count,
                                  Callback<ReceiptRange> callback) {
  if (first_index == 0) return callback(Error(ErrorCode::not_found, "the genesis entry has no receipt"));
  const LogIndex last_index = first_index + max_count - 1;
  if (auto leaves = copy_recent_leaves({first_index, last_index})) {
    const SharedCertificate& certificate = log_.get_certificate();
    MerkleProof proof = build_range_proof(ledger_.get_tree().get_node_reader(), first_index, max_count,
                                          certificate->checkpoint.get_tree_size());
    return callback(ReceiptRange{first_index, std::move(*leaves), std::move(proof), certificate});
  }
  history_queries_.run_query<ReceiptRange>(
      party, last_index,
      [=](const History& history) { return history.read_receipts(first_index, max_count); },
      std::move(callback));
}

void ReceiptLookup::find_reference(std::string_view party, ReferenceSearch search,
                                   Callback<std::optional<ReceiptRange>> callback,
                                   std::shared_ptr<std::atomic<Absence>> absence) {
  using Receipt = std::optional<ReceiptRange>;
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const PermanentKey key = compute_permanent_reference_key(search.member, search.reference);
  const auto is_unused = [key, stored = ledger_.get_stored_references(),
                          may_be_unused = frame_log_.get_format_version() >= format_version_4 &&
                                          !ledger_.find_key_in_memory(KeySet::names, key)] {
    if (!may_be_unused || stored == nullptr) return may_be_unused;
    const auto found_keys = try_lookup([&] { return stored->find_keys(KeySet::names, {&key, 1}); });
    return found_keys && found_keys->empty();
  };
  history_queries_.run_query<Receipt>(
      party, commit_index,
      [search = std::move(search), absence = std::move(absence), commit_index,
       is_unused](const History& history) {
        LogIndex covered_index = commit_index;
        Receipt receipt = is_unused() ? std::nullopt : history.find_reference(search, &covered_index);
        if (receipt) return receipt;
        if (absence) {
          *absence = covered_index < commit_index ? Absence::incomplete : Absence::complete;
        } else if (covered_index < commit_index) {
          throw_error(ErrorCode::unavailable, "the search of the history omitted entry {}",
                      covered_index + 1);
        }
        return receipt;
      },
      [this, callback = std::move(callback)](Result<Receipt> result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        callback(capture_error([&] {
          auto& receipt = std::get<Receipt>(result);
          if (receipt) require_committed(*receipt);
          return std::move(receipt);
        }));
      });
}

// The step depends on the search itself, and not on the result that the answer is built from. An incomplete
// search establishes no horizon, so its step is illegal.
void ReceiptLookup::search_history(std::string_view party, ReferenceSearch search,
                                   Callback<std::optional<ReceiptRange>> callback) {
  const Timestamp created_at = search.created_at.max_time;
  const Timestamp horizon = ledger_.report_committed_horizon();
  // A reset or a disaster recovery can end an absence between the two horizons, so it is not confirmed.
  const bool is_reversible =
      created_at >= horizon && created_at < ledger_.get_committed_time_state().retention_horizon;
  const uint64_t reference = compute_trace_reference(search.member, search.reference, created_at);
  const auto absence = std::make_shared<std::atomic<Absence>>(Absence::none);
  find_reference(
      party, std::move(search),
      [=, this, callback = std::move(callback)](Result<std::optional<ReceiptRange>> result) {
        if (*absence != Absence::none && !is_reversible &&
            !answer_steps_.confirm_absence(reference, created_at,
                                           *absence == Absence::complete ? horizon : 0))
          return callback(answer_steps_.create_withheld_error());
        callback(std::move(result));
      },
      absence);
}

void ReceiptLookup::read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback) {
  read_barrier_.wait_for_barrier(query.min_commit_index, [this, query, callback = std::move(callback)](
                                                             const std::optional<Error>& error) {
    if (error) return callback(*error);
    answer_consistency(query, callback);
  });
}

void ReceiptLookup::answer_consistency(const ConsistencyQuery& query,
                                       const Callback<ConsistencyAnswer>& callback) {
  const SharedCertificate& certificate = log_.get_certificate();
  if (!certificate) return callback(Error(ErrorCode::unavailable, "no checkpoint has committed yet"));
  const ConsistencyAnswer answer{{}, *certificate, certificate->checkpoint.id.index};
  if (!query.old_checkpoint || !query.new_checkpoint) return callback(answer);
  const uint64_t old_size = query.old_checkpoint->get_tree_size();
  const uint64_t new_size = query.new_checkpoint->get_tree_size();
  if (new_size > answer.commit_index + 1) {
    return callback(Error(
        ErrorCode::unavailable,
        fmt::format("new_tree_size {} exceeds the {} committed entries", new_size, answer.commit_index + 1)));
  }
  history_queries_.run_query<ConsistencyAnswer>(
      query.caller_name, new_size - 1,
      [=](const History& history) {
        return ConsistencyAnswer{build_consistency_proof(history.open_node_reader(), old_size, new_size),
                                 answer.certificate, answer.commit_index};
      },
      callback);
}

}  // namespace lemark
