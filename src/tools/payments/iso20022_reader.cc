#include "tools/payments/iso20022_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/text.h"
#include "tools/payments/field_parsers.h"
#include "tools/payments/text_output.h"
#include "tools/payments/xml_parser.h"

namespace lemark {
namespace {

constexpr std::string_view namespace_prefix = "urn:iso:std:iso:20022:tech:xsd:";
// No currency of a ledger has more minor digits.
constexpr uint8_t control_sum_digits = 8;

// The values that the reader takes from a group header or a transaction.
enum Field : uint8_t {
  message_id,
  creation_time,
  transaction_count,
  control_sum,
  total_amount,
  instruction_id,
  end_to_end_id,
  transaction_id,
  uetr,
  amount,
  currency,
  instructing_agent,
  debtor_agent,
  debtor,
  instructed_agent,
  first_intermediary,
  second_intermediary,
  third_intermediary,
  creditor_agent,
  creditor,
  field_count,
};
using FieldValues = std::array<std::string, field_count>;

// Keyed by the path below GrpHdr or CdtTrfTxInf.
const absl::flat_hash_map<std::string, Field>& get_fields_by_path() {
  static const auto fields_by_path = [] {
    absl::flat_hash_map<std::string, Field> fields = {{"/MsgId", message_id},
                                                      {"/CreDtTm", creation_time},
                                                      {"/NbOfTxs", transaction_count},
                                                      {"/CtrlSum", control_sum},
                                                      {"/TtlIntrBkSttlmAmt", total_amount},
                                                      {"/PmtId/InstrId", instruction_id},
                                                      {"/PmtId/EndToEndId", end_to_end_id},
                                                      {"/PmtId/TxId", transaction_id},
                                                      {"/PmtId/UETR", uetr},
                                                      {"/IntrBkSttlmAmt", amount}};
    const std::pair<std::string, Field> agents[] = {{"/InstgAgt", instructing_agent},
                                                    {"/DbtrAgt", debtor_agent},
                                                    {"/Dbtr", debtor},
                                                    {"/InstdAgt", instructed_agent},
                                                    {"/IntrmyAgt1", first_intermediary},
                                                    {"/IntrmyAgt2", second_intermediary},
                                                    {"/IntrmyAgt3", third_intermediary},
                                                    {"/CdtrAgt", creditor_agent},
                                                    {"/Cdtr", creditor}};
    for (const auto& [path, field] : agents) {
      for (const char* identifier : {"BICFI", "BIC", "ClrSysMmbId/MmbId"}) {
        fields.emplace(path + "/FinInstnId/" + identifier, field);
      }
    }
    return fields;
  }();
  return fields_by_path;
}

// Returns "" unless `element_name` is the root of a supported message.
std::string_view get_message_type(std::string_view element_name) {
  if (element_name == "FIToFICstmrCdtTrf") return "pacs.008";
  return element_name == "FICdtTrf" || element_name == "FinInstnCdtTrf" ? "pacs.009" : "";
}

// Reads an xs:decimal, which has no digit grouping.
uint64_t parse_xml_amount(const std::string& text, const CurrencyRecord& currency_record) {
  if (text.find_first_not_of("+0123456789.") != std::string::npos) {
    throw_error(ErrorCode::invalid_argument, "amount {} is not an XML decimal, such as 1234.50",
                quote_text(text));
  }
  return parse_localized_amount(text, currency_record, '.');
}

// An amount in units of 10^-control_sum_digits.
using ScaledAmount = unsigned __int128;

ScaledAmount scale_amount(uint64_t amount_minor, uint8_t minor_digits) {
  ScaledAmount scaled = amount_minor;
  for (uint8_t digits = minor_digits; digits < control_sum_digits; ++digits) scaled *= 10;
  return scaled;
}

// Follows one message from its root element to its end.
class MessageReader {
 public:
  MessageReader(const XmlElement& root, InstructionChecker& checker)
      : checker_(checker), root_name_(root.name), namespace_uri_(root.namespace_uri) {
    const size_t name_offset = namespace_uri_.rfind("pacs.");
    instruction_.identifiers.message_name =
        name_offset == std::string::npos ? get_message_type(root.name) : namespace_uri_.substr(name_offset);
    group_line_number_ = root.line_number;
  }

  void start_element(const XmlElement& element) {
    if (ancestors_.empty()) start_section(element);
    const bool changes_namespace =
        element.namespace_uri != (ancestors_.empty() ? namespace_uri_ : ancestors_.back().namespace_uri);
    ancestors_.push_back({path_.size(), section_xml_.size(), element.namespace_uri});
    if (ancestors_.size() > 1) (path_ += '/') += element.name;
    (section_xml_ += '<') += element.name;
    if (changes_namespace) append_attribute("xmlns", element.namespace_uri);
    for (const XmlAttribute& attribute : element.attributes) {
      append_attribute(attribute.name, attribute.value);
      if (attribute.name == "Ccy" && path_ == "/IntrBkSttlmAmt") values_[currency] = attribute.value;
    }
    section_xml_ += '>';
    if (section_xml_.size() > max_payload_bytes) {
      checker_.throw_fatal_error(
          section_line_number_,
          fmt::format("the element exceeds the payload limit of {} bytes", max_payload_bytes));
    }
    is_leaf_element_ = true;
  }

  // Returns true at the end of the message.
  bool end_element(std::string_view name, std::string_view text) {
    if (ancestors_.empty()) {
      check_group_totals();
      return true;
    }
    const Ancestor ancestor = ancestors_.back();
    ancestors_.pop_back();
    if (!text.empty()) append_xml_text(section_xml_, text);
    section_xml_.append("</").append(name) += '>';
    const auto field = get_fields_by_path().find(path_);
    if (field != get_fields_by_path().end()) store_field(field->second, text, ancestor);
    is_leaf_element_ = false;
    path_.resize(ancestor.path_size);
    if (ancestors_.empty()) end_section(name);
    return false;
  }

 private:
  struct Ancestor {
    size_t path_size;
    size_t xml_size;
    std::string_view namespace_uri;  // Owned by the parser.
  };

  void append_attribute(std::string_view name, std::string_view value) {
    section_xml_.append(" ").append(name).append("=\"");
    append_xml_text(section_xml_, value);
    section_xml_ += '"';
  }

  // A section is a child of the message's root element.
  void start_section(const XmlElement& element) {
    if (element.name != "GrpHdr" && element.name != "CdtTrfTxInf" && element.name != "SplmtryData") {
      checker_.throw_fatal_error(element.line_number, fmt::format("unexpected element {} in {}",
                                                                  quote_text(element.name), root_name_));
    }
    if (payload_prefix_.empty() != (element.name == "GrpHdr")) {
      checker_.throw_fatal_error(element.line_number,
                                 "GrpHdr must occur once, as the message's first element");
    }
    section_line_number_ = element.line_number;
    section_xml_.clear();
    for (std::string& value : values_) value.clear();
  }

  void store_field(Field field, std::string_view text, const Ancestor& ancestor) {
    const bool is_agent = field >= instructing_agent;
    if (!is_leaf_element_ || (!is_agent && !values_[field].empty())) {
      checker_.record_error(section_line_number_,
                            fmt::format("{} is repeated or has child elements", path_.substr(1)));
    }
    // A BIC precedes a clearing system member ID, and takes priority.
    if (values_[field].empty()) values_[field] = text;
    // The payload holds one transaction, so the totals of the group do not apply to it.
    if (field == transaction_count || field == control_sum || field == total_amount) {
      section_xml_.resize(ancestor.xml_size);
      if (field == transaction_count) section_xml_ += "<NbOfTxs>1</NbOfTxs>";
    }
  }

  void end_section(std::string_view name) {
    if (name == "GrpHdr") {
      end_group_header();
    } else if (name == "CdtTrfTxInf") {
      ++transaction_count_;
      checker_.add_instruction(section_line_number_,
                               [this]() -> PaymentInstruction& { return build_instruction(); });
    }
  }

  void end_group_header() {
    group_values_ = values_;
    group_line_number_ = section_line_number_;
    instruction_.identifiers.message_id = values_[message_id];
    try {
      if (values_[creation_time].empty()) throw_error(ErrorCode::invalid_argument, "CreDtTm is missing");
      const PaymentFileOptions& options = checker_.get_options();
      instruction_.transfer.created_at =
          parse_localized_time(values_[creation_time], options.date_order, options.time_zone);
    } catch (const Error& error) {
      checker_.throw_fatal_error(group_line_number_, fmt::format("GrpHdr: {}", error.what()));
    }
    payload_prefix_ = "<Document xmlns=\"";
    append_xml_text(payload_prefix_, namespace_uri_);
    payload_prefix_ += fmt::format("\"><{}>{}", root_name_, section_xml_);
    payload_suffix_ = fmt::format("</{}></Document>", root_name_);
  }

  // Returns the first member among `agents`, which are in payment chain order from the ledger outward.
  const std::string& resolve_agent(std::string_view side, std::initializer_list<Field> agents) const {
    std::vector<std::string> identifiers;
    for (const Field agent : agents) {
      const std::string& identifier = values_[agent].empty() ? group_values_[agent] : values_[agent];
      if (identifier.empty()) continue;
      if (const MemberRecord* member = checker_.find_member(identifier)) return member->name;
      identifiers.push_back(quote_text(identifier));
    }
    throw_error(ErrorCode::invalid_argument,
                "no agent on the {} side is a member (BICs: {}); --bic BIC=MEMBER adds a mapping", side,
                identifiers.empty() ? "none" : absl::StrJoin(identifiers, ", "));
  }

  PaymentInstruction& build_instruction() {
    MessageIdentifiers& identifiers = instruction_.identifiers;
    identifiers.instruction_id = values_[instruction_id];
    identifiers.end_to_end_id = values_[end_to_end_id];
    identifiers.transaction_id = values_[transaction_id];
    identifiers.uetr = absl::AsciiStrToLower(values_[uetr]);
    instruction_.transfer.reference =
        identifiers.uetr.empty() ? identifiers.transaction_id : identifiers.uetr;
    if (instruction_.transfer.reference.empty())
      throw_error(ErrorCode::invalid_argument, "PmtId has no UETR and no TxId");
    if (values_[amount].empty() || values_[currency].empty()) {
      throw_error(ErrorCode::invalid_argument, "IntrBkSttlmAmt or its attribute Ccy is missing");
    }
    const CurrencyRecord& currency_record = checker_.resolve_currency(values_[currency]);
    instruction_.transfer.currency = currency_record.code;
    instruction_.transfer.amount_minor = parse_xml_amount(values_[amount], currency_record);
    amount_sum_ += scale_amount(instruction_.transfer.amount_minor, currency_record.minor_digits);
    ++summed_count_;
    instruction_.transfer.debtor_account = resolve_agent("debtor", {instructing_agent, debtor_agent, debtor});
    instruction_.transfer.creditor_account =
        resolve_agent("creditor", {instructed_agent, first_intermediary, second_intermediary,
                                   third_intermediary, creditor_agent, creditor});
    instruction_.transfer.payload.assign(payload_prefix_).append(section_xml_).append(payload_suffix_);
    return instruction_;
  }

  void check_group_totals() {
    uint64_t declared_count = 0;
    if (!absl::SimpleAtoi(group_values_[transaction_count], &declared_count) ||
        declared_count != transaction_count_) {
      checker_.record_error(group_line_number_,
                            fmt::format("NbOfTxs is {}, but the message has {} transactions",
                                        quote_text(group_values_[transaction_count]), transaction_count_));
    }
    if (summed_count_ != transaction_count_) return;
    check_control_sum("CtrlSum", group_values_[control_sum]);
    check_control_sum("TtlIntrBkSttlmAmt", group_values_[total_amount]);
  }

  void check_control_sum(std::string_view name, const std::string& text) {
    if (text.empty()) return;
    const size_t mark_offset = std::min(text.find('.'), text.size());
    std::string fraction = text.substr(std::min(mark_offset + 1, text.size()));
    fraction.resize(std::max<size_t>(fraction.find_last_not_of('0') + 1, control_sum_digits), '0');
    absl::uint128 declared_sum = 0;
    if (fraction.size() == control_sum_digits &&
        absl::SimpleAtoi(text.substr(0, mark_offset) + fraction, &declared_sum) &&
        declared_sum == amount_sum_) {
      return;
    }
    const std::string message =
        fmt::format("{} {} differs from the sum of the amounts", name, quote_text(text));
    if (checker_.get_options().allow_control_sum_mismatch) {
      checker_.record_warning(group_line_number_, message);
    } else {
      checker_.record_error(group_line_number_,
                            message + "; --allow-control-sum-mismatch pays each IntrBkSttlmAmt regardless");
    }
  }

  InstructionChecker& checker_;
  std::string root_name_;
  std::string namespace_uri_;
  std::vector<Ancestor> ancestors_;  // The open elements of the current section.
  std::string path_;
  bool is_leaf_element_ = false;
  std::string section_xml_;
  uint64_t section_line_number_ = 0;
  uint64_t group_line_number_ = 0;
  FieldValues values_;
  FieldValues group_values_;
  std::string payload_prefix_;  // Empty until the group header has ended.
  std::string payload_suffix_;
  uint64_t transaction_count_ = 0;
  uint64_t summed_count_ = 0;
  ScaledAmount amount_sum_ = 0;
  PaymentInstruction instruction_;
};

// Finds the messages inside any envelope.
class EnvelopeReader : public XmlHandler {
 public:
  explicit EnvelopeReader(InstructionChecker& checker) : checker_(checker) {}

  void start_element(const XmlElement& element) override {
    if (message_) {
      message_->start_element(element);
    } else if (!get_message_type(element.name).empty()) {
      message_.emplace(element, checker_);
      has_message_ = true;
    } else if (element.name == "GrpHdr" || element.name == "CdtTrfTxInf") {
      std::string_view message_name = element.namespace_uri;
      if (message_name.starts_with(namespace_prefix)) message_name.remove_prefix(namespace_prefix.size());
      checker_.throw_fatal_error(
          element.line_number,
          fmt::format("the message type is {}, expected pacs.008 or pacs.009", quote_text(message_name)));
    }
  }

  void end_element(std::string_view name, std::string_view text) override {
    if (message_ && message_->end_element(name, text)) message_.reset();
  }

  bool has_message() const { return has_message_; }

 private:
  InstructionChecker& checker_;
  std::optional<MessageReader> message_;
  bool has_message_ = false;
};

}  // namespace

void read_iso20022_instructions(std::istream& input, InstructionChecker& checker) {
  EnvelopeReader reader(checker);
  parse_xml(input, reader, checker);
  if (!reader.has_message()) checker.throw_fatal_error(1, "the file has no pacs.008 or pacs.009 message");
}

}  // namespace lemark
