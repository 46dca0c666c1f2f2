#include "ledger/stored_references.h"

#include <algorithm>

namespace lemark {
namespace {

void add_stored_records(std::span<const RecordKey> keys, BatchLookup& lookup) {
  if (keys.empty()) return;
  const std::vector<ReferenceRecord> records = lookup.source->find_records(keys);
  lookup.records.insert(lookup.records.end(), records.begin(), records.end());
  std::ranges::sort(lookup.records, {}, &ReferenceRecord::key);
}

}  // namespace

const ReferenceRecord* BatchLookup::find_record(const RecordKey& key) const {
  const auto record = std::ranges::lower_bound(records, key, {}, &ReferenceRecord::key);
  return record != records.end() && record->key == key ? &*record : nullptr;
}

BatchLookup look_up_reference(SharedStoredReferences source, std::string_view member,
                              std::string_view reference) {
  BatchLookup lookup{std::move(source), {compute_identity_key(member, reference)}};
  if (lookup.source != nullptr) add_stored_records(lookup.identity_keys, lookup);
  return lookup;
}

BatchLookup look_up_batch(SharedStoredReferences source, const SignedBatch& batch) {
  BatchLookup lookup{std::move(source)};
  lookup.identity_keys.reserve(batch.items.size());
  for (const BatchItem& item : batch.items) {
    lookup.identity_keys.push_back(compute_identity_key(item.fields.member, item.fields.reference));
  }
  if (lookup.source == nullptr) return lookup;
  add_stored_records(lookup.identity_keys, lookup);

  // A retained conflict record is stored only together with an identity record of other content.
  std::vector<RecordKey> conflict_keys;
  for (size_t offset = 0; offset < batch.items.size(); ++offset) {
    const Digest& digest = batch.items[offset].transfer_digest;
    const ReferenceRecord* original = lookup.find_record(lookup.identity_keys[offset]);
    if (original != nullptr && original->content_tag != get_content_tag(digest)) {
      conflict_keys.push_back(get_conflict_key(digest));
    }
  }
  add_stored_records(conflict_keys, lookup);
  return lookup;
}

std::vector<BatchLookup> look_up_batches(const SharedStoredReferences& source,
                                         std::span<const SharedBatch> batches) {
  std::vector<BatchLookup> lookups;
  lookups.reserve(batches.size());
  for (const SharedBatch& batch : batches) lookups.push_back(look_up_batch(source, *batch));
  return lookups;
}

std::vector<BatchLookup> try_look_up_batches(const SharedStoredReferences& source,
                                             std::span<const SharedBatch> batches) {
  auto lookups = try_lookup([&] { return look_up_batches(source, batches); });
  return lookups ? std::move(*lookups) : std::vector<BatchLookup>(1);
}

}  // namespace lemark
