#include "payments/iso20022_section.h"

#include "common/text.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

// Returns get_child_names(name), or nullptr unless `name` is one of `sibling_names`.
const NameSet* find_child_names(const NameSet& sibling_names, std::string_view name) {
  struct CacheEntry {
    const NameSet* sibling_names = nullptr;
    std::string_view name;
    const NameSet* child_names = nullptr;
  };
  thread_local std::array<CacheEntry, 1021> cache;
  CacheEntry& entry =
      cache[(reinterpret_cast<uintptr_t>(&sibling_names) + hash_element_name(name)) % cache.size()];
  if (entry.sibling_names != &sibling_names || entry.name != name) {
    const auto match = sibling_names.find(name);
    if (match == sibling_names.end()) return nullptr;
    entry = {&sibling_names, *match, &get_child_names(name)};
  }
  return entry.child_names;
}

}  // namespace

std::string describe_unknown_element(std::string_view name, std::string_view location) {
  return fmt::format(
      "{0} in {1} is not supported, and could change the payment; if it does not, set --ignore-element {0}",
      quote_text(name), location);
}

const NameSet* SectionReader::check_element(const XmlElement& element) {
  const auto& ignored_names = checker_.get_options().ignored_elements;
  const NameSet* child_names = is_open() ? nullptr : &get_child_names(element.name);
  if (is_open()) {
    const NameSet* sibling_names = ancestors_.back().child_names;
    if (sibling_names == nullptr || ignored_names.contains(element.name)) return nullptr;
    const std::string_view parent_name = tree_.get_open_element()->name;
    if (parent_name == "Sgntr" || ignored_names.contains(parent_name)) return nullptr;
    child_names = find_child_names(*sibling_names, element.name);
    if (child_names == nullptr) {
      checker_.record_error(element.line_number, describe_unknown_element(element.name, parent_name));
      return nullptr;
    }
    if (element.namespace_uri != namespace_uri_) {
      checker_.record_error(
          element.line_number,
          describe_unknown_element(element.name, "namespace " + quote_text(element.namespace_uri)));
      return nullptr;
    }
  }
  for (const XmlAttribute& attribute : element.attributes) {
    if (attribute.name == "Ccy" || ignored_names.contains(attribute.name)) continue;
    checker_.record_error(element.line_number,
                          "attribute " + describe_unknown_element(attribute.name, element.name));
  }
  return child_names;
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
  const NameSet* child_names = check_element(element);
  if (child_names != nullptr) tree_.start_element(element);
  const size_t xml_offset = xml_.size();
  append_start_tag(element);
  ancestors_.push_back({xml_offset, element.namespace_uri, child_names});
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
  ((xml_ += '<') += '/').append(name) += '>';
}

}  // namespace lemark
