#include "tools/payments/xml_tree.h"

namespace lemark {

const XmlNode* XmlNode::find_element(std::string_view path) const {
  const size_t separator_offset = path.find('/');
  const std::string_view child_name = path.substr(0, separator_offset);
  const XmlNode* match = nullptr;
  visit_children([&](const XmlNode& child) {
    if (child.name != child_name) return;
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
  if (open_indexes_.empty()) nodes_.clear();
  open_indexes_.push_back(nodes_.size());
  XmlNode& node = nodes_.emplace_back();
  node.name = element.name;
  for (const XmlAttribute& attribute : element.attributes) {
    if (attribute.name == "Ccy" && !attribute.has_namespace) node.currency = attribute.value;
  }
}

void XmlTree::end_element(std::string_view /*name*/, std::string_view text) {
  XmlNode& node = nodes_[open_indexes_.back()];
  node.text = text;
  node.descendant_count = nodes_.size() - open_indexes_.back() - 1;
  open_indexes_.pop_back();
}

}  // namespace lemark
