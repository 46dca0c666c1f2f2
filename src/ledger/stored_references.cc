#include "ledger/stored_references.h"

#include <algorithm>

#include "api/reference.h"
#include "ledger/batch_prefetch.h"

namespace lemark {
namespace {

void add_stored_records(std::span<const RecordKey> keys, BatchLookup& lookup) {
  if (keys.empty()) return;
  const std::vector<ReferenceRecord> records = lookup.source->find_records(keys);
  lookup.records.insert(lookup.records.end(), records.begin(), records.end());
  std::ranges::sort(lookup.records, {}, &ReferenceRecord::key);
}

void add_stored_keys(BatchLookup& lookup) {
  KeyLists required_keys;
  // Enough for a payment with three fingerprints.
  required_keys.names.reserve(3 * lookup.transfer_keys.size());
  required_keys.flags.reserve(9 * lookup.transfer_keys.size());
  for (const TransferKeys& keys : lookup.transfer_keys) append_required_keys(keys, required_keys);
  for (const KeySet set : all_key_sets) {
    if (!required_keys[set].empty())
      lookup.stored_keys[set] = lookup.source->find_keys(set, required_keys[set]);
  }
}

// A retained conflict record is stored only together with an identity record, or for a duplicate_of.
std::vector<RecordKey> list_conflict_keys(std::span<const SharedBatch> batches, const BatchLookup& lookup) {
  std::vector<RecordKey> conflict_keys;
  size_t offset = 0;
  for (const SharedBatch& batch : batches) {
    for (const BatchItem& item : batch->items) {
      const RecordKey& identity_key = lookup.identity_keys[offset];
      const TransferKeys& keys = lookup.transfer_keys[offset++];
      if (!item.condition.duplicate_of && lookup.find_record(identity_key) == nullptr &&
          lookup.find_record(keys.reference_key) == nullptr)
        continue;
      conflict_keys.push_back(get_conflict_key(item.transfer_digest));
      conflict_keys.push_back(compute_conflict_key(keys.reference_key, keys.content_tag));
    }
  }
  return conflict_keys;
}

}  // namespace

const ReferenceRecord* BatchLookup::find_record(const RecordKey& key) const {
  const auto record = std::ranges::lower_bound(records, key, {}, &ReferenceRecord::key);
  return record != records.end() && record->key == key ? &*record : nullptr;
}

bool BatchLookup::follows_variant(size_t first_offset, size_t count) const {
  return std::ranges::any_of(
      std::span(identity_keys).subspan(first_offset, count), [&](const RecordKey& key) {
        const auto variant = std::ranges::lower_bound(variants, ReferenceVariant{key, 0});
        return variant != variants.end() && variant->normalized_key == key && variant->offset < first_offset;
      });
}

BatchLookup look_up_reference(SharedStoredReferences source, std::string_view member,
                              std::string_view reference) {
  BatchLookup lookup{std::move(source), {compute_identity_key(member, reference)}};
  if (!is_normalized_reference(reference))
    lookup.identity_keys.push_back(compute_identity_key(member, normalize_reference(reference)));
  if (lookup.source != nullptr) add_stored_records(lookup.identity_keys, lookup);
  return lookup;
}

// The version of the frame is not known yet, so the result serves the rules of each.
BatchLookup look_up_batches(SharedStoredReferences source, std::span<const SharedBatch> batches) {
  BatchLookup lookup{std::move(source)};
  prefetch_batches(batches);
  lookup.identity_keys.reserve(batches.size());
  for (const SharedBatch& batch : batches) {
    for (const BatchItem& item : batch->items)
      lookup.identity_keys.push_back(compute_identity_key(item.fields.member, item.fields.reference));
  }
  lookup.transfer_keys = compute_transfer_keys(batches, lookup.identity_keys);
  std::vector<RecordKey> normalized_keys;
  for (size_t offset = 0; offset < lookup.identity_keys.size(); ++offset) {
    const RecordKey& key = lookup.transfer_keys[offset].reference_key;
    if (key != lookup.identity_keys[offset])
      lookup.variants.push_back({normalized_keys.emplace_back(key), offset});
  }
  std::ranges::sort(lookup.variants);
  if (lookup.source == nullptr) return lookup;
  add_stored_keys(lookup);
  add_stored_records(lookup.identity_keys, lookup);
  add_stored_records(normalized_keys, lookup);
  add_stored_records(list_conflict_keys(batches, lookup), lookup);
  return lookup;
}

BatchLookup try_look_up_batches(const SharedStoredReferences& source, std::span<const SharedBatch> batches) {
  return try_lookup([&] { return look_up_batches(source, batches); }).value_or(BatchLookup());
}

}  // namespace lemark
