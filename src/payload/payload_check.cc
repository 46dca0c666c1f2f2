#include "payload/payload_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "common/text.h"
#include "operations/payment_options.h"
#include "payload/message_parser.h"
#include "receipt/amount.h"
#include "receipt/leaf_salt.h"

namespace lemark {
namespace {

constexpr size_t institution_code_size = 8;
// From the ledger outward.
constexpr std::string_view debtor_agents[] = {
    "InstgAgt", "PrvsInstgAgt3", "PrvsInstgAgt2", "PrvsInstgAgt1", "PrvsInstgAgt", "DbtrAgt", "Dbtr"};
constexpr std::string_view creditor_agents[] = {"InstdAgt",   "IntrmyAgt1", "IntrmyAgt2",
                                                "IntrmyAgt3", "CdtrAgt",    "Cdtr"};

// Throws if `text`, a value that is compared, has a character that parsers may strip or fold differently.
std::string normalize_value(std::string_view name, std::u32string_view text) {
  std::string value;
  for (const char32_t code : text) {
    if (code > '~') throw_error(ErrorCode::invalid_argument, "{} has a character that is not ASCII", name);
    value += absl::ascii_toupper(static_cast<unsigned char>(code));
  }
  return std::string(absl::StripAsciiWhitespace(value));
}

// The characters that a case mapping turns into ASCII. Single-byte text is decoded as Latin-1, so the first
// row also has the bytes of U+0130 and U+0131 in ISO 8859-3 and ISO 8859-9.
constexpr std::pair<std::u32string_view, std::u32string_view> ascii_foldings[] = {
    {U"\u0130\u0131\u00A9\u00B9\u00DD\u00FD", U"I"},
    {U"\u00DF\u1E9E", U"SS"},
    {U"\u017F", U"S"},
    {U"\u212A", U"K"},
    {U"\uFB00", U"FF"},
    {U"\uFB01", U"FI"},
    {U"\uFB02", U"FL"},
    {U"\uFB03", U"FFI"},
    {U"\uFB04", U"FFL"},
    {U"\uFB05\uFB06", U"ST"}};

// MmbId is free text. Returns it without its non-ASCII characters, and also after case and width folding.
std::vector<std::string> list_ascii_forms(std::u32string_view member_id) {
  std::u32string stripped, folded;
  for (const char32_t code : member_id) {
    if (code <= '~') {
      stripped += code;
      folded += code;
    } else if (code >= 0xFF01 && code <= 0xFF5E) {
      folded += static_cast<char32_t>(code - 0xFF01 + '!');
    } else {
      for (const auto& [characters, replacement] : ascii_foldings) {
        if (characters.find(code) != characters.npos) folded += replacement;
      }
    }
  }
  return {normalize_value("MmbId", stripped), normalize_value("MmbId", folded)};
}

class Message {
 public:
  explicit Message(ByteView payload) : text_(decode_message_text(payload)), elements_(parse_message(text_)) {}

  // Returns nullptr if there is none.
  const MessageElement* find_transaction() const {
    return find_only_element(0, elements_.size(), "CdtTrfTxInf", true);
  }

  // Returns nullptr if `parent` is null or has no such element.
  const MessageElement* find_element(const MessageElement* parent, std::string_view name,
                                     bool is_recursive = false) const {
    if (parent == nullptr) return nullptr;
    return find_only_element(get_index(*parent) + 1, parent->end_index, name, is_recursive);
  }

  const MessageElement* find_parent(const MessageElement& element) const {
    return element.parent_index ? &elements_[*element.parent_index] : nullptr;
  }

  // Of a value in several parts, parsers return the first, the last or all.
  std::u32string read_text(const MessageElement& element, std::string_view name) const {
    if (element.end_index != get_index(element) + 1 || element.text_parts.size() > 1)
      throw_error(ErrorCode::invalid_argument, "{} has markup in its value", name);
    return element.text_parts.empty() ? U"" : std::u32string(element.text_parts.front());
  }

  std::string read_value(const MessageElement& element, std::string_view name) const {
    return normalize_value(name, read_text(element, name));
  }

 private:
  size_t get_index(const MessageElement& element) const { return &element - elements_.data(); }

  const MessageElement* find_only_element(size_t first_index, size_t end_index, std::string_view name,
                                          bool is_recursive) const {
    const MessageElement* found = nullptr;
    size_t count = 0;
    for (size_t index = first_index; index < end_index;
         index = is_recursive ? index + 1 : elements_[index].end_index) {
      const auto to_code = [](char character) { return static_cast<char32_t>(character); };
      if (!std::ranges::equal(elements_[index].name, name, {}, {}, to_code)) continue;
      found = &elements_[index];
      ++count;
    }
    if (count > 1) throw_error(ErrorCode::invalid_argument, "it has {} {} elements, expected 1", count, name);
    return found;
  }

  const std::u32string text_;
  const std::vector<MessageElement> elements_;
};

std::string read_currency_code(const MessageElement& amount) {
  std::string code;
  for (const auto& [name, value] : amount.attributes) {
    if (name.ends_with(U":Ccy")) throw_error(ErrorCode::invalid_argument, "Ccy has a namespace prefix");
    if (name == U"Ccy") code = normalize_value("Ccy", value);
  }
  return code;
}

void compare_amount(const Configuration& configuration, const Transfer& transfer, const Message& message,
                    const MessageElement* transaction) {
  const MessageElement* element = message.find_element(transaction, "IntrBkSttlmAmt");
  if (element == nullptr)
    throw_error(ErrorCode::invalid_argument, "it has no transaction with an IntrBkSttlmAmt");
  const std::string amount = message.read_value(*element, "IntrBkSttlmAmt");
  const std::string code = read_currency_code(*element);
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
                   std::span<const std::string_view> agent_names, const Message& message,
                   const MessageElement& transaction) {
  for (const std::string_view name : agent_names) {
    const MessageElement* agent = message.find_element(&transaction, name);
    if (agent == nullptr)
      agent = message.find_element(message.find_element(message.find_parent(transaction), "GrpHdr"), name);
    if (agent == nullptr) continue;
    const MessageElement* institution = message.find_element(agent, "FinInstnId");
    for (const std::string_view identifier_name : {"BICFI", "BIC", "MmbId"}) {
      const MessageElement* identifier = message.find_element(institution, identifier_name, true);
      if (identifier == nullptr) continue;
      const std::vector<std::string> values =
          identifier_name == "MmbId" ? list_ascii_forms(message.read_text(*identifier, identifier_name))
                                     : std::vector{message.read_value(*identifier, identifier_name)};
      for (const std::string& value : values) {
        const MemberRecord* member = find_named_member(members, value);
        if (member == nullptr || member->name == get_account_owner(account)) continue;
        throw_error(ErrorCode::invalid_argument, "{} is {}, but the transfer has {}", name, member->name,
                    quote_text(account));
      }
    }
    return;
  }
}

void compare_message(const Configuration& configuration, std::span<const MemberRecord> members,
                     const Transfer& transfer) {
  const Message message(transfer.payload);
  const MessageElement* transaction = message.find_transaction();
  compare_amount(configuration, transfer, message, transaction);
  compare_agent(members, transfer.debtor_account, debtor_agents, message, *transaction);
  compare_agent(members, transfer.creditor_account, creditor_agents, message, *transaction);
}

PayloadCheck compare_payload(const Configuration& configuration, std::span<const MemberRecord> members,
                             const Transfer& transfer) {
  if (!is_payment_message(transfer.payload)) return {};
  const std::string reason = describe_failure([&] { compare_message(configuration, members, transfer); });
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
  const Configuration* configuration =
      configurations.find_configuration(leaf.id.index, certifying_configuration);
  if (configuration != nullptr && configuration->rules_version >= configuration_count_rules_version) {
    const Configuration* opening =
        configurations.find_opening_configuration(std::get<TransferBody>(leaf.body), *configuration);
    if (opening != nullptr) return check_payload(*opening, transfer);
  } else if (configuration != nullptr) {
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
