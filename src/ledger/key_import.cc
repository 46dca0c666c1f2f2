#include "ledger/key_import.h"

#include "api/reference.h"
#include "ledger/message_marker.h"
#include "ledger/permanent_keys.h"

namespace lemark {
namespace {

void add_marker_keys(const BatchItem& marker, KeyLists& keys) {
  for (const MarkerRecord& record : decode_marker_records(marker.payload)) {
    const PaymentIdentity identity = record.get_identity();
    if (identity.message_key != 0) {
      const PermanentKey key = compute_permanent_message_key(marker.fields.member, identity.message_key);
      if (keys.names.back() != key) keys.names.push_back(key);
    }
    if (!record.has_flag_keys()) continue;
    for (const Fingerprint& fingerprint : identity.fingerprints)
      keys.flags.push_back(compute_flag_key(marker.fields.member, fingerprint));
  }
}

void add_reference_keys(const TransferFields& fields, KeyLists& keys) {
  keys.names.push_back(compute_permanent_reference_key(fields.member, fields.reference));
  // Version 4 cannot find the window record of such a spelling, so the flag key makes the reference
  // permanent.
  if (!is_normalized_reference(fields.reference)) {
    const std::string normalized = normalize_reference(fields.reference);
    if (normalized != fields.reference && !is_uuid(normalized)) keys.flags.push_back(keys.names.back());
  }
}

void add_entry_keys(const BatchItem& item, Outcome outcome, KeyLists& keys) {
  const TransferFields& fields = item.fields;
  add_reference_keys(fields, keys);
  if (is_marker(fields.operation, fields.reference) && outcome != Outcome::duplicate)
    add_marker_keys(item, keys);
}

void verify_import_signatures(const Configuration& configuration, const KeyImport& key_import) {
  const Bytes statement =
      encode_key_import_statement(configuration.origin, key_import.content.compute_digest());
  const Result<ReplicaSet> signers = capture_error(
      [&] { return verify_replica_signatures(configuration, statement, key_import.signatures); });
  if (const auto* error = std::get_if<Error>(&signers))
    throw_error(ErrorCode::invalid_argument, "key import from index {}: {}", key_import.content.first_index,
                error->what());
  if (!contains_majority(std::get<ReplicaSet>(signers), configuration.get_voters())) {
    throw_error(ErrorCode::invalid_argument,
                "key import from index {} has {} signatures, fewer than a majority",
                key_import.content.first_index, key_import.signatures.size());
  }
}

}  // namespace

void KeyImportContent::add_frame(const FrameContent& frame, std::span<const SharedBatch> batches) {
  if (frame.header.first_index != last_index + 1) {
    throw_error(ErrorCode::invalid_argument, "a frame starts at index {}, expected {}",
                frame.header.first_index, last_index + 1);
  }
  last_index = frame.header.get_last_id().index;
  const std::vector<TransferResult> results = decode_results(frame.results.get_view());
  auto result = results.begin();
  for (const SharedBatch& batch : batches) {
    for (auto item = batch->items.begin(); item != batch->items.end() && result != results.end();
         ++item, ++result) {
      if (result->disposition == Disposition::appended) add_entry_keys(*item, result->result.outcome, keys);
    }
  }
  std::ranges::move(list_entry_payments(frame, batches), std::back_inserter(payments));
}

void KeyImportContent::add_reference(const TransferFields& fields) { add_reference_keys(fields, keys); }

Digest KeyImportContent::compute_digest() const { return compute_sha256({encode_fields(*this)}); }

Bytes encode_key_import_statement(std::string_view origin, const Digest& content_digest) {
  return encode_fields(std::string_view("lemark/key-import/v1"), origin, content_digest);
}

std::optional<KeyImport> parse_key_import(const ControlEntry& entry) {
  if (entry.kind != EntryKind::key_import) return std::nullopt;
  return decode_value<KeyImport>(entry.body);
}

KeyLists KeyImportProgress::apply_import(const Configuration& configuration, FormatVersion frame_version,
                                         std::span<const ControlEntry> entries, bool has_batches,
                                         Timestamp ledger_time) {
  if (std::ranges::count(entries, EntryKind::key_import, &ControlEntry::kind) == 0) return {};
  if (frame_version < format_version_4 || entries.size() > 1 || has_batches)
    throw_error(ErrorCode::invalid_argument, "a key import needs a frame of its own, of version 4 or later");
  auto key_import = decode_value<KeyImport>(entries.front().body);
  KeyImportContent& content = key_import.content;
  if (content.first_index != imported_index + 1 || content.last_index <= imported_index ||
      content.last_index > target_index) {
    throw_error(ErrorCode::invalid_argument,
                "a key import covers the entries {} to {}, but imported_index is {} and target_index is {}",
                content.first_index, content.last_index, imported_index, target_index);
  }
  verify_import_signatures(configuration, key_import);
  imported_index = content.last_index;
  if (content.lacks_keys) lost_key_time = ledger_time;
  return std::move(content.keys);
}

}  // namespace lemark
