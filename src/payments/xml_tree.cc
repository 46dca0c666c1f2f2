#include "payments/xml_tree.h"

namespace lemark {

constexpr size_t max_reused_text_bytes = 256;

const XmlNode* XmlNode::find_element(std::string_view path) const {
  const size_t separator_offset = path.find('/');
  const std::string_view child_name = path.substr(0, separator_offset);
  const uint8_t child_hash = hash_element_name(child_name);
  if (!child_name_hashes[child_hash]) return nullptr;
  const XmlNode* match = nullptr;
  visit_children([&](const XmlNode& child) {
    if (child.name_hash != child_hash || child.name != child_name) return;
    if (match != nullptr) throw_error(ErrorCode::invalid_argument, "{} is repeated in {}", child_name, name);
    match = &child;
  });
  if (match == nullptr || separator_offset == std::string_view::npos) return match;
  return match->find_element(path.substr(separator_offset + 1));
}

const std::string& XmlNode::get_text(std::string_view path) const {
  static const std::string empty_text;
  const XmlNode* element = find_element(path);
  if (element == nullptr) return empty_text;
  if (element->descendant_count > 0) {
    throw_error(ErrorCode::invalid_argument, "{} has child elements, expected text", path);
  }
  return element->text;
}

void XmlTree::start_element(const XmlElement& element) {
  const uint8_t name_hash = hash_element_name(element.name);
  if (open_indexes_.empty()) {
    node_count_ = 0;
  } else {
    nodes_[open_indexes_.back()].child_name_hashes[name_hash] = true;
  }
  open_indexes_.push_back(node_count_);
  if (node_count_ == nodes_.size()) nodes_.emplace_back();
  XmlNode& node = nodes_[node_count_++];
  if (node.name != element.name) node.name = element.name;
  node.name_hash = name_hash;
  node.child_name_hashes.reset();
  node.text.clear();
  node.currency.clear();
  for (const XmlAttribute& attribute : element.attributes) {
    if (attribute.name == "Ccy" && !attribute.has_namespace) node.currency = attribute.value;
  }
}

void XmlTree::end_element(std::string_view /*name*/, std::string_view text) {
  XmlNode& node = nodes_[open_indexes_.back()];
  if (!text.empty()) node.text += text;
  // Otherwise each of thousands of nodes could keep the longest text of any earlier tree.
  if (node.text.capacity() > max_reused_text_bytes) node.text.shrink_to_fit();
  node.descendant_count = node_count_ - open_indexes_.back() - 1;
  open_indexes_.pop_back();
}

}  // namespace lemark
