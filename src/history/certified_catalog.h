#pragma once

// The digests of archived segments and reference tables, which a majority has verified and signed. A replica
// adopts them instead of reading that history.

#include "history/catalog_entry.h"
#include "receipt/configuration_history.h"
#include "wire/catalog_messages.h"

namespace lemark {

// In the directory of a History.
constexpr const char* certified_catalog_file_name = "certified-catalog";

// Its pages are in the archives.
struct CatalogRoot {
  uint64_t configuration_number = 0;  // Of the voters that sign it.
  Checkpoint checkpoint;              // The latest of the segments' closing certificates.
  CatalogPage segments;               // From index 1 on. Governors have signed the loss of each gap.
  Bytes table_format_id;
  CatalogPage tables;
  std::vector<Bytes> spelling_patterns;  // Of a SpellingIndex, which otherwise learns them from the leaves.

  LogIndex get_last_index() const { return segments.empty() ? 0 : segments.back().record.range.last_index; }
  CatalogVersion compute_version() const;
  static auto tie_fields(auto& self) {
    return std::tie(self.configuration_number, self.checkpoint, self.segments, self.table_format_id,
                    self.tables, self.spelling_patterns);
  }
};

struct CertifiedCatalog {
  CatalogRoot root;
  std::vector<ReplicaSignature> signatures;

  static auto tie_fields(auto& self) { return std::tie(self.root, self.signatures); }
};

uint64_t count_segments(const CatalogPage& entries);
// Folds `entries` as a Catalog does, and passes each new page to `store_page`.
void fold_catalog_entries(CatalogPage& entries, size_t page_entry_count,
                          const std::function<void(const Extent&, Bytes content)>& store_page);

Bytes encode_certified_catalog(const CertifiedCatalog& catalog);
// Throws Error(invalid_argument).
CertifiedCatalog parse_certified_catalog(ByteView encoded);
// Throws Error(not_found) if `configurations` does not reach the catalog, and Error(bad_signature) if it
// lacks a majority or a disaster recovery has discarded its checkpoint.
void verify_certified_catalog(const ConfigurationHistory& configurations, const CertifiedCatalog& catalog);

}  // namespace lemark
