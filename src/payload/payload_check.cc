#include "payload/payload_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <libxml/parser.h>

#include <mutex>

#include "common/text.h"
#include "operations/payment_options.h"
#include "receipt/amount.h"

namespace lemark {
namespace {

using Elements = std::vector<xmlNode*>;

constexpr size_t institution_code_size = 8;
// From the ledger outward.
constexpr std::string_view debtor_agents[] = {
    "InstgAgt", "PrvsInstgAgt3", "PrvsInstgAgt2", "PrvsInstgAgt1", "PrvsInstgAgt", "DbtrAgt", "Dbtr"};
constexpr std::string_view creditor_agents[] = {"InstdAgt",   "IntrmyAgt1", "IntrmyAgt2",
                                                "IntrmyAgt3", "CdtrAgt",    "Cdtr"};

// It turns the ASCII characters of UTF-16 into bytes.
std::string remove_zero_bytes(ByteView payload) {
  std::string text(to_string_view(payload));
  std::erase(text, '\0');
  return text;
}

// An entity could hide the message's name.
bool may_be_payment_message(std::string_view text) {
  for (const std::string_view name : {"FIToFICstmrCdtTrf", "FICdtTrf", "FinInstnCdtTrf"}) {
    for (size_t offset = text.find(name, 1); offset != text.npos; offset = text.find(name, offset + 1)) {
      if (text[offset - 1] == '<' || text[offset - 1] == ':') return true;
    }
  }
  return text.find("<!ENTITY") != text.npos;
}

void collect_elements(xmlNode* parent, std::string_view name, bool is_recursive, Elements& elements) {
  for (xmlNode* child = xmlFirstElementChild(parent); child != nullptr;
       child = xmlNextElementSibling(child)) {
    if (name == reinterpret_cast<const char*>(child->name)) elements.push_back(child);
    if (is_recursive) collect_elements(child, name, true, elements);
  }
}

// Returns nullptr if `parent` is null or has no such element.
xmlNode* find_only_element(xmlNode* parent, std::string_view name, bool is_recursive = false) {
  Elements elements;
  collect_elements(parent, name, is_recursive, elements);
  if (elements.size() > 1)
    throw_error(ErrorCode::invalid_argument, "it has {} {} elements, expected 1", elements.size(), name);
  return elements.empty() ? nullptr : elements.front();
}

// Frees `text`, and returns it trimmed and in upper case.
std::string take_text(xmlChar* text) {
  const std::unique_ptr<xmlChar, xmlFreeFunc> owner(text, xmlFree);
  return absl::AsciiStrToUpper(
      absl::StripAsciiWhitespace(text == nullptr ? "" : reinterpret_cast<char*>(text)));
}

void compare_amount(const Configuration& configuration, const Transfer& transfer, xmlNode* transaction) {
  xmlNode* element = find_only_element(transaction, "IntrBkSttlmAmt");
  if (element == nullptr || xmlFirstElementChild(element) != nullptr)
    throw_error(ErrorCode::invalid_argument, "it has no transaction with an IntrBkSttlmAmt");
  const std::string amount = take_text(xmlNodeGetContent(element));
  const std::string code = take_text(xmlGetNoNsProp(element, BAD_CAST "Ccy"));
  const CurrencyRecord* currency = configuration.find_currency(transfer.currency);
  const unsigned minor_digits = currency == nullptr ? 0 : currency->minor_digits;
  const auto amount_minor = capture_error(
      [&] { return parse_amount(amount.substr(amount.starts_with('+') ? 1 : 0), minor_digits); });
  const auto* value = std::get_if<uint64_t>(&amount_minor);
  if (code == transfer.currency && value != nullptr && *value == transfer.amount_minor) return;
  throw_error(ErrorCode::invalid_argument, "IntrBkSttlmAmt is {}, but the transfer has {} {}",
              quote_text(amount + " " + code), format_amount(transfer.amount_minor, minor_digits),
              transfer.currency);
}

// Returns the member with that name or BIC, or else with the primary office of that branch.
const MemberRecord* find_named_member(std::span<const MemberRecord> members, const std::string& identifier) {
  if (identifier.empty()) return nullptr;
  const std::string institution = identifier.substr(0, institution_code_size);
  for (const std::string& key : {identifier, institution, institution + "XXX"}) {
    for (const MemberRecord& member : members) {
      if (absl::EqualsIgnoreCase(member.name, identifier) || absl::EqualsIgnoreCase(member.bic, key))
        return &member;
    }
  }
  return nullptr;
}

// An identifier of no member contradicts nothing, since a member can act for any other bank.
void compare_agent(std::span<const MemberRecord> members, std::string_view account,
                   std::span<const std::string_view> agent_names, xmlNode* transaction) {
  for (const std::string_view name : agent_names) {
    xmlNode* agent = find_only_element(transaction, name);
    if (agent == nullptr) agent = find_only_element(find_only_element(transaction->parent, "GrpHdr"), name);
    if (agent == nullptr) continue;
    for (const std::string_view identifier_name : {"BICFI", "BIC", "MmbId"}) {
      xmlNode* identifier = find_only_element(find_only_element(agent, "FinInstnId"), identifier_name, true);
      const MemberRecord* member = find_named_member(members, take_text(xmlNodeGetContent(identifier)));
      if (member == nullptr || member->name == get_account_owner(account)) continue;
      throw_error(ErrorCode::invalid_argument, "{} is {}, but the transfer has {}", name, member->name,
                  quote_text(account));
    }
    return;
  }
}

void compare_message(const Configuration& configuration, std::span<const MemberRecord> members,
                     const Transfer& transfer) {
  static std::once_flag is_initialized;
  std::call_once(is_initialized, xmlInitParser);
  const std::string_view text = to_string_view(transfer.payload);
  const std::unique_ptr<xmlParserCtxt, decltype(&xmlFreeParserCtxt)> parser(xmlNewParserCtxt(),
                                                                            xmlFreeParserCtxt);
  const std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)> document(
      xmlCtxtReadMemory(parser.get(), text.data(), static_cast<int>(text.size()), nullptr, nullptr,
                        XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING),
      xmlFreeDoc);
  // libxml2 takes a zero byte for the end of the input.
  if (!document || parser->nsWellFormed == 0 || parser->input->cur != parser->input->end)
    throw_error(ErrorCode::invalid_argument, "it is not one well-formed XML document");
  xmlNode* transaction = find_only_element(xmlDocGetRootElement(document.get()), "CdtTrfTxInf", true);
  compare_amount(configuration, transfer, transaction);
  compare_agent(members, transfer.debtor_account, debtor_agents, transaction);
  compare_agent(members, transfer.creditor_account, creditor_agents, transaction);
}

PayloadCheck compare_payload(const Configuration& configuration, std::span<const MemberRecord> members,
                             const Transfer& transfer) {
  const std::string text = remove_zero_bytes(transfer.payload);
  if (!may_be_payment_message(text)) return {};
  const std::string reason =
      absl::StrContains(text, "<!DOCTYPE")
          ? "it has a DOCTYPE"
          : describe_failure([&] { compare_message(configuration, members, transfer); });
  return {true, reason.empty() ? "" : "the payment message contradicts its transfer: " + reason};
}

}  // namespace

std::string_view PayloadCheck::get_verdict() const {
  if (!is_payment_message) return "unchecked";
  if (!mismatch.empty()) return "mismatch";
  return has_compared_agents ? "match" : "incomplete";
}

void PayloadCheck::require_no_mismatch() const {
  if (!mismatch.empty()) throw_error(ErrorCode::invalid_argument, "{}", mismatch);
}

bool is_payment_message(ByteView payload) { return may_be_payment_message(remove_zero_bytes(payload)); }

PayloadCheck check_payload(const Configuration& configuration, const Transfer& transfer) {
  return compare_payload(configuration, configuration.members, transfer);
}

PayloadCheck check_payload(const ConfigurationHistory& history, const Configuration& certifying_configuration,
                           const Leaf& leaf, ByteView payload) {
  return check_payload(EntryConfigurations(history), certifying_configuration, leaf, payload);
}

PayloadCheck check_payload(const EntryConfigurations& configurations,
                           const Configuration& certifying_configuration, const Leaf& leaf,
                           ByteView payload) {
  const auto& [fields, commitment, result] = std::get<TransferBody>(leaf.body);
  // The final leaf of a queued payment always has a salt in `detail`.
  const bool may_be_final_leaf =
      leaf.kind == EntryKind::transfer && result.outcome != Outcome::duplicate && result.detail != 0;
  const Transfer transfer{
      fields.operation,        fields.reference,    fields.created_at, fields.debtor_account,
      fields.creditor_account, fields.amount_minor, fields.currency,   payload};
  if (const Configuration* configuration =
          configurations.find_configuration(leaf.id.index, certifying_configuration)) {
    PayloadCheck check = check_payload(*configuration, transfer);
    const auto may_match = [&](const Configuration* opening) {
      return opening == nullptr || (opening->rules_version >= queue_rules_version &&
                                    check_payload(*opening, transfer).mismatch.empty());
    };
    if (check.mismatch.empty() || !may_be_final_leaf ||
        std::ranges::none_of(configurations.list_opening_configurations(*configuration, fields.created_at),
                             may_match))
      return check;
  }
  // A currency never changes, but the BICs of another configuration can name other members.
  PayloadCheck check = compare_payload(certifying_configuration, /*members=*/{}, transfer);
  check.has_compared_agents = false;
  return check;
}

}  // namespace lemark
