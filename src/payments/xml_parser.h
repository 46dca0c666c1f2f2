#pragma once

#include <istream>
#include <span>
#include <string_view>

#include "payments/file_diagnostics.h"

namespace lemark {

struct XmlAttribute {
  std::string_view name;
  std::string value;
  bool has_namespace = false;
};

struct XmlElement {
  std::string_view name;  // Without a namespace prefix.
  std::string_view namespace_uri;
  std::span<const XmlAttribute> attributes;  // Without those of XML and XML Schema themselves.
  uint64_t line_number = 0;
};

// Receives UTF-8 text, whatever the file's encoding. A method may throw, which ends the parse.
class XmlHandler {
 public:
  virtual ~XmlHandler() = default;
  virtual void start_element(const XmlElement& element) = 0;
  // `text` is the character data since the previous tag, without surrounding white space.
  virtual void end_element(std::string_view name, std::string_view text) = 0;
  // The transfers read so far. Each permits two more root elements.
  virtual size_t get_transfer_count() const { return 0; }
};

// Streams `input` through libxml2 in bounded memory, and reports syntax errors to `diagnostics`.
// Accepts several root elements in a row, since a business header often precedes its document
// without an envelope. Refuses a document type declaration, so no entity is ever defined.
void parse_xml(std::istream& input, XmlHandler& handler, FileDiagnostics& diagnostics);

}  // namespace lemark
