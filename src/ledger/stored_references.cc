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
  if (lookup.source != nullptr) add_stored_records(lookup.identity_keys, lookup);
  return lookup;
}

BatchLookup look_up_batches(SharedStoredReferences source, std::span<const SharedBatch> batches) {
  BatchLookup lookup{std::move(source)};
  prefetch_batches(batches);
  for (const SharedBatch& batch : batches) {
    for (const BatchItem& item : batch->items) {
      const auto& [member, reference] = std::tie(item.fields.member, item.fields.reference);
      if (!is_normalized_reference(reference)) {
        lookup.variants.push_back(
            {compute_identity_key(member, normalize_reference(reference)), lookup.identity_keys.size()});
      }
      lookup.identity_keys.push_back(compute_identity_key(member, reference));
    }
  }
  std::ranges::sort(lookup.variants);
  if (lookup.source == nullptr) return lookup;
  add_stored_records(lookup.identity_keys, lookup);
  if (lookup.records.empty()) return lookup;

  // A retained conflict record is stored only together with an identity record of other content.
  std::vector<RecordKey> conflict_keys;
  auto identity_key = lookup.identity_keys.begin();
  for (const SharedBatch& batch : batches) {
    for (const BatchItem& item : batch->items) {
      const ReferenceRecord* original = lookup.find_record(*identity_key++);
      if (original != nullptr && original->content_tag != get_content_tag(item.transfer_digest)) {
        conflict_keys.push_back(get_conflict_key(item.transfer_digest));
      }
    }
  }
  add_stored_records(conflict_keys, lookup);
  return lookup;
}

BatchLookup try_look_up_batches(const SharedStoredReferences& source, std::span<const SharedBatch> batches) {
  return try_lookup([&] { return look_up_batches(source, batches); }).value_or(BatchLookup());
}

}  // namespace lemark
