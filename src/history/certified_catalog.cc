#include "history/certified_catalog.h"

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view catalog_tag = "lemark/certified-catalog/v1";

}  // namespace

uint64_t count_segments(const CatalogPage& entries) {
  uint64_t segment_count = 0;
  for (const CatalogEntry& entry : entries) segment_count += entry.segment_count;
  return segment_count;
}

void fold_catalog_entries(CatalogPage& entries, size_t page_entry_count,
                          const std::function<void(const Extent&, Bytes content)>& store_page) {
  for (uint8_t level = 0, max_level = 0; level <= max_level;) {
    const auto [begin, end] = find_foldable_entries(entries, level, page_entry_count);
    if (begin == end) {
      ++level;
      continue;
    }
    const CatalogPage page(begin, end);
    Bytes content = encode_catalog_page(page);
    const CatalogEntry summary = summarize_catalog_page(page, content);
    store_page(summary.record.manifest, std::move(content));
    entries.insert(entries.erase(begin, end), summary);
    max_level = summary.level;
  }
}

CatalogVersion CatalogRoot::compute_version() const {
  return {get_last_index(), count_segments(tables), compute_sha256({encode_fields(*this)})};
}

Bytes encode_certified_catalog(const CertifiedCatalog& catalog) {
  return encode_fields(catalog_tag, catalog);
}

CertifiedCatalog parse_certified_catalog(ByteView encoded) {
  ByteReader reader(encoded);
  if (const auto tag = reader.read_value<std::string_view>(); tag != catalog_tag) {
    throw_error(ErrorCode::invalid_argument, "catalog has format {}, expected {}", quote_text(tag),
                catalog_tag);
  }
  return decode_value<CertifiedCatalog>(reader.get_remaining());
}

void verify_certified_catalog(const ConfigurationHistory& configurations, const CertifiedCatalog& catalog) {
  const CatalogRoot& root = catalog.root;
  const Configuration* configuration = configurations.find_configuration(root.configuration_number);
  if (configuration == nullptr) {
    throw_error(ErrorCode::not_found, "the catalog's configuration {} is unknown", root.configuration_number);
  }
  const ReplicaSet signers = verify_replica_signatures(
      *configuration, encode_catalog_statement(configuration->origin, root.compute_version()),
      catalog.signatures);
  if (!contains_majority(signers, configuration->get_voters())) {
    throw_error(ErrorCode::bad_signature,
                "the catalog through index {} has {} signatures, fewer than a majority",
                root.get_last_index(), catalog.signatures.size());
  }
  configurations.get_certifying_configuration(root.checkpoint);
}

}  // namespace lemark
