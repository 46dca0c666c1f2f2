#pragma once

#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "payments/xml_parser.h"

namespace lemark {

// Distinguishes most element names of the schemas, and costs a few instructions.
constexpr uint8_t hash_element_name(std::string_view name) {
  if (name.empty()) return 0;
  return name.size() * 29 + name.front() * size_t{11} + name[name.size() / 2] * size_t{5} + name.back();
}

// An element of an XmlTree. Its descendants follow it in memory, in document order.
struct XmlNode {
  std::string name;
  std::string text;
  std::string currency;  // The attribute Ccy, which is the only attribute in the supported schemas.
  size_t descendant_count = 0;
  uint8_t name_hash = 0;
  std::bitset<256> child_name_hashes;  // Most searches are for an absent element.

  std::span<const XmlNode> get_descendants() const { return {this + 1, descendant_count}; }
  template <typename Visitor>
  void visit_children(const Visitor& visit_child) const {
    for (size_t index = 0; index < descendant_count; index += 1 + get_descendants()[index].descendant_count) {
      visit_child(get_descendants()[index]);
    }
  }
  // `path` is a list of child names, such as "PmtId/TxId". Returns nullptr if the element is absent.
  // Throws Error(invalid_argument) if an element on the path is repeated.
  const XmlNode* find_element(std::string_view path) const;
  // Returns "" if the element is absent. Also throws if it has child elements.
  const std::string& get_text(std::string_view path) const;
};

// One element with its descendants.
class XmlTree final : public XmlHandler {
 public:
  // The start of a root element discards the previous tree.
  void start_element(const XmlElement& element) override;
  void end_element(std::string_view name, std::string_view text) override;

  const XmlNode& get_root() const { return nodes_.front(); }
  // The innermost element that has not ended, or nullptr.
  const XmlNode* get_open_element() const {
    return open_indexes_.empty() ? nullptr : &nodes_[open_indexes_.back()];
  }

 private:
  std::vector<XmlNode> nodes_;  // Those from node_count_ on are kept for their allocations.
  size_t node_count_ = 0;
  std::vector<size_t> open_indexes_;
};

}  // namespace lemark
