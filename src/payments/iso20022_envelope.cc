#include "payments/iso20022_envelope.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "common/text.h"
#include "payments/iso20022_conditions.h"
#include "payments/iso20022_parties.h"

namespace lemark {
namespace {

// The tables cover the business file header (head.002), the STEP2 input file, Swift's DataPDU and SOAP.

// Elements that hold only other elements.
const NameSet& get_container_names() {
  static const NameSet names = split_names(
      "PyldDesc PyldData PyldDtls PyldTpDtls ApplSpcfcs ApplSpcfcInf MnfstData MnfstDtls "
      "Header Message Sender Receiver FullName InterfaceInfo NetworkInfo SWIFTNetNetworkInfo");
  return names;
}

// Elements that identify, route or sign a file. Their content is not read.
const NameSet& get_informational_names() {
  static const NameSet names = split_names(
      "PyldIdr CreDtAndTm SysUsr Sgntr Signature NbOfDocs SndgInst RcvgInst FileRef FDtTm "
      "Revision SenderReference Format DN X1 X2 X3 X4 FinancialInstitution BranchInformation CityName "
      "Location CountryCode UserReference MessageCreator MessageNature ValidationLevel Sumid ServiceURI "
      "MessageTypeURI ProductInfo Priority IsNotificationRequested DuplicateHistory Network SessionNr SeqNr "
      "SWIFTRef SNLRef Reference SnFQueueName SnFInputTime SnFDeliveryTime ValidationDescriptor "
      "SecurityInfo LAU");
  return names;
}

// The only value that each of these fields has in a live file of payment orders.
constexpr std::pair<std::string_view, std::string_view> required_values[] = {
    {"TstCode", "P"}, {"FType", "ICF"}, {"SubFormat", "Input"}, {"MessageContext", "Original"}};

bool parse_boolean(std::string_view name, std::string_view text) {
  if (text == "true" || text == "1") return true;
  if (text == "false" || text == "0") return false;
  throw_error(ErrorCode::invalid_argument, "{} is {}, expected true or false", name, quote_text(text));
}

bool equals_count(std::string_view text, size_t expected_count) {
  size_t count = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &count) && count == expected_count;
}

// True for a wrapper such as TestMessages or CancelledPayments.
bool has_status_in_name(std::string_view name) {
  static const NameSet words = split_names(
      "test cancel cxl recall reject rjct draft copy copies return revers refund onhold held suspend blocked "
      "void simulat training pilot advice orgnl archive");
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  return std::ranges::any_of(
      words, [&](std::string_view word) { return lowercase_name.find(word) != std::string::npos; });
}

bool is_supported_message(std::string_view message_name) {
  return message_name.starts_with("pacs.008") || message_name.starts_with("pacs.009") ||
         message_name.starts_with("head.");
}

std::string describe_unsupported_message(std::string_view name) {
  return fmt::format("the message type is {}, expected pacs.008 or pacs.009 of version 02 or later",
                     quote_text(name));
}

}  // namespace

void EnvelopeReader::check_namespace(const XmlElement& element) {
  const std::string_view message_name = find_message_name(element.namespace_uri);
  if (message_name.empty() || is_supported_message(message_name)) return;
  checker_.throw_fatal_error(element.line_number, describe_unsupported_message(message_name));
}

void EnvelopeReader::mark_wrappers() {
  for (Ancestor& ancestor : ancestors_) ancestor.is_wrapper = true;
}

void EnvelopeReader::check_attributes(const XmlElement& element) {
  static const NameSet known_names = split_names("Id id version Version encodingStyle mustUnderstand");
  for (const XmlAttribute& attribute : element.attributes) {
    if (!known_names.contains(attribute.name) &&
        !checker_.get_options().ignored_elements.contains(attribute.name)) {
      record_unknown_name(element.line_number, attribute.name);
    }
  }
}

void EnvelopeReader::start_element(const XmlElement& element) {
  if (is_in_header()) return header_section_.start_element(element);
  check_namespace(element);
  if (element.name == "AppHdr") {
    check_header_is_consumed();
    mark_wrappers();
    return header_section_.start_element(element);
  }
  const bool is_ignored_by_option = checker_.get_options().ignored_elements.contains(element.name);
  const bool is_informational =
      !is_ignored_by_option && (get_informational_names().contains(element.name) ||
                                (!ancestors_.empty() && ancestors_.back().is_informational));
  const bool is_ignored =
      is_ignored_by_option || is_informational || (!ancestors_.empty() && ancestors_.back().is_ignored);
  if (!is_ignored && !ancestors_.empty() && ancestors_.back().is_document && element.name != "Document") {
    checker_.throw_fatal_error(element.line_number, describe_unsupported_message(element.name));
  }
  if (!is_ignored) check_attributes(element);
  ancestors_.push_back({.line_number = element.line_number,
                        .is_ignored = is_ignored,
                        .is_document = element.name == "Document",
                        .is_informational = is_informational});
}

void EnvelopeReader::end_element(std::string_view name, std::string_view text) {
  if (is_in_header()) {
    header_section_.end_element(name, text);
    if (is_in_header()) return;
    has_unconsumed_header_ = true;
    checker_.run_check(header_section_.get_line_number(),
                       [this] { read_header(header_section_.get_root()); });
    return;
  }
  const Ancestor element = ancestors_.back();
  ancestors_.pop_back();
  if (element.has_message && element.has_unused_flag) record_unused_flag(element.line_number);
  if (!element.has_message && element.is_possible_duplicate)
    set_duplicate_flag(element.line_number, *element.is_possible_duplicate);
  // Swift's DuplicateHistory has a possible duplicate emission or message.
  if (element.is_informational && (name == "PDE" || name == "PDM"))
    set_duplicate_flag(element.line_number, true);
  if (element.is_ignored) return;
  if (name == "NumCTBlk" || name == "TtlNbOfDocs") {
    check_declared_count();
    declared_count_ = {std::string(name), std::string(text), element.line_number, message_count_};
    return;
  }
  bool is_known = true;
  if (element.is_wrapper || get_container_names().contains(name)) {
    is_known = text.empty() && !has_status_in_name(name);
  } else {
    checker_.run_check(element.line_number, [&] { is_known = read_field(element.line_number, name, text); });
  }
  if (!is_known) record_unknown_name(element.line_number, name);
}

void EnvelopeReader::set_duplicate_flag(uint64_t line_number, bool is_possible_duplicate) {
  if (ancestors_.empty()) {
    if (is_possible_duplicate) record_unused_flag(line_number);
    return;
  }
  Ancestor& parent = ancestors_.back();
  parent.has_unused_flag |= is_possible_duplicate;
  parent.is_possible_duplicate = parent.has_unused_flag;
}

void EnvelopeReader::record_unused_flag(uint64_t line_number) {
  checker_.record_error(line_number, "no message follows the possible duplicate flag within its envelope");
}

bool EnvelopeReader::read_field(uint64_t line_number, std::string_view name, std::string_view text) {
  static const NameSet service_names =
      split_names("SrvcId Service RequestType RequestSubtype MessageIdentifier PyldTp Tp DocTp");
  static const NameSet other_message_counts = split_names("NumPCRBlk NumRFRBlk NumROIBlk NumSRBlk");
  for (const auto& [field_name, expected_text] : required_values) {
    if (name != field_name) continue;
    if (text == expected_text) return true;
    throw_error(ErrorCode::invalid_argument,
                "{} is {}, expected {}: a test, a copy or a delivered file moves no money", name,
                quote_text(text), expected_text);
  }
  if (name == "PssblDplctFlg" || name == "IsPossibleDuplicate") {
    set_duplicate_flag(line_number, parse_boolean(name, text));
  } else if (service_names.contains(name)) {
    check_service_name(name, text);
  } else if (other_message_counts.contains(name)) {
    if (equals_count(text, 0)) return true;
    throw_error(ErrorCode::invalid_argument, "{} is {}, expected 0: only pacs.008 and pacs.009 are supported",
                name, quote_text(text));
  } else {
    return false;
  }
  return true;
}

const MemberRecord* EnvelopeReader::find_header_member(const XmlNode& header, const std::string& name) const {
  constexpr size_t test_indicator_offset = 7;
  const XmlNode* agent = header.find_element(name + "/FIId");
  const std::string& identifier =
      agent == nullptr ? header.get_text(name + "/OrgId/Id/OrgId/AnyBIC") : get_agent_identifier(*agent);
  const MemberRecord* member = checker_.find_member(identifier);
  const bool is_bic = agent == nullptr || !agent->get_text("FinInstnId/BICFI").empty() ||
                      !agent->get_text("FinInstnId/BIC").empty();
  const std::string bic = is_bic ? identifier : "";
  if (member == nullptr && bic.size() > test_indicator_offset && bic[test_indicator_offset] == '0') {
    throw_error(ErrorCode::invalid_argument, "AppHdr/{} {} is a test BIC, and not that of a member", name,
                quote_text(bic));
  }
  return member;
}

void EnvelopeReader::read_header(const XmlNode& header) {
  const PaymentFileOptions& options = checker_.get_options();
  declared_message_name_ = header.get_text("MsgDefIdr");
  for (const char* path : {"MsgDefIdr", "BizSvc", "MktPrctc/Id"})
    check_service_name(path, header.get_text(path));
  if (const XmlNode* date = header.find_element("BizPrcgDt")) {
    check_start_time(date->name, date->text, options.time_zone, options);
  }
  if (const XmlNode* flag = header.find_element("PssblDplct");
      flag != nullptr && parse_boolean(flag->name, flag->text)) {
    header_.resend_flag = ResendFlag::possible_duplicate;
  }
  if (const XmlNode* copy = header.find_element("CpyDplct")) {
    if (copy->text != "DUPL") {
      throw_error(ErrorCode::invalid_argument,
                  "CpyDplct is {}: a copy is for information, and moves no money", quote_text(copy->text));
    }
    header_.resend_flag = ResendFlag::duplicate;
  }
  const MemberRecord* sender = find_header_member(header, "Fr");
  if (sender != nullptr && sender->name != options.member) {
    throw_error(ErrorCode::invalid_argument, "AppHdr/Fr is {}, but the submitting member is {}", sender->name,
                options.member);
  }
  const MemberRecord* receiver = find_header_member(header, "To");
  if (receiver != nullptr && receiver->name != options.member) header_.receiver = receiver;
}

MessageHeader EnvelopeReader::start_message(const XmlElement& root) {
  check_namespace(root);
  check_attributes(root);
  mark_wrappers();
  ++message_count_;
  has_unconsumed_header_ = false;
  const std::string declared_name = std::exchange(declared_message_name_, {});
  const std::string_view message_type = get_message_type(root.name);
  if (!declared_name.empty() &&
      absl::AsciiStrToLower(declared_name).find(message_type) == std::string::npos) {
    checker_.record_error(root.line_number, fmt::format("MsgDefIdr is {}, but the message is a {}",
                                                        quote_text(declared_name), message_type));
  }
  if (!ancestors_.empty() && ancestors_.back().is_informational) {
    checker_.record_error(root.line_number,
                          "the message is inside an element that only identifies, routes or signs the file");
  }
  bool is_possible_duplicate = false;
  for (Ancestor& ancestor : ancestors_) {
    is_possible_duplicate |= ancestor.is_possible_duplicate.value_or(false);
    ancestor.has_message = true;
    ancestor.has_unused_flag = false;
  }
  if (is_possible_duplicate && header_.resend_flag == ResendFlag::none) {
    header_.resend_flag = ResendFlag::possible_duplicate;
  }
  return std::exchange(header_, {});
}

void EnvelopeReader::check_declared_count() {
  if (!declared_count_) return;
  const size_t count = message_count_ - declared_count_->preceding_message_count;
  if (equals_count(declared_count_->text, count)) return;
  checker_.record_error(declared_count_->line_number,
                        fmt::format("{} is {}, but {} messages follow", declared_count_->element_name,
                                    quote_text(declared_count_->text), count));
}

void EnvelopeReader::check_header_is_consumed() {
  if (!has_unconsumed_header_) return;
  checker_.record_error(header_section_.get_line_number(),
                        fmt::format("no pacs.008 or pacs.009 message follows the AppHdr with MsgDefIdr {}",
                                    quote_text(declared_message_name_)));
}

void EnvelopeReader::record_unknown_name(uint64_t line_number, std::string_view name) {
  if (reported_names_.emplace(name).second) {
    checker_.record_error(line_number, describe_unknown_element(name, "the envelope"));
  }
}

void EnvelopeReader::finish_file() {
  if (message_count_ == 0) checker_.throw_fatal_error(1, "the file has no pacs.008 or pacs.009 message");
  check_header_is_consumed();
  check_declared_count();
}

}  // namespace lemark
