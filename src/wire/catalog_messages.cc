#include "wire/catalog_messages.h"

#include "common/codec.h"

namespace lemark {

Bytes encode_catalog_statement(std::string_view origin, const CatalogVersion& version) {
  return encode_fields(std::string_view("lemark/catalog/v1"), origin, version);
}

}  // namespace lemark
