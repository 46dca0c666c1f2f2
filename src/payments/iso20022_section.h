#pragma once

#include "payments/instruction_checker.h"
#include "payments/iso20022_schema.h"
#include "payments/xml_tree.h"

namespace lemark {

// Reads one section at a time: an AppHdr, a GrpHdr or a CdtTrfTxInf. Records an error for each element or
// attribute that no supported schema has.
class SectionReader {
 public:
  explicit SectionReader(InstructionChecker& checker) : checker_(checker) {}

  void start_element(const XmlElement& element);
  void end_element(std::string_view name, std::string_view text);

  bool is_open() const { return !ancestors_.empty(); }
  uint64_t get_line_number() const { return line_number_; }
  const std::string& get_namespace_uri() const { return namespace_uri_; }
  // The section without its ignored elements.
  const XmlNode& get_root() const { return tree_.get_root(); }
  // The whole section without prefixes or indentation. A group header has the totals of one transaction.
  const std::string& get_xml() const { return xml_; }

 private:
  struct Ancestor {
    size_t xml_offset;
    std::string_view namespace_uri;  // Owned by the parser.
    const NameSet* child_names;      // nullptr if the element is omitted from the tree.
  };

  // Returns the element's child names, or nullptr if it is omitted from the tree.
  const NameSet* check_element(const XmlElement& element);
  void append_start_tag(const XmlElement& element);

  InstructionChecker& checker_;
  std::vector<Ancestor> ancestors_;
  XmlTree tree_;
  std::string xml_;
  std::string namespace_uri_;
  uint64_t line_number_ = 0;
};

// The error message for an element that the reader cannot interpret. `location` is, for example, its parent.
std::string describe_unknown_element(std::string_view name, std::string_view location);

}  // namespace lemark
