#include "simulation/promise_checker.h"

#include <set>

#include "execution_model/keyed_leaf.h"

namespace lemark::simulation {
namespace {

bool has_fields(const Leaf& leaf, const TransferFields& fields) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  return body != nullptr && body->fields == fields;
}

bool is_final_status(TransferStatus status) {
  return status != TransferStatus::pending && status != TransferStatus::unknown;
}

void check_status(const LedgerModel& model, EntryId id, const StatusAnswer& answer) {
  if (model.is_resume_id(id) && answer.commit_index > id.index) {
    return require_condition(answer.status == TransferStatus::invalid,
                             "D7: the discarded ID {} had status {}", format_transaction_id(id),
                             static_cast<int>(answer.status));
  }
  const Term committed_term = model.get_leaf(std::min(id.index, answer.commit_index)).id.term;
  const bool is_covered = id.index <= answer.commit_index;
  const bool is_committed = is_covered && committed_term == id.term;
  const bool is_invalid = is_covered ? committed_term != id.term : committed_term > id.term;
  require_condition((answer.status == TransferStatus::committed) == is_committed &&
                        (answer.status == TransferStatus::invalid) == is_invalid,
                    "P4: transaction {} had status {} at commit index {}, where the ledger has term {}",
                    format_transaction_id(id), static_cast<int>(answer.status), answer.commit_index,
                    committed_term);
}

// `entries` are the opening event and any final leaf of a payment, which has opened by the answer's commit
// index.
void check_payment_status(const LedgerModel& model, std::span<const LogIndex> entries,
                          const StatusAnswer& answer) {
  const bool is_open = entries.size() == 1 || entries[1] > answer.commit_index;
  require_condition(answer.payment_state.has_value() == is_open &&
                        answer.status == (is_open ? TransferStatus::pending : TransferStatus::committed) &&
                        answer.id == model.get_leaf(entries[is_open ? 0 : 1]).id,
                    "P4: the payment that opened at index {} had status {} at commit index {}", entries[0],
                    static_cast<int>(answer.status), answer.commit_index);
}

void check_status(const LedgerModel& model, const ReferenceKey& key, const StatusAnswer& answer) {
  const std::span<const LogIndex> entries = model.find_entries(key.member, key.reference);
  if (!entries.empty() && entries[0] <= answer.commit_index && is_opening_event(model.get_leaf(entries[0])))
    return check_payment_status(model, entries, answer);
  require_condition(!answer.payment_state, "P4: reference {} had a payment_state without an opening event",
                    key.reference);
  require_condition(answer.status != TransferStatus::invalid, "P4: reference {} had status invalid",
                    key.reference);
  if (answer.status == TransferStatus::committed) {
    require_condition(answer.id && std::ranges::count(entries, answer.id->index) == 1 &&
                          model.get_leaf(answer.id->index).id == *answer.id,
                      "P4: reference {} had status committed under an ID that is not its entry",
                      key.reference);
    for (const LogIndex index : entries) {
      const auto& body = std::get<TransferBody>(model.get_leaf(index).body);
      if (index > answer.commit_index || body.result.outcome == Outcome::duplicate || key.created_day)
        continue;
      require_condition(
          key.created_at ? body.fields.created_at != key.created_at || index == answer.id->index
                         : index <= answer.id->index,
          "P3: reference {} had the status of index {} at commit index {}, expected that of index {}",
          key.reference, answer.id->index, answer.commit_index, index);
    }
    return;
  }
  const bool is_expired = answer.status == TransferStatus::expired;
  require_condition(
      !is_expired || (key.created_at && model.is_outside_window(*key.created_at, answer.commit_index)),
      "P4: reference {} had status expired inside the duplicate window", key.reference);
  for (const LogIndex index : entries) {
    const Timestamp created_at = std::get<TransferBody>(model.get_leaf(index).body).fields.created_at;
    if (key.created_at.value_or(created_at) != created_at) continue;
    if (key.created_day && *key.created_day != Duration(created_at) / 24h) continue;
    require_condition(!is_expired && index > answer.commit_index,
                      "P4: reference {} had status {} at commit index {}, but is committed at index {}",
                      key.reference, static_cast<int>(answer.status), answer.commit_index, index);
  }
}

void check_final_statuses(const std::vector<std::pair<StatusQuery, StatusAnswer>>& reads) {
  using Key = std::tuple<std::string, std::string, std::optional<Timestamp>, std::optional<uint32_t>>;
  std::map<Key, std::set<std::pair<LogIndex, TransferStatus>>> answers_by_key;
  for (const auto& [query, answer] : reads) {
    if (const auto* key = std::get_if<ReferenceKey>(&query.key))
      answers_by_key[{key->member, key->reference, key->created_at, key->created_day}].emplace(
          answer.commit_index, answer.status);
  }
  for (const auto& [key, answers] : answers_by_key) {
    TransferStatus previous_status = TransferStatus::unknown;
    for (const auto& [commit_index, status] : answers) {
      require_condition(!is_final_status(previous_status) || status == previous_status,
                        "P4: the status of reference {} changed from {} to {} at commit index {}",
                        std::get<1>(key), static_cast<int>(previous_status), static_cast<int>(status),
                        commit_index);
      previous_status = status;
    }
  }
}

}  // namespace

PromiseChecker::PromiseChecker(SimulationContext& context, const Configuration& genesis) : context_(context) {
  record_configuration(genesis);
}

void PromiseChecker::record_configuration(const Configuration& configuration) {
  configurations_.insert_or_assign(configuration.number, configuration);
}

void PromiseChecker::record_condition(const SharedBatch& batch) {
  if (batch->get_version() < guarded_format_version ||
      !conditional_batches_.emplace(batch->signature_commitment, batch).second)
    return;
  if (const auto& position = batch->stream)
    positioned_batches_[{batch->member, position->stream_id, position->sequence}] = batch.get();
}

SignedItem PromiseChecker::find_signed_item(const Leaf& leaf) const {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || !conditional_batches_.contains(body->signature_commitment)) return {};
  const SignedBatch& batch = *conditional_batches_.at(body->signature_commitment);
  const auto item = std::ranges::find(batch.items, body->fields, &BatchItem::fields);
  require_condition(item != batch.items.end(), "P2: entry {} is not in the batch that it names",
                    leaf.id.index);
  return {&batch, &*item};
}

void PromiseChecker::record_submit_update(const SharedBatch& batch, const SubmitUpdate& update) {
  for (const PendingRun& run : update.pending) {
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      pending_transfers_.push_back(
          {{batch, run.first_offset + offset}, {run.first_id.term, run.first_id.index + offset}});
    }
  }
  for (const uint32_t offset : update.expired_offsets) expired_transfers_.push_back({batch, offset});
  for (const ReceiptRun& run : update.receipts) {
    record_receipts(run.receipts);
    for (size_t offset = 0; offset < run.receipts.leaves.size(); ++offset) {
      const TransferFields& fields = batch->items.at(run.first_offset + offset).fields;
      if (!has_fields(parse_leaf(run.receipts.leaves.get_leaf(offset)), fields)) {
        context_.report_failure("P2: reference {} got the receipt of another entry, index {}",
                                fields.reference, run.receipts.first_index + offset);
      }
    }
  }
}

void PromiseChecker::record_balance(const BalanceQuery& query, LogIndex required_index,
                                    const BalanceAnswer& answer) {
  record_read_index(required_index, answer.commit_index);
  balance_reads_.emplace_back(query, answer);
}

void PromiseChecker::record_status(const StatusQuery& query, LogIndex required_index,
                                   const StatusAnswer& answer) {
  // A final answer may come from an older state, but must hold at `required_index` too.
  record_read_index(is_final_status(answer.status) ? 0 : required_index, answer.commit_index);
  if (answer.receipt) record_receipts(*answer.receipt);
  if (query.include_receipt && answer.status == TransferStatus::committed &&
      !(answer.receipt && answer.id && answer.receipt->first_index == answer.id->index)) {
    context_.report_failure("P2: a committed status lacks the requested receipt");
  }
  status_reads_.emplace_back(query,
                             StatusAnswer{.status = answer.status,
                                          .id = answer.id,
                                          .commit_index = std::max(required_index, answer.commit_index),
                                          .payment_state = answer.payment_state});
}

void PromiseChecker::record_feed_page(const WatchQuery& query, const WatchAnswer& answer) {
  FeedPage& page = feed_pages_.emplace_back(FeedPage{query.member, query.cursor.value(), answer.next_cursor});
  for (const ReceiptRange& range : answer.ranges) {
    record_receipts(range);
    for (size_t offset = 0; offset < range.leaves.size(); ++offset)
      page.indexes.push_back(range.first_index + offset);
  }
}

void PromiseChecker::record_read_index(LogIndex required_index, LogIndex commit_index) {
  if (commit_index < required_index) {
    context_.report_failure("P3: a read at commit index {} started after a client saw commit index {}",
                            commit_index, required_index);
  }
  known_commit_index_ = std::max(known_commit_index_, commit_index);
}

void PromiseChecker::record_receipts(const ReceiptRange& range) {
  try {
    verify_receipt_range(range);
    record_certificate(*range.certificate);
  } catch (const Error& error) {
    context_.report_failure("P2: the receipt of index {} does not verify: {}", range.first_index,
                            error.what());
  }
  for (size_t offset = 0; offset < range.leaves.size(); ++offset) {
    const ByteView leaf = range.leaves.get_leaf(offset);
    const auto entry = leaves_.try_emplace(range.first_index + offset, leaf.begin(), leaf.end()).first;
    if (!std::ranges::equal(entry->second, leaf)) {
      context_.report_failure("P2: two receipts have different leaves at index {}", entry->first);
    }
  }
}

void PromiseChecker::record_certificate(const CommitCertificate& certificate) {
  const Checkpoint& checkpoint = certificate.checkpoint;
  const ReplicaSet signers =
      verify_commit_certificate(configurations_.at(checkpoint.configuration_number), certificate);
  if (checkpoints_.try_emplace(checkpoint.id.index, checkpoint).first->second != checkpoint) {
    context_.report_failure("P2: two certificates have different checkpoints at index {}",
                            checkpoint.id.index);
  }
  known_commit_index_ = std::max(known_commit_index_, checkpoint.id.index);
  for (const ReplicaId signer : list_replica_ids(signers)) {
    certified_indexes_.at(signer) = std::max(certified_indexes_.at(signer), checkpoint.id.index);
  }
}

std::optional<Leaf> PromiseChecker::find_leaf(LogIndex index) const {
  const auto entry = leaves_.find(index);
  if (entry == leaves_.end()) return std::nullopt;
  return parse_leaf(entry->second);
}

std::vector<SharedBatch> PromiseChecker::list_appended_batches() const {
  std::vector<SharedBatch> batches;
  for (const auto& [transfer, id] : pending_transfers_) {
    if (batches.empty() || batches.back() != transfer.batch) batches.push_back(transfer.batch);
  }
  return batches;
}

// No receipt shows a skipped batch. So this assumes exactly those advances that cannot break the order.
std::vector<const SignedBatch*> PromiseChecker::list_replayed_predecessors(
    const SignedBatch& batch, const LedgerModel& model,
    const std::set<const SignedBatch*>& batches_with_entries) const {
  const auto has_entry = [&](const BatchItem& item) {
    return !model.find_entries(item.fields.member, item.fields.reference).empty();
  };
  std::vector<const SignedBatch*> predecessors;
  for (auto position = batch.stream; position && position->follows_previous;
       position = predecessors.front()->stream) {
    const auto entry = positioned_batches_.find({batch.member, position->stream_id, position->sequence - 1});
    if (entry == positioned_batches_.end() || batches_with_entries.contains(entry->second) ||
        !std::ranges::all_of(entry->second->items, has_entry)) {
      break;
    }
    predecessors.insert(predecessors.begin(), entry->second);
  }
  return predecessors;
}

// A frame with a report ends with a checkpoint, and no earlier frame has the ledger time of a step.
TimeReport PromiseChecker::find_time_report(LogIndex index) const {
  const Timestamp ledger_time = parse_leaf(leaves_.at(index)).ledger_time;
  for (std::optional<Leaf> leaf; (leaf = find_leaf(index)) && leaf->ledger_time == ledger_time; ++index) {
    if (leaf->kind == EntryKind::checkpoint) return read_time_report(*leaf);
  }
  return {};
}

void PromiseChecker::check_history(LogIndex last_index) const {
  LedgerModel model(configurations_.at(0));
  std::set<const SignedBatch*> batches_with_entries;
  for (LogIndex index = 1; index <= last_index; ++index) {
    require_condition(leaves_.contains(index), "P1: no receipt exists for the committed index {}", index);
    SignedItem item = find_signed_item(parse_leaf(leaves_.at(index)));
    if (item.batch != nullptr && batches_with_entries.insert(item.batch).second)
      item.advancing_batches = list_replayed_predecessors(*item.batch, model, batches_with_entries);
    model.append_leaf(leaves_.at(index), item, max_format_version, find_time_report(index));
  }
  for (const auto& [index, checkpoint] : checkpoints_) {
    if (index > last_index) break;
    require_condition(
        model.get_root(index + 1) == checkpoint.root && model.get_leaf(index).id == checkpoint.id,
        "P2: the certificate at index {} is not a prefix of the final ledger", index);
  }
  check_submit_answers(model);
  for (const auto& [query, answer] : balance_reads_) {
    const auto expected = model.get_balance(query.account, query.currency, answer.commit_index);
    require_condition(answer.balance_minor == expected.balance_minor && answer.sequence == expected.sequence,
                      "P3: {} had balance {} at commit index {}, expected {}", query.account,
                      answer.balance_minor, answer.commit_index, expected.balance_minor);
  }
  for (const FeedPage& page : feed_pages_) {
    require_condition(page.indexes == model.list_feed_entries(page.member, page.cursor, page.next_cursor),
                      "the feed of {} from cursor {} to {} differs from the ledger", page.member, page.cursor,
                      page.next_cursor);
  }
  for (const auto& read : status_reads_) {
    if (read.second.commit_index > last_index) continue;
    std::visit([&](const auto& key) { check_status(model, key, read.second); }, read.first.key);
  }
  check_final_statuses(status_reads_);
}

void PromiseChecker::check_submit_answers(const LedgerModel& model) const {
  for (const auto& [transfer, id] : pending_transfers_) {
    if (id.index > model.get_last_index() || model.get_leaf(id.index).id != id) continue;
    require_condition(has_fields(model.get_leaf(id.index), transfer.get_fields()),
                      "P4: reference {} was pending as {}, which committed with other content",
                      transfer.get_fields().reference, format_transaction_id(id));
  }
  for (const SubmittedTransfer& transfer : expired_transfers_) {
    const TransferFields& fields = transfer.get_fields();
    require_condition(model.is_outside_window(fields.created_at, model.get_last_index()),
                      "P4: reference {} expired inside the duplicate window", fields.reference);
    for (const LogIndex index : model.find_entries(fields.member, fields.reference)) {
      require_condition(!has_fields(model.get_leaf(index), fields),
                        "P4: reference {} expired, but is committed at index {}", fields.reference, index);
    }
  }
}

}  // namespace lemark::simulation
