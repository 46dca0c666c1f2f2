#include "payments/payment_import.h"

#include <absl/container/flat_hash_set.h>

#include "api/lost_entries.h"
#include "api/reference.h"
#include "client/reference_hold.h"
#include "common/sort_unique.h"
#include "ledger/payment_hold.h"
#include "ledger/plain_payment.h"
#include "payload/payload_check.h"
#include "payments/blocking_calls.h"
#include "payments/payment_payload.h"
#include "payments/resend_resolver.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// The payment's own reference would give it a later entry, which a status query could return.
std::string format_import_reference(LogIndex index) {
  return fmt::format("{}/{}", import_completion_reference, index);
}

enum class FirstUse : uint8_t { none, intact, lost };

std::vector<FirstUse> classify_first_uses(Client& client, const std::vector<std::string>& references) {
  std::vector<FirstUse> uses;
  run_calls<std::optional<TransferAnswer>>(
      references.size(),
      [&](size_t index, auto callback) {
        client.find_first_use_async(references[index], tolerate_loss<TransferAnswer>(std::move(callback)));
      },
      [&](const std::optional<TransferAnswer>& answer) {
        uses.push_back(!answer ? FirstUse::lost : answer->receipt ? FirstUse::intact : FirstUse::none);
      });
  return uses;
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

// A search finds a marker of an earlier frame at its key import, which a disaster recovery can have lost.
bool is_marker_indexed(Client& client, LogIndex index, const std::vector<MarkerRecord>& records) try {
  const auto record = std::ranges::find_if(
      records, [](const MarkerRecord& item) { return !item.get_identity().fingerprints.empty(); });
  if (record == records.end()) return true;
  PaymentIdentity identity = record->get_identity();
  identity.fingerprints = {{identity.fingerprints[0].kind, identity.fingerprints[0].value}};
  const PaymentAnswer answer = client.find_payments(
      {.member = client.get_name(), .payments = {{identity, identity.message_key != 0}}});
  return std::ranges::count(answer.candidates, index, &PaymentCandidate::index) > 0;
} catch (const Error& error) {
  if (!is_lost_entries_error(error)) throw;
  return false;
}

// The payload keys of the records of the markers so far, whose payments have not followed yet.
struct MarkedPayloads {
  absl::flat_hash_set<int64_t> indexed_keys;
  absl::flat_hash_set<int64_t> flagged_keys;  // Of the markers that no search finds.
};

void read_markers(Client& client, const TransferPage& page, bool has_loss, MarkedPayloads& marked) {
  std::vector<LogIndex> marker_indexes;
  for (const Receipt& receipt : page.receipts) {
    const TransferFields fields = receipt.get_transfer().fields;
    if (is_marker(fields.operation, fields.reference) && get_original_index(receipt) == 0)
      marker_indexes.push_back(receipt.get_index());
  }
  read_signed_transfers(client, marker_indexes, [&](const SignedTransfer& marker) {
    const std::vector<MarkerRecord> records = decode_marker_records(marker.payload);
    const bool is_indexed = !has_loss || is_marker_indexed(client, marker.receipt.get_index(), records);
    for (const MarkerRecord& record : records) {
      if (is_indexed || record.has_flag_keys())
        (is_indexed ? marked.indexed_keys : marked.flagged_keys).insert(record.payload_key);
    }
  });
}

struct UnrecordedEntry {
  LogIndex index = 0;
  std::string reference;  // For its record.
};

// Returns the member's entries of `page` that may be ISO 20022 payments without an intact marker or record.
std::vector<UnrecordedEntry> list_unrecorded_entries(Client& client, const TransferPage& page,
                                                     const std::optional<HistoryLoss>& loss,
                                                     MarkedPayloads& marked) {
  read_markers(client, page, loss.has_value(), marked);
  std::vector<LogIndex> indexes;
  std::vector<std::string> references;
  for (const Receipt& receipt : page.receipts) {
    const TransferFields fields = receipt.get_transfer().fields;
    if (fields.member != client.get_name() || fields.operation != Operation::transfer ||
        !has_payload(fields) || fields.reference.starts_with(marker_reference_prefix) ||
        marked.indexed_keys.erase(compute_payload_key(fields.payload_digest)) > 0)
      continue;
    indexes.push_back(receipt.get_index());
    references.push_back(format_import_reference(receipt.get_index()));
  }
  const std::vector<FirstUse> uses = classify_first_uses(client, references);
  std::vector<UnrecordedEntry> entries;
  for (size_t offset = 0; offset < uses.size(); ++offset) {
    if (uses[offset] == FirstUse::intact) continue;
    // The lost record has used up its reference.
    if (uses[offset] == FirstUse::lost)
      references[offset] += fmt::format("/{}", loss.value_or(HistoryLoss{}).configuration_number);
    if (uses[offset] == FirstUse::none || !find_first_uses(client, {references[offset]}).front())
      entries.push_back({indexes[offset], std::move(references[offset])});
  }
  return entries;
}

// The identity under which format version 4 would have indexed a payment message that the tools cannot parse.
// The fingerprint of a flagged import is permanent, which makes a resend with any MsgId need a search.
std::optional<PaymentIdentity> create_plain_identity(const SignedTransfer& transfer) {
  const TransferBody body = transfer.receipt.get_transfer();
  if (body.result.outcome == Outcome::duplicate || !is_payment_message(transfer.payload) ||
      parse_alias_entry(transfer))
    return std::nullopt;
  const TransferFields& fields = body.fields;
  const ShortDigest message_key = scan_plain_payload(fields.debtor_account, to_string_view(transfer.payload))
                                      .value_or(unknown_message_key);
  return PaymentIdentity{.message_key = message_key,
                         .is_flagged = message_key == unknown_message_key,
                         .fingerprints = {compute_plain_fingerprint(fields.debtor_account,
                                                                    fields.amount_minor, fields.currency)}};
}

// Without a message_digest, the entry does not end the member's markers.
std::optional<PaymentIdentity> create_parsed_identity(const SignedTransfer& transfer,
                                                      const MarkedPayloads& marked) {
  const std::optional<PaymentTransaction> transaction = parse_payment_transaction(transfer);
  if (!transaction) return std::nullopt;
  // Release 1.2.0 stored the flag only in a marker, which a payment without a MsgId lacks.
  const bool is_flagged = transaction->keys.message_key == 0 ||
                          marked.flagged_keys.contains(
                              compute_payload_key(transfer.receipt.get_transfer().fields.payload_digest)) ||
                          PaymentPayload(to_string_view(transfer.payload)).has_resend_flag();
  return PaymentIdentity{.message_key = static_cast<ShortDigest>(transaction->keys.message_key),
                         .is_flagged = is_flagged,
                         .fingerprints = list_fingerprints(transaction->keys, is_flagged)};
}

TransferRequest create_import_record(const SignedTransfer& transfer, std::string reference,
                                     const PaymentIdentity& identity) {
  const TransferFields fields = transfer.receipt.get_transfer().fields;
  return {
      .reference = std::move(reference),
      .debtor_account = std::string(fields.debtor_account),
      .creditor_account = std::string(fields.creditor_account),
      .amount_minor = fields.amount_minor,
      .currency = std::string(fields.currency),
      .payload = std::string(to_string_view(transfer.payload)),
      .condition = {.is_checked = true, .identity = identity, .duplicate_of = transfer.receipt.get_index()}};
}

std::vector<TransferRequest> create_import_records(Client& client,
                                                   const std::vector<UnrecordedEntry>& entries,
                                                   const MarkedPayloads& marked, ImportProgress& progress) {
  constexpr size_t max_concurrent_read_count = 16;
  std::vector<TransferRequest> records;
  auto entry = entries.begin();
  const auto start_read = [&](size_t offset, auto callback) {
    client.get_signed_transfer_async(entries[offset].index,
                                     tolerate_loss<SignedTransfer>(std::move(callback)),
                                     /*confirms_condition=*/true);
  };
  const auto add_record = [&](const std::optional<SignedTransfer>& transfer) {
    const std::string& reference = entry++->reference;
    if (!transfer || (transfer->condition && transfer->condition->identity)) return;
    std::optional<PaymentIdentity> identity = create_parsed_identity(*transfer, marked);
    if (!identity) {
      identity = create_plain_identity(*transfer);
      if (!identity) return;
      ++progress.unreadable_count;
    }
    ++progress.imported_count;
    records.push_back(create_import_record(*transfer, reference, *identity));
  };
  run_calls<std::optional<SignedTransfer>>(entries.size(), start_read, add_record, max_concurrent_read_count);
  return records;
}

// Execution accepts duplicate_of only with the ID of a recent entry.
void assign_searched_id(Client& client, std::vector<TransferRequest>& records) {
  if (records.empty()) return;
  // The identity of a record could have a match in a lost range, which would fail the search.
  const PaymentIdentity unused_identity{.fingerprints = {{FingerprintKind::values, 2}}};
  const PaymentAnswer answer =
      client.find_payments({.member = client.get_name(),
                            .payments = {{unused_identity, true}},
                            .first_index = records.back().condition.duplicate_of.value()});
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
    std::string uetr;
    describe_failure([&] {
      uetr = normalize_reference(PaymentPayload(record.payload).get_transaction().get_text("PmtId/UETR"));
    });
    if (!is_uuid(uetr) || !distinct_uetrs.insert(uetr).second) continue;
    uetrs.push_back(std::move(uetr));
    uetr_records.push_back(&record);
  }
  const std::vector<FirstUse> first_uses = classify_first_uses(client, uetrs);
  std::vector<TransferRequest> reservations;
  for (size_t index = 0; index < uetrs.size(); ++index) {
    if (first_uses[index] == FirstUse::none)
      reservations.emplace_back(*uetr_records[index]).reference = uetrs[index];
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
  for (TransferRequest& list : lists) list.reference = format_list_reference(list.payload);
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

bool has_completed_import(Client& client) {
  return classify_first_uses(client, {std::string(import_completion_reference)}).front() != FirstUse::none;
}

// Returns the first lost range that ends at or after `index`.
std::optional<LostRange> find_next_lost_range(const Client& client, LogIndex index) {
  std::optional<LostRange> next_range;
  for (const Recovery& recovery : list_recoveries(*client.get_context().get_configurations())) {
    for (const LostRange& range : recovery.lost_ranges) {
      if (range.last_index >= index && (!next_range || range.first_index < next_range->first_index))
        next_range = range;
    }
  }
  return next_range;
}

// Reads a page from `first_index` on, and none of an entry after `last_index`. It skips what is lost.
TransferPage read_intact_page(Client& client, LogIndex first_index, std::optional<LogIndex> last_index) {
  const CursorCodec codec(*client.get_context().get_configurations());
  WatchQuery query{.member = client.get_name(),
                   .cursor = codec.encode_index(first_index - 1),
                   .last_index = last_index,
                   .includes_events = true};
  const std::optional<LostRange> range = find_next_lost_range(client, first_index);
  if (!range) return client.read_transfers(query);
  const bool is_lost = range->first_index <= first_index;
  query.last_index =
      std::min(last_index.value_or(UINT64_MAX), is_lost ? range->last_index : range->first_index - 1);
  TransferPage page{.next_cursor = codec.encode_index(*query.last_index), .cursor_codec = codec};
  try {
    page = client.read_transfers(query);
  } catch (const Error& error) {
    if (!is_lost || !is_lost_entries_error(error)) throw;
  }
  page.is_at_end = false;
  return page;
}

// Records the member's payments from `first_index` through `last_index`, or else through the end of the feed.
ImportProgress import_entries(Client& client, LogIndex first_index, std::optional<LogIndex> last_index,
                              const std::function<void(const ImportProgress&)>& report_progress) {
  const uint64_t recovery_salt = get_recovery_salt(client);
  const std::optional<HistoryLoss> loss = find_history_loss(client);
  ImportProgress progress{.next_index = std::max<LogIndex>(first_index, 1)};
  std::set<std::pair<Digest, std::string>> open_payments;
  MarkedPayloads marked;
  for (bool is_at_end = false; !is_at_end && progress.next_index <= last_index.value_or(UINT64_MAX);) {
    TransferPage page = read_intact_page(client, progress.next_index, last_index);
    remove_final_leaves(page, open_payments);
    std::vector<TransferRequest> records =
        create_import_records(client, list_unrecorded_entries(client, page, loss, marked), marked, progress);
    assign_searched_id(client, records);
    // The reservations execute first, because a repeated import skips each payment that has a record.
    std::vector<TransferRequest> reservations = create_uetr_reservations(client, records);
    if (get_recovery_salt(client) == recovery_salt) submit_import_records(client, std::move(reservations));
    if (get_recovery_salt(client) == recovery_salt) submit_import_records(client, std::move(records));
    // A disaster recovery can have revoked the records so far, and kept their payments.
    if (get_recovery_salt(client) != recovery_salt)
      return import_entries(client, first_index, last_index, report_progress);
    progress.next_index = page.cursor_codec.decode_cursor(page.next_cursor) + 1;
    is_at_end = page.is_at_end;
    report_progress(progress);
  }
  return progress;
}

// Only a later entry indexes a payment from before format version 4, so a lost range can hide an intact one.
// Every such payment precedes the completion of the import.
void repeat_lost_import(Client& client, const HistoryLoss& loss) {
  if (!client.get_format_status().is_upgraded) return;
  const std::vector references{std::string(import_completion_reference)};
  const FirstUse completion = classify_first_uses(client, references).front();
  if (completion == FirstUse::none) return;  // No ISO 20022 payment executes before the import.
  const LogIndex last_index = completion == FirstUse::lost
                                  ? loss.last_index
                                  : find_first_uses(client, references).front().value().get_index();
  import_entries(client, /*first_index=*/1, last_index, [](const ImportProgress&) {});
}

// The key import passes a range only once, so the references of a range that was restored later have no keys.
// Execution skips the record of a reference that has one.
void record_restored_references(Client& client, const HistoryLoss& loss) {
  if (!client.get_format_status().is_upgraded) return;
  for (LogIndex index = 1; index <= loss.last_index;) {
    const LostRange range = find_next_lost_range(client, index).value_or(LostRange{});
    if (range.last_index < index) return;  // A later recovery has discarded the range.
    const TransferPage page = read_intact_page(client, std::max(index, range.first_index), range.last_index);
    std::vector<std::string> references;
    for (const Receipt& receipt : page.receipts) {
      const TransferFields fields = receipt.get_transfer().fields;
      std::string reference = normalize_reference(fields.reference);
      if (fields.member == client.get_name() && fields.operation == Operation::transfer &&
          !reference.empty() && !reference.starts_with(marker_reference_prefix))
        references.push_back(std::move(reference));
    }
    sort_unique(references);
    std::vector<TransferRequest> records;
    records.reserve(references.size());
    for (const std::string& reference : references)
      records.push_back(create_reference_record(client, reference));
    submit_import_records(client, std::move(records));
    index = page.cursor_codec.decode_cursor(page.next_cursor) + 1;
  }
}

}  // namespace

ImportProgress import_payments(Client& client, LogIndex first_index,
                               const std::function<void(const ImportProgress&)>& report_progress) {
  client.refresh_configuration();
  const uint64_t recovery_salt = get_recovery_salt(client);
  if (check_identity_support(client)) check_reconciliation(client);
  const ImportProgress progress = import_entries(client, first_index, std::nullopt, report_progress);
  // A disaster recovery can have lost a range that the member has yet to reconcile.
  if (get_recovery_salt(client) != recovery_salt && check_identity_support(client))
    check_reconciliation(client);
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
  record_restored_references(client, *loss);
  repeat_lost_import(client, *loss);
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
