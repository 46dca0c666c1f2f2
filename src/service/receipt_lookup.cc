#include "service/receipt_lookup.h"

#include "api/lost_entries.h"
#include "ledger/payment_hold.h"
#include "ledger/permanent_keys.h"
#include "service/answer_inspector.h"

namespace lemark {
namespace {

// Tests on any thread whether an entry through `commit_index` has stored a reference's permanent key.
class KeyLookup {
 public:
  KeyLookup(const Ledger& ledger, LogIndex commit_index, std::string_view member, std::string_view reference)
      : key_(compute_permanent_reference_key(member, reference)),
        stored_(ledger.get_stored_references()),
        is_in_memory_(ledger.find_key_in_memory(KeySet::names, key_, commit_index).has_value()) {}

  // Returns nothing if the stored keys are unreadable.
  std::optional<bool> test_key() const {
    if (is_in_memory_ || stored_ == nullptr) return is_in_memory_;
    return try_lookup([&] { return !stored_->find_keys(KeySet::names, {&key_, 1}).empty(); });
  }

 private:
  PermanentKey key_;
  SharedStoredReferences stored_;
  bool is_in_memory_;
};

KeyLookup create_reconciliation_lookup(const Ledger& ledger, LogIndex commit_index, std::string_view member) {
  uint64_t number = 0;
  for (const Recovery& recovery : list_recoveries(ledger.get_committed_configuration_state()->history)) {
    if (!recovery.lost_ranges.empty()) number = recovery.configuration_number;
  }
  return {ledger, commit_index, member, fmt::format("{}{}", reconciliation_reference_prefix, number)};
}

// For a reference without a key, which the key import can have lacked. Its entry may have been restored
// since, or still be lost. With `reconciliation`, the latter counts as a use until the member has listed its
// own.
std::optional<ReceiptRange> find_unimported_reference(const History& history, const ReferenceSearch& search,
                                                      const std::optional<KeyLookup>& reconciliation,
                                                      LogIndex& covered_index) try {
  return history.find_reference(search, &covered_index);
} catch (const Error& error) {
  if (!is_lost_entries_error(error)) throw;
  if (!reconciliation || reconciliation->test_key() == true) return std::nullopt;
  throw_error(error.get_code(), "{} has not run `lemark reconcile`, and {}", search.member, error.what());
}

}  // namespace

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
  search.min_window_seconds =
      ledger_.get_committed_configuration_state()->history.find_min_duplicate_window();
  std::optional<KeyLookup> key;
  if (frame_log_.get_format_version() >= format_version_4)
    key.emplace(ledger_, commit_index, search.member, search.reference);
  const KeyImportProgress& key_import = ledger_.get_key_import();
  const bool may_lack_key = key_import.lacks_keys() &&
                            search.created_at.min_time <= key_import.lost_key_time + max_clock_skew.count();
  // A first use decides a payment, which execution refuses until the reconciliation.
  std::optional<KeyLookup> reconciliation;
  if (may_lack_key && !search.is_first_use)
    reconciliation = create_reconciliation_lookup(ledger_, commit_index, search.member);
  history_queries_.run_query<Receipt>(
      party, commit_index,
      [search = std::move(search), absence = std::move(absence), commit_index, key, may_lack_key,
       reconciliation](const History& history) {
        LogIndex covered_index = commit_index;
        Receipt receipt;
        if (!key || key->test_key() != false) {
          receipt = history.find_reference(search, &covered_index);
        } else if (may_lack_key) {
          receipt = find_unimported_reference(history, search, reconciliation, covered_index);
        }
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
