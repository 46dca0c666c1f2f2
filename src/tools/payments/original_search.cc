#include "tools/payments/original_search.h"

#include "api/reference.h"
#include "common/codec.h"
#include "common/text.h"
#include "tools/payments/blocking_calls.h"

namespace lemark {
namespace {

// Of an account with more transfers, only those among the ledger's last max_recent_entry_count are read.
constexpr uint64_t max_account_transfer_count = 200'000;
constexpr size_t max_candidate_count = 20'000;
constexpr size_t marker_batch_size = 4096;
// Above this number of candidates, markers are read first, since each describes hundreds of payments.
constexpr size_t max_direct_read_count = 256;

// Version 1 of the database identifies a transaction within its message by this key.
int64_t compute_transaction_key(const PaymentInstruction& instruction) {
  const MessageIdentifiers& identifiers = instruction.identifiers;
  const TransferRequest& transfer = instruction.transfer;
  return compute_stable_key(
      identifiers.transaction_id.empty() ? identifiers.instruction_id : identifiers.transaction_id,
      identifiers.end_to_end_id, transfer.creditor_account, transfer.currency,
      std::to_string(transfer.amount_minor));
}

}  // namespace

bool OriginalSearch::import_next_markers(LogIndex after_index) {
  const std::vector<RecentEntries::Entry> markers =
      recent_entries_.list_markers(marker_batch_size, after_index);
  if (markers.empty()) return false;
  std::set<int64_t> message_keys;
  for (const RecentEntries::Entry& marker : markers) {
    if (const auto message_key = MessageLog::parse_message_key(marker.reference))
      message_keys.insert(*message_key);
  }
  log_.import_markers({message_keys.begin(), message_keys.end()});
  sent_messages_.write_cached_records(connection_, [&] { recent_entries_.remove_entries(markers); });
  return true;
}

void OriginalSearch::import_new_markers(LogIndex after_index) {
  recent_entries_.read_feed();
  while (import_next_markers(after_index)) {
  }
}

std::vector<std::string> OriginalSearch::import_entries(std::vector<std::string> references) {
  std::erase_if(references, [this](const std::string& reference) {
    return !sent_messages_.is_provisional(connection_, reference);
  });
  std::vector<LogIndex> indexes;
  std::vector<std::string> unused_references;
  auto reference = references.begin();
  for (const std::optional<LogIndex>& index : find_entry_indexes(references)) {
    index ? indexes.push_back(*index) : unused_references.push_back(*reference);
    ++reference;
  }
  unstored_payments_ = read_payments(indexes);
  store_payments();
  return unused_references;
}

void OriginalSearch::import_recent_originals(std::span<const PaymentInstruction> instructions) {
  if (!std::exchange(has_read_feed_, true)) recent_entries_.read_feed();
  std::set<int64_t> candidate_keys;
  for (const PaymentInstruction& instruction : instructions) {
    // The original of a flagged resend can have a marker under another MsgId, and no entry yet.
    while (instruction.identifiers.resend_flag != ResendFlag::none && !has_read_markers_)
      has_read_markers_ = !import_next_markers(0);
    candidate_keys.insert(compute_candidate_key(*configuration_, instruction.transfer.get_view()));
  }
  std::vector<RecentEntries::Entry> entries;
  const auto import_candidates = [&] {
    if (entries.size() > max_direct_read_count) import_next_markers(0);
    std::vector<LogIndex> indexes;
    for (const RecentEntries::Entry& entry : entries) {
      if (!entry.payload_key || !sent_messages_.has_payload(connection_, entry.reference, *entry.payload_key))
        indexes.push_back(entry.index);
    }
    std::ranges::sort(indexes);
    unstored_payments_ = read_payments(indexes);
    store_payments();
    sent_messages_.write_cached_records(connection_, [&] { recent_entries_.remove_entries(entries); });
    entries.clear();
  };
  for (const int64_t candidate_key : candidate_keys) {
    for (bool has_more = true; has_more;) {
      std::ranges::move(recent_entries_.list_transfers(candidate_key, max_candidate_count),
                        std::back_inserter(entries));
      has_more = entries.size() >= max_candidate_count;
      if (has_more) import_candidates();
    }
  }
  if (!entries.empty()) import_candidates();
}

bool OriginalSearch::is_recorded(std::string_view reference) const {
  return sent_messages_.has_payment(connection_, reference) ||
         sent_messages_.find_binding(connection_, reference);
}

std::string OriginalSearch::get_ledger_reference(const std::string& reference) const {
  const std::optional<Binding> binding = sent_messages_.find_binding(connection_, reference);
  return binding ? binding->ledger_reference : reference;
}

void OriginalSearch::import_originals(std::span<const PaymentInstruction> instructions) {
  import_recent_originals(instructions);
  Instructions version_1_resends;
  Instructions flagged_resends;
  const std::string* message_id = nullptr;
  bool has_version_1_records = false;
  for (const PaymentInstruction& instruction : instructions) {
    if (message_id == nullptr || *message_id != instruction.identifiers.message_id) {
      message_id = &instruction.identifiers.message_id;
      const int64_t message_key = compute_stable_key(instruction.transfer.debtor_account, *message_id);
      index_version_1_chunks(message_key);
      has_version_1_records =
          connection_.execute_sql("SELECT 1 FROM transactions WHERE message_key = ?", message_key).has_row();
    }
    const std::string& reference = instruction.transfer.reference;
    if (has_version_1_records && !is_recorded(reference)) version_1_resends.push_back(&instruction);
    if (instruction.identifiers.resend_flag != ResendFlag::none &&
        sent_messages_.is_provisional(connection_, get_ledger_reference(reference)))
      flagged_resends.push_back(&instruction);
  }
  import_version_1_records(version_1_resends);
  import_flagged_originals(flagged_resends);
}

void OriginalSearch::index_version_1_chunks(int64_t message_key) {
  if (!connection_.execute_sql("SELECT 1 FROM chunks WHERE message_key = ?", message_key).has_row()) return;
  sent_messages_.write_records(connection_, [&] {
    for (SqliteRows chunks =
             connection_.execute_sql("SELECT run_id, records FROM chunks WHERE message_key = ?", message_key);
         chunks.has_row(); chunks.read_next_row()) {
      const std::string records = chunks.get_string(1);
      for (ByteReader reader(to_byte_view(records)); !reader.get_remaining().empty();) {
        const auto transaction_key = reader.read_value<int64_t>();
        connection_.execute_sql("INSERT OR IGNORE INTO transactions VALUES(?, ?, ?, ?)", message_key,
                                transaction_key, reader.read_value<std::string_view>(),
                                chunks.get_integer(0));
      }
    }
    connection_.execute_sql("DELETE FROM chunks WHERE message_key = ?", message_key);
  });
}

// Version 1 also recorded the flagged transactions that it then refused, so only an unflagged transaction is
// taken for the payment of its recorded reference without a search.
void OriginalSearch::import_version_1_records(const Instructions& instructions) {
  std::map<std::pair<int64_t, int64_t>, const PaymentInstruction*> unknown_transactions;
  for (const PaymentInstruction* instruction : instructions) {
    const TransferRequest& transfer = instruction->transfer;
    const std::pair keys(compute_stable_key(transfer.debtor_account, instruction->identifiers.message_id),
                         compute_transaction_key(*instruction));
    if (instruction->identifiers.resend_flag == ResendFlag::none &&
        connection_
            .execute_sql(
                "SELECT 1 FROM transactions WHERE message_key = ? AND transaction_key = ? AND reference = ?",
                keys.first, keys.second, transfer.reference)
            .has_row()) {
      unstored_payments_.push_back({transfer.reference, compute_transaction_keys(transfer)});
    } else {
      unknown_transactions.emplace(keys, instruction);
    }
  }
  store_payments();
  for (const auto& [keys, resend] : unknown_transactions) import_message_originals(keys.first);
  for (const auto& [keys, resend] : unknown_transactions) {
    TransactionKeys identity = compute_transaction_keys(resend->transfer);
    // The record itself says only that the identifiers, the creditor and the money are equal.
    identity.value_key = identity.date_key = 0;
    for (SqliteRows rows = connection_.execute_sql(
             "SELECT reference FROM transactions WHERE message_key = ? AND transaction_key = ?", keys.first,
             keys.second);
         rows.has_row(); rows.read_next_row())
      unstored_payments_.push_back({get_ledger_reference(rows.get_string(0)), identity});
  }
  store_payments();
}

void OriginalSearch::import_message_originals(int64_t message_key) {
  if (!imported_message_keys_.insert(message_key).second) return;
  std::vector<std::string> references;
  for (SqliteRows rows =
           connection_.execute_sql("SELECT reference FROM transactions WHERE message_key = ?", message_key);
       rows.has_row(); rows.read_next_row()) {
    std::string reference = get_ledger_reference(rows.get_string(0));
    if (!connection_
             .execute_sql(
                 "SELECT 1 FROM payments WHERE reference_key = ? AND message_key = ? AND value_key != 0",
                 compute_stable_key(sent_messages_.get_member(), reference), message_key)
             .has_row())
      references.push_back(std::move(reference));
  }
  std::vector<LogIndex> indexes;
  for (const std::optional<LogIndex>& index : find_entry_indexes(references)) {
    if (index) indexes.push_back(*index);
  }
  for (Payment& payment : read_payments(indexes)) {
    if (payment.identity) payment.identity->message_key = message_key;
    unstored_payments_.push_back(std::move(payment));
  }
}

void OriginalSearch::import_flagged_originals(const Instructions& instructions) {
  std::vector<std::string> references;
  for (const PaymentInstruction* instruction : instructions)
    references.push_back(get_ledger_reference(instruction->transfer.reference));
  const std::vector<std::optional<LogIndex>> own_indexes = find_entry_indexes(references);
  references.clear();
  std::vector<LogIndex> candidate_indexes;
  std::vector<std::string> recorded_references;
  for (size_t offset = 0; offset < instructions.size(); ++offset) {
    const TransferRequest& transfer = instructions[offset]->transfer;
    if (own_indexes[offset]) {
      if (!is_recorded(transfer.reference))
        unstored_payments_.push_back({transfer.reference, compute_transaction_keys(transfer)});
      candidate_indexes.push_back(*own_indexes[offset]);
      continue;
    }
    // The original can have had no UETR yet. The feed lacks it if it is rejected, or too old.
    const std::string& transaction_id = instructions[offset]->identifiers.transaction_id;
    if (!transaction_id.empty() && transaction_id != transfer.reference && is_printable_ascii(transaction_id))
      references.push_back(transaction_id);
    if (!accounts_.contains(transfer.currency)) accounts_[transfer.currency] = read_account(transfer);
    std::vector<LogIndex>& indexes =
        accounts_[transfer.currency]
            .unread_indexes[compute_candidate_key(*configuration_, transfer.get_view())];
    list_recorded_originals(transfer, recorded_references);
    if (indexes.size() > max_candidate_count) continue;
    candidate_indexes.insert(candidate_indexes.end(), indexes.begin(), indexes.end());
    indexes.clear();
  }
  for (const std::optional<LogIndex>& index : find_entry_indexes(references)) {
    if (index) candidate_indexes.push_back(*index);
  }
  std::ranges::move(read_payments(candidate_indexes), std::back_inserter(unstored_payments_));
  store_payments();
  import_entries(std::move(recorded_references));
}

// The feed has supplied every payment without a record, so these also complete a search that has reached a
// limit.
void OriginalSearch::list_recorded_originals(const TransferRequest& resend,
                                             std::vector<std::string>& references) {
  const TransactionKeys identity = compute_transaction_keys(resend);
  const auto list_references = [&](std::string_view condition, int64_t key, int64_t second_key = 0) {
    if (!listed_keys_.emplace(condition, key, second_key).second) return;
    for (SqliteRows rows = connection_.execute_sql(
             fmt::format("SELECT DISTINCT reference FROM payments WHERE {} AND NOT is_settled", condition),
             key, second_key);
         rows.has_row(); rows.read_next_row())
      references.push_back(rows.get_string(0));
  };
  if (identity.transaction_id_key == 0) {
    list_references("value_key = ?", identity.value_key);
    return list_references("instruction_key = ?", identity.instruction_key);
  }
  list_references("transaction_id_key = ? AND transaction_id_key > 0", identity.transaction_id_key);
  list_references("value_key = ? AND transaction_id_key = 0", identity.value_key);
  list_references("instruction_key = ? AND (transaction_id_key > 0) = 0", identity.instruction_key);
  // A payment with another TxId needs an equal InstrId or MsgId.
  if (identity.has_instruction_id)
    return list_references("instruction_key = ? AND +value_key = ?", identity.instruction_key,
                           identity.value_key);
  list_references("instruction_key = ? AND (transaction_id_key > 0) = 1 AND message_key = ?",
                  identity.instruction_key, identity.message_key);
}

bool OriginalSearch::is_complete(const TransferRequest& transfer) const {
  const auto account = accounts_.find(transfer.currency);
  if (account == accounts_.end() || !account->second.is_complete) return false;
  const auto indexes =
      account->second.unread_indexes.find(compute_candidate_key(*configuration_, transfer.get_view()));
  return indexes == account->second.unread_indexes.end() || indexes->second.empty();
}

std::vector<std::optional<LogIndex>> OriginalSearch::find_entry_indexes(
    const std::vector<std::string>& references) {
  std::vector<std::optional<LogIndex>> indexes;
  for (const TransferAnswer& answer : look_up_references(client_, references))
    indexes.push_back(answer.receipt ? std::optional(answer.receipt->get_index()) : std::nullopt);
  return indexes;
}

OriginalSearch::Account OriginalSearch::read_account(const TransferRequest& transfer) {
  WatchQuery query{.member = client_.get_name(),
                   .account = transfer.debtor_account,
                   .currency = transfer.currency,
                   .is_settled_only = true};
  const BalanceAnswer balance = client_.get_balance({query.account, query.currency});
  Account account{balance.sequence <= max_account_transfer_count ||
                  balance.commit_index <= max_recent_entry_count};
  const LogIndex start_index =
      std::max(recent_entries_.get_first_index() - 1,
               account.is_complete ? 0 : balance.commit_index - max_recent_entry_count);
  query.cursor = CursorCodec(*client_.get_context().get_configurations())
                     .encode_index(std::min(start_index, balance.commit_index));
  for (bool is_at_end = false; !is_at_end;) {
    const TransferPage page = client_.read_transfers(query);
    for (const Receipt& receipt : page.receipts) {
      const TransferFields fields = receipt.get_transfer().fields;
      // A UUID has one entry, which list_recorded_originals finds through a record with its payload.
      if (fields.debtor_account != query.account ||
          (is_uuid(fields.reference) &&
           sent_messages_.has_payload(connection_, fields.reference,
                                      compute_payload_key(fields.payload_digest))))
        continue;
      account.unread_indexes[compute_candidate_key(*configuration_, fields)].push_back(receipt.get_index());
    }
    query.cursor = page.next_cursor;
    is_at_end = page.is_at_end;
  }
  return account;
}

std::vector<OriginalSearch::Payment> OriginalSearch::read_payments(const std::vector<LogIndex>& indexes) {
  std::vector<Payment> payments;
  std::set<int64_t> resend_message_keys;
  read_signed_transfers(client_, indexes, [&](const SignedTransfer& transfer) {
    const TransferBody body = transfer.receipt.get_transfer();
    payments.push_back({std::string(body.fields.reference), find_transaction_keys(transfer),
                        body.result.outcome == Outcome::settled});
    const std::optional<TransactionKeys>& identity = payments.back().identity;
    if (identity && identity->message_key != 0 && has_other_reference(transfer))
      resend_message_keys.insert(identity->message_key);
  });
  // The run of such a resend can have ended before its alias entry, so only its marker binds its UETR.
  log_.import_markers({resend_message_keys.begin(), resend_message_keys.end()});
  return payments;
}

void OriginalSearch::store_payments() {
  if (unstored_payments_.empty()) return;
  sent_messages_.write_records(connection_, [this] {
    recovery_guard_.check_recovery();
    for (const auto& [reference, identity, is_settled] : std::exchange(unstored_payments_, {})) {
      if (identity) sent_messages_.import_payment(connection_, reference, *identity, is_settled);
    }
  });
}

}  // namespace lemark
