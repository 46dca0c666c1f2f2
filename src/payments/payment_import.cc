#include "payments/payment_import.h"

#include <absl/container/flat_hash_set.h>

#include "api/lost_entries.h"
#include "api/reference.h"
#include "ledger/payment_hold.h"
#include "payments/blocking_calls.h"
#include "payments/payment_payload.h"
#include "payments/resend_resolver.h"

namespace lemark {
namespace {

// The payment's own reference would give it a later entry, which a status query could return.
std::string format_import_reference(LogIndex index) {
  return fmt::format("{}/{}", import_completion_reference, index);
}

// Returns true if the ledger has begun with an earlier format version.
bool check_identity_support(Client& client) {
  const FormatStatus status = client.get_format_status();
  if (status.format_version >= format_version_4) return status.is_upgraded;
  throw_error(
      ErrorCode::unavailable,
      "ISO 20022 payments need format version 4, but the ledger has version {}. Send them with release "
      "1.2.0 until all replicas are upgraded and version 4 is active. Then finish any interrupted "
      "file, run `lemark import-payments`, and switch all senders to this release",
      status.format_version);
}

// Removes each final leaf whose opening event has been read, so that a payment is imported once, under the
// entry that its reference finds. `open_payments` has the signature commitments and references of those
// events.
void remove_final_leaves(TransferPage& page, std::set<std::pair<Digest, std::string>>& open_payments) {
  std::vector<Receipt> first_entries;
  for (const Receipt& receipt : page.receipts) {
    const TransferBody body = receipt.get_transfer();
    const std::pair key{body.signature_commitment, std::string(body.fields.reference)};
    if (open_payments.erase(key) > 0) continue;
    if (is_opening_event(receipt.get_leaf())) open_payments.insert(key);
    first_entries.push_back(receipt);
  }
  page.receipts = std::move(first_entries);
}

// Returns the member's entries of `page` that may be ISO 20022 payments without a marker or an import.
// `marked_payload_keys` has the records of the markers so far whose payments have not followed yet.
std::vector<LogIndex> list_unrecorded_entries(Client& client, const TransferPage& page,
                                              absl::flat_hash_set<int64_t>& marked_payload_keys) {
  std::vector<LogIndex> marker_indexes;
  for (const Receipt& receipt : page.receipts) {
    const TransferFields fields = receipt.get_transfer().fields;
    if (is_marker(fields.operation, fields.reference) && get_original_index(receipt) == 0)
      marker_indexes.push_back(receipt.get_index());
  }
  read_signed_transfers(client, marker_indexes, [&](const SignedTransfer& marker) {
    for (const MarkerRecord& record : decode_marker_records(marker.payload))
      marked_payload_keys.insert(record.payload_key);
  });
  std::vector<LogIndex> indexes;
  std::vector<std::string> references;
  for (const Receipt& receipt : page.receipts) {
    const TransferFields fields = receipt.get_transfer().fields;
    if (fields.member != client.get_name() || fields.operation != Operation::transfer ||
        !has_payload(fields) || fields.reference.starts_with(marker_reference_prefix) ||
        marked_payload_keys.erase(compute_payload_key(fields.payload_digest)) > 0)
      continue;
    indexes.push_back(receipt.get_index());
    references.push_back(format_import_reference(receipt.get_index()));
  }
  std::vector<LogIndex> unrecorded_indexes;
  auto index = indexes.begin();
  for (const std::optional<Receipt>& record : find_first_uses(client, references)) {
    if (!record) unrecorded_indexes.push_back(*index);
    ++index;
  }
  return unrecorded_indexes;
}

std::optional<TransferRequest> create_import_record(const SignedTransfer& transfer) {
  if (transfer.condition && transfer.condition->identity) return std::nullopt;
  const std::optional<PaymentTransaction> transaction = parse_payment_transaction(transfer);
  if (!transaction) return std::nullopt;
  // Release 1.2.0 stored the flag only in a marker, which a payment without a MsgId lacks.
  const bool is_flagged = transaction->keys.message_key == 0 ||
                          PaymentPayload(to_string_view(transfer.payload)).has_resend_flag();
  // Without a message_digest, the entry does not end the member's markers.
  const PaymentIdentity identity{.message_key = static_cast<ShortDigest>(transaction->keys.message_key),
                                 .is_flagged = is_flagged,
                                 .fingerprints = list_fingerprints(transaction->keys, is_flagged)};
  const TransferFields fields = transfer.receipt.get_transfer().fields;
  const LogIndex index = transfer.receipt.get_index();
  return TransferRequest{.reference = format_import_reference(index),
                         .debtor_account = std::string(fields.debtor_account),
                         .creditor_account = std::string(fields.creditor_account),
                         .amount_minor = fields.amount_minor,
                         .currency = std::string(fields.currency),
                         .payload = std::string(to_string_view(transfer.payload)),
                         .condition = {.is_checked = true, .identity = identity, .duplicate_of = index}};
}

// Execution accepts duplicate_of only with the ID of a recent entry.
void assign_searched_id(Client& client, std::vector<TransferRequest>& records) {
  if (records.empty()) return;
  const TransferCondition& condition = records.back().condition;
  const PaymentAnswer answer = client.find_payments({.member = client.get_name(),
                                                     .payments = {{condition.identity.value(), true}},
                                                     .first_index = condition.duplicate_of.value()});
  for (TransferRequest& record : records) record.condition.searched_id = answer.searched_id;
}

// A program can have paid under another reference than the UETR of its payload. Returns one copy of a record
// per unused UETR, with that UETR as its reference, so that no later transfer can pay under it.
std::vector<TransferRequest> create_uetr_reservations(Client& client,
                                                      const std::vector<TransferRequest>& records) {
  absl::flat_hash_set<std::string> distinct_uetrs;
  std::vector<std::string> uetrs;
  std::vector<const TransferRequest*> uetr_records;
  for (const TransferRequest& record : records) {
    std::string uetr =
        normalize_reference(PaymentPayload(record.payload).get_transaction().get_text("PmtId/UETR"));
    if (!is_uuid(uetr) || !distinct_uetrs.insert(uetr).second) continue;
    uetrs.push_back(std::move(uetr));
    uetr_records.push_back(&record);
  }
  const std::vector<std::optional<Receipt>> first_uses = find_first_uses(client, uetrs);
  std::vector<TransferRequest> reservations;
  for (size_t index = 0; index < uetrs.size(); ++index) {
    if (!first_uses[index]) reservations.emplace_back(*uetr_records[index]).reference = uetrs[index];
  }
  return reservations;
}

// The account exists, or else the currency is ISO 4217's code for none, so the entry changes nothing.
TransferRequest create_reference_record(const Client& client, std::string_view reference) {
  const auto configuration = client.get_context().get_configuration();
  const MemberRecord* member = configuration->find_member(client.get_name());
  return {
      .operation = Operation::open_account,
      .reference = std::string(reference),
      .debtor_account = client.get_name(),
      .currency = member == nullptr || member->debit_caps.empty() ? "XXX" : member->debit_caps[0].currency,
      .condition = {.is_checked = true}};
}

// An entry under a reference stops only checked transfers and UUIDs for good. A hold stops all others.
std::vector<TransferRequest> create_reference_lists(const Client& client,
                                                    std::span<const std::string> references) {
  std::vector<TransferRequest> lists;
  for (const std::string& reference : references) {
    if (is_uuid(reference)) continue;
    if (lists.empty() || lists.back().payload.size() + reference.size() >= max_payload_bytes)
      lists.push_back(create_reference_record(client, {}));
    lists.back().payload += reference + "\n";
  }
  for (TransferRequest& list : lists) {
    const Digest digest = compute_sha256({to_byte_view(list.payload)});
    list.reference =
        fmt::format("{}{:02x}", reference_list_prefix, fmt::join(std::span(digest).first<16>(), ""));
  }
  return lists;
}

// The import cannot read a lost range. Only a reconciliation makes execution require searches instead.
void check_reconciliation(Client& client) {
  const std::optional<HistoryLoss> loss = find_history_loss(client);
  if (!loss || find_first_uses(client, {loss->format_reconciliation_reference()}).front()) return;
  throw_error(ErrorCode::invalid_argument,
              "a disaster recovery has lost entries through index {}; first run `lemark reconcile` for {}",
              loss->last_index, client.get_name());
}

void submit_import_records(Client& client, std::vector<TransferRequest> records) {
  for (TransferRequest& record : records) record.created_at = get_current_timestamp();
  for (const Result<TransferAnswer>& result : client.submit_transfers(records)) {
    if (const auto* error = std::get_if<Error>(&result)) {
      if (is_lost_entries_error(*error)) continue;  // Only a used reference is looked up.
      throw *error;
    }
    const auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt || answer.skip_reason == SkipReason::reference_used) continue;
    throw_error(ErrorCode::unavailable, "the ledger did not accept a record of the import{}",
                answer.status == TransferStatus::expired ? "; check the clock of this host" : "");
  }
}

bool has_completed_import(Client& client) try {
  return find_first_uses(client, {std::string(import_completion_reference)}).front().has_value();
} catch (const Error& error) {
  if (!is_lost_entries_error(error)) throw;
  return true;
}

}  // namespace

ImportProgress import_payments(Client& client, LogIndex first_index,
                               const std::function<void(const ImportProgress&)>& report_progress) {
  client.refresh_configuration();
  const uint64_t recovery_salt = get_recovery_salt(client);
  if (check_identity_support(client)) check_reconciliation(client);
  ImportProgress progress{.next_index = std::max<LogIndex>(first_index, 1)};
  WatchQuery query{
      .member = client.get_name(),
      .cursor = CursorCodec(*client.get_context().get_configurations()).encode_index(progress.next_index - 1),
      .includes_events = true};
  std::set<std::pair<Digest, std::string>> open_payments;
  absl::flat_hash_set<int64_t> marked_payload_keys;
  for (bool is_at_end = false; !is_at_end;) {
    TransferPage page = client.read_transfers(query);
    remove_final_leaves(page, open_payments);
    std::vector<TransferRequest> records;
    read_signed_transfers(client, list_unrecorded_entries(client, page, marked_payload_keys),
                          [&](const SignedTransfer& transfer) {
                            if (auto record = create_import_record(transfer))
                              records.push_back(std::move(*record));
                          });
    progress.imported_count += records.size();
    assign_searched_id(client, records);
    // The reservations execute first, because a repeated import skips each payment that has a record.
    std::vector<TransferRequest> reservations = create_uetr_reservations(client, records);
    if (get_recovery_salt(client) == recovery_salt) submit_import_records(client, std::move(reservations));
    if (get_recovery_salt(client) == recovery_salt) submit_import_records(client, std::move(records));
    // A disaster recovery can have revoked the records so far, and kept their payments.
    if (get_recovery_salt(client) != recovery_salt)
      return import_payments(client, first_index, report_progress);
    query.cursor = page.next_cursor;
    progress.next_index = page.cursor_codec.decode_cursor(page.next_cursor) + 1;
    is_at_end = page.is_at_end;
    report_progress(progress);
  }
  submit_import_records(client, {create_reference_record(client, import_completion_reference)});
  return progress;
}

void reconcile_lost_ranges(Client& client, std::span<const std::string> references) {
  constexpr size_t max_record_count = 16'384;
  client.refresh_configuration();
  const uint64_t recovery_salt = get_recovery_salt(client);
  const std::optional<HistoryLoss> loss = find_history_loss(client);
  if (!loss) throw_error(ErrorCode::invalid_argument, "the ledger has no lost range to reconcile");
  if (client.get_format_status().format_version < format_version_4)
    throw_error(ErrorCode::unavailable, "a reconciliation needs format version 4, which is not active yet");
  for (size_t offset = 0; offset < references.size(); offset += max_record_count) {
    std::vector<std::string> normalized;
    std::ranges::transform(references.subspan(offset, std::min(max_record_count, references.size() - offset)),
                           std::back_inserter(normalized), normalize_reference);
    std::vector<TransferRequest> records;
    for (const std::string& reference : normalized)
      records.push_back(create_reference_record(client, reference));
    // After the records, which would otherwise be rejected as uses of held references.
    submit_import_records(client, std::move(records));
    records = create_reference_lists(client, normalized);
    submit_import_records(client, std::move(records));
  }
  // A disaster recovery can have revoked the records so far.
  if (get_recovery_salt(client) != recovery_salt) return reconcile_lost_ranges(client, references);
  submit_import_records(client, {create_reference_record(client, loss->format_reconciliation_reference())});
}

void check_iso20022_support(Client& client) {
  if (!check_identity_support(client) || has_completed_import(client)) return;
  throw_error(
      ErrorCode::unavailable,
      "the ledger has been upgraded to format version 4, and a resend of an earlier payment of {} could "
      "pay twice; run `lemark import-payments` once for that member",
      client.get_name());
}

}  // namespace lemark
