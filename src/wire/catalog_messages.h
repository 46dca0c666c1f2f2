#pragma once

// The peer messages that certify and distribute the catalog of archived history.

#include "receipt/checkpoint.h"

namespace lemark {

// Every certified catalog is correct, and replicas keep the one with the highest version.
struct CatalogVersion {
  LogIndex last_index = 0;
  uint64_t table_count = 0;
  Digest digest{};

  auto operator<=>(const CatalogVersion&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.last_index, self.table_count, self.digest); }
};

Bytes encode_catalog_statement(std::string_view origin, const CatalogVersion& version);

// Only a hint.
struct CatalogAnnouncement {
  static constexpr std::string_view name = "catalog_announcement";
  CatalogVersion version;

  static auto tie_fields(auto& self) { return std::tie(self.version); }
};

// Asks for the certified catalog, if its version exceeds `known_version`.
struct CatalogRequest {
  static constexpr std::string_view name = "catalog_request";
  CatalogVersion known_version;

  static auto tie_fields(auto& self) { return std::tie(self.known_version); }
};

struct CatalogOffer {
  static constexpr std::string_view name = "catalog_offer";
  SharedBytes tail;  // encode_certified_catalog.

  static auto tie_fields(auto& self) { return std::tie(self.tail); }
};

// Asks a voter to verify an extension of the catalog `base_version`, and to sign the result.
struct CatalogProposal {
  static constexpr std::string_view name = "catalog_proposal";
  CatalogVersion base_version;
  SharedBytes tail;  // A CatalogExtension.

  static auto tie_fields(auto& self) { return std::tie(self.base_version, self.tail); }
};

struct CatalogSignature {
  static constexpr std::string_view name = "catalog_signature";
  CatalogVersion version;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.version, self.signature); }
};

}  // namespace lemark
