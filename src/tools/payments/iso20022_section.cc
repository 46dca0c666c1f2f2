#include "tools/payments/iso20022_section.h"

#include "common/text.h"
#include "tools/payments/text_output.h"

namespace lemark {

std::string describe_unknown_element(std::string_view name, std::string_view location) {
  return fmt::format(
      "{0} in {1} is not supported, and could change the payment; if it does not, set --ignore-element {0}",
      quote_text(name), location);
}

bool SectionReader::check_element(const XmlElement& element) {
  const auto& ignored_names = checker_.get_options().ignored_elements;
  if (is_open()) {
    const NameSet* sibling_names = ancestors_.back().child_names;
    if (sibling_names == nullptr || ignored_names.contains(element.name)) return false;
    const std::string& parent_name = tree_.get_open_element()->name;
    if (parent_name == "Sgntr" || ignored_names.contains(parent_name)) return false;
    if (!sibling_names->contains(element.name)) {
      checker_.record_error(element.line_number, describe_unknown_element(element.name, parent_name));
      return false;
    }
    if (element.namespace_uri != namespace_uri_) {
      checker_.record_error(
          element.line_number,
          describe_unknown_element(element.name, "namespace " + quote_text(element.namespace_uri)));
      return false;
    }
  }
  for (const XmlAttribute& attribute : element.attributes) {
    if (attribute.name == "Ccy" || ignored_names.contains(attribute.name)) continue;
    checker_.record_error(element.line_number,
                          "attribute " + describe_unknown_element(attribute.name, element.name));
  }
  return true;
}

void SectionReader::append_start_tag(const XmlElement& element) {
  const auto append_attribute = [this](std::string_view name, std::string_view value) {
    xml_.append(" ").append(name).append("=\"");
    append_xml_text(xml_, value);
    xml_ += '"';
  };
  (xml_ += '<') += element.name;
  if (is_open() && element.namespace_uri != ancestors_.back().namespace_uri) {
    append_attribute("xmlns", element.namespace_uri);
  }
  for (const XmlAttribute& attribute : element.attributes) {
    if (!attribute.has_namespace) append_attribute(attribute.name, attribute.value);
  }
  xml_ += '>';
}

void SectionReader::start_element(const XmlElement& element) {
  if (!is_open()) {
    xml_.clear();
    namespace_uri_ = element.namespace_uri;
    line_number_ = element.line_number;
  }
  const bool is_in_tree = check_element(element);
  if (is_in_tree) tree_.start_element(element);
  const size_t xml_offset = xml_.size();
  append_start_tag(element);
  ancestors_.push_back(
      {xml_offset, element.namespace_uri, is_in_tree ? &get_child_names(element.name) : nullptr});
  if (xml_.size() > max_payload_bytes) {
    checker_.throw_fatal_error(
        line_number_, fmt::format("the element exceeds the payload limit of {} bytes", max_payload_bytes));
  }
}

void SectionReader::end_element(std::string_view name, std::string_view text) {
  const Ancestor ancestor = ancestors_.back();
  ancestors_.pop_back();
  if (ancestor.child_names != nullptr) tree_.end_element(name, text);
  if (ancestors_.size() == 1 && (name == "NbOfTxs" || name == "CtrlSum" || name == "TtlIntrBkSttlmAmt")) {
    xml_.resize(ancestor.xml_offset);
    if (name == "NbOfTxs") xml_ += "<NbOfTxs>1</NbOfTxs>";
    return;
  }
  if (!text.empty()) {
    // Deeper in a section, a name such as Id is a component in one type and text in another.
    if (ancestors_.size() <= 1 && ancestor.child_names != nullptr && !ancestor.child_names->empty()) {
      checker_.record_error(
          line_number_, fmt::format("{} has the text {}, expected child elements", name, quote_text(text)));
    }
    append_xml_text(xml_, text);
  }
  xml_.append("</").append(name) += '>';
}

}  // namespace lemark
