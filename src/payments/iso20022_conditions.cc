#include "payments/iso20022_conditions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "common/text.h"
#include "operations/open_payment.h"
#include "payments/field_parsers.h"
#include "payments/iso20022_schema.h"

namespace lemark {
namespace {

struct RefusedElement {
  std::string_view path;
  std::string_view reason;
};

constexpr std::string_view cover_reason = "says that a separate cover payment moves the money";
constexpr std::string_view deadline_reason = "sets a deadline, which the ledger cannot enforce";

constexpr RefusedElement refused_group_elements[] = {
    {"SttlmInf/SttlmAcct", "selects the account, but a message settles between settlement accounts"},
    {"SttlmInf/InstgRmbrsmntAgt", cover_reason},
    {"SttlmInf/InstgRmbrsmntAgtAcct", cover_reason},
    {"SttlmInf/InstdRmbrsmntAgt", cover_reason},
    {"SttlmInf/InstdRmbrsmntAgtAcct", cover_reason},
    {"SttlmInf/ThrdRmbrsmntAgt", cover_reason},
    {"SttlmInf/ThrdRmbrsmntAgtAcct", cover_reason},
};

constexpr RefusedElement refused_transaction_elements[] = {
    {"SttlmTmReq/CLSTm", deadline_reason},
    {"SttlmTmReq/TillTm", deadline_reason},
    {"SttlmTmIndctn", "says that another system has already settled the payment"},
    {"PmtSgntr/ILPV4", "sets an Interledger condition, which the ledger cannot enforce"},
};

constexpr RefusedElement rejection_time{"SttlmTmReq/RjctTm",
                                        "sets a deadline, which only --mode queue enforces"};

void check_absence(const XmlNode& section, std::span<const RefusedElement> refused_elements) {
  for (const auto& [path, reason] : refused_elements) {
    if (const XmlNode* element = section.find_element(path)) {
      throw_error(ErrorCode::invalid_argument, "{} {}; --ignore-element {} settles it now regardless", path,
                  reason, element->name);
    }
  }
}

// With INDA, as with CLRG, the money has yet to move from the instructing to the instructed agent.
void check_settlement_method(const XmlNode& group) {
  const XmlNode* method = group.find_element("SttlmInf/SttlmMtd");
  if (method == nullptr || method->text == "CLRG" || method->text == "INDA") return;
  std::string_view reason = "expected CLRG or INDA";
  if (method->text == "COVE") reason = "its cover payment moves the money, so submit that pacs.009 instead";
  if (method->text == "INGA") reason = "the instructing agent has settled the payment on its own books";
  throw_error(ErrorCode::invalid_argument, "SttlmMtd is {}: {}", quote_text(method->text), reason);
}

// ClrSys/Cd is from ISO's list of other systems, so only ClrSys/Prtry can name this ledger.
void check_clearing_system(const XmlNode& group, const std::string& origin) {
  const XmlNode* system = group.find_element("SttlmInf/ClrSys");
  if (system == nullptr) return;
  const std::string& code = system->get_text("Cd");
  const std::string& name = system->get_text("Prtry");
  if (code.empty() && (absl::EqualsIgnoreCase(name, "LEMARK") || absl::EqualsIgnoreCase(name, origin)))
    return;
  throw_error(ErrorCode::invalid_argument,
              "ClrSys {} asks for settlement in another system, expected the Prtry value LEMARK or {}; "
              "--ignore-element ClrSys settles it on this ledger regardless",
              quote_text(code.empty() ? name : code), origin);
}

void check_payment_type(const XmlNode& payment_type) {
  if (payment_type.get_text("ClrChanl") == "BOOK") {
    throw_error(ErrorCode::invalid_argument, "ClrChanl is BOOK: the payment settles on one agent's books");
  }
  payment_type.visit_children([](const XmlNode& child) {
    for (const XmlNode& code : child.get_descendants()) check_service_name(child.name, code.text);
  });
}

// The sender's zone is the UTC offset of CreDtTm. An offset of zero is a convention that identifies no zone.
absl::TimeZone get_sender_time_zone(const std::string& creation_time, absl::TimeZone default_zone) {
  const size_t offset_size = std::string_view("+01:00").size();
  absl::Time midnight;
  if (creation_time.size() < offset_size ||
      !absl::ParseTime("%Ez", creation_time.substr(creation_time.size() - offset_size), &midnight, nullptr) ||
      midnight == absl::UnixEpoch()) {
    return default_zone;
  }
  return absl::FixedTimeZone(static_cast<int>(-absl::ToUnixSeconds(midnight)));
}

// Reads an xs:dateTime, or the start of an xs:date.
absl::Time parse_xml_time(std::string_view element_name, const std::string& text, absl::TimeZone time_zone) {
  for (const char* format :
       {"%E4Y-%m-%d", "%E4Y-%m-%d%Ez", "%E4Y-%m-%d%ET%H:%M:%E*S%Ez", "%E4Y-%m-%d%ET%H:%M:%E*S"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, time_zone, &time, nullptr) && time >= absl::UnixEpoch()) return time;
  }
  throw_error(ErrorCode::invalid_argument, "{} {} is not an ISO 8601 date or time", element_name,
              quote_text(text));
}

Priority parse_settlement_priority(const std::string& code) {
  if (code == "URGT") return Priority::urgent;
  if (code == "HIGH") return Priority::high;
  if (code == "NORM") return Priority::normal;
  throw_error(ErrorCode::invalid_argument, "SttlmPrty is {}, expected URGT, HIGH or NORM", quote_text(code));
}

absl::Time to_time(Timestamp timestamp) { return absl::FromUnixMicros(static_cast<int64_t>(timestamp)); }

}  // namespace

void check_service_name(std::string_view element_name, std::string_view text) {
  static const NameSet markers =
      split_names("adv advice copy test tst testing pilot training uat sandbox simulation");
  std::string name;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    // A capital letter also starts a word, as in TestService.
    if (offset > 0 && absl::ascii_islower(text[offset - 1]) && absl::ascii_isupper(text[offset])) name += ' ';
    name += absl::ascii_tolower(text[offset]);
  }
  // A Swift service name with a suffix such as "!p" or "!x" is a pilot or test service.
  bool has_marker = name.find('!') != std::string::npos;
  for (const absl::string_view word : absl::StrSplit(name, absl::ByAnyChar(" ._-/:,;+()[]0123456789"))) {
    has_marker |= markers.contains({word.data(), word.size()});
  }
  if (has_marker) {
    throw_error(ErrorCode::invalid_argument, "{} {} marks an advice, a copy or a test, which moves no money",
                element_name, quote_text(text));
  }
}

void check_start_time(std::string_view element_name, const std::string& text, absl::TimeZone time_zone,
                      const PaymentFileOptions& options) {
  check_due_time(element_name, text, absl::ToUnixMicros(parse_xml_time(element_name, text, time_zone)),
                 options);
}

SettlementConditions::SettlementConditions(const XmlNode& group, uint64_t line_number,
                                           InstructionChecker& checker)
    : group_(group), checker_(checker) {
  const PaymentFileOptions& options = checker.get_options();
  const std::string& creation_time = group.get_text("CreDtTm");
  if (creation_time.empty()) throw_error(ErrorCode::invalid_argument, "CreDtTm is missing");
  created_at_ = parse_localized_time(creation_time, options.date_order, options.time_zone, "CreDtTm");
  time_zone_ = get_sender_time_zone(creation_time, options.time_zone);
  check_settlement_method(group);
  check_clearing_system(group, checker.get_configuration().origin);
  check_absence(group, refused_group_elements);
  check_common_elements(group, line_number);
}

void SettlementConditions::check_transaction(const XmlNode& transaction, uint64_t line_number) {
  has_early_expiry_ = has_early_group_expiry_;
  check_common_elements(transaction, line_number);
  checker_.run_new_payment_check([&] { check_due_times(transaction); });
  check_expiry(transaction, "AddtlDtTm/XpryDtTm");
  check_absence(transaction, refused_transaction_elements);
  if (!is_queue_mode()) check_absence(transaction, std::array{rejection_time});
}

void SettlementConditions::check_due_times(const XmlNode& transaction) {
  const PaymentFileOptions& options = checker_.get_options();
  for (const XmlNode* date :
       {group_.find_element("IntrBkSttlmDt"), transaction.find_element("IntrBkSttlmDt")}) {
    if (date == nullptr || date->text == due_date_) continue;
    check_start_time("IntrBkSttlmDt", date->text, time_zone_, options);
    due_date_ = date->text;
  }
  if (const XmlNode* start_time = transaction.find_element("SttlmTmReq/FrTm"))
    check_start_time("SttlmTmReq/FrTm", add_settlement_date(transaction, start_time->text), time_zone_,
                     options);
}

std::string SettlementConditions::add_settlement_date(const XmlNode& transaction,
                                                      const std::string& time) const {
  std::string date = transaction.get_text("IntrBkSttlmDt");
  if (date.empty()) date = group_.get_text("IntrBkSttlmDt");
  if (date.empty()) date = absl::FormatTime("%E4Y-%m-%d", to_time(created_at_), time_zone_);
  date.resize(std::string_view("2027-01-31").size());
  return date + 'T' + time;
}

TransferCondition SettlementConditions::create_condition(const XmlNode& transaction) const {
  const std::optional<Timestamp> instant_deadline = find_instant_deadline(transaction);
  if (!is_queue_mode()) return {.deadline = instant_deadline};
  const std::optional<Timestamp> deadline = find_queue_deadline(transaction);
  if (instant_deadline) return {.deadline = std::min(*instant_deadline, deadline.value_or(UINT64_MAX))};
  PaymentOptions options = checker_.get_options().condition.options.value();
  if (const XmlNode* priority = transaction.find_element("SttlmPrty"))
    options.priority = parse_settlement_priority(priority->text);
  return {.deadline = deadline, .options = options};
}

std::optional<Timestamp> SettlementConditions::find_queue_deadline(const XmlNode& transaction) const {
  const PaymentFileOptions& options = checker_.get_options();
  std::optional<Timestamp> deadline = options.condition.deadline;
  const auto limit_deadline = [&](std::string_view path, const std::string& text,
                                  Timestamp default_deadline) {
    const Timestamp time = absl::ToUnixMicros(parse_xml_time(path, text, time_zone_));
    deadline = std::min(deadline.value_or(default_deadline), time);
  };
  if (const XmlNode* time = transaction.find_element(rejection_time.path))
    limit_deadline(rejection_time.path, add_settlement_date(transaction, time->text), UINT64_MAX);
  // A late XpryDtTm does not extend the default lifetime.
  for (const XmlNode* expiry : {group_.find_element("XpryDtTm"), transaction.find_element("XpryDtTm"),
                                transaction.find_element("AddtlDtTm/XpryDtTm")}) {
    if (expiry != nullptr)
      limit_deadline("XpryDtTm", expiry->text, options.get_current_time() + default_payment_lifetime.count());
  }
  return deadline;
}

std::optional<Timestamp> SettlementConditions::find_instant_deadline(const XmlNode& transaction) const {
  const auto is_instant = [](const XmlNode& section) {
    return absl::EqualsIgnoreCase(section.get_text("PmtTpInf/LclInstrm/Cd"), "INST") ||
           absl::EqualsIgnoreCase(section.get_text("PmtTpInf/LclInstrm/Prtry"), "INST");
  };
  if (!is_instant(transaction) && !is_instant(group_)) return std::nullopt;
  absl::Time start_time = to_time(created_at_);
  for (const std::string_view path : {"AccptncDtTm", "AddtlDtTm/AccptncDtTm"}) {
    if (const XmlNode* element = transaction.find_element(path))
      start_time = std::min(start_time, parse_xml_time(path, element->text, time_zone_));
  }
  return absl::ToUnixMicros(start_time + absl::Seconds(checker_.get_options().instant_timeout_seconds));
}

void SettlementConditions::check_common_elements(const XmlNode& section, uint64_t line_number) {
  if (const XmlNode* date = section.find_element("IntrBkSttlmDt"))
    check_settlement_date(date->text, line_number);
  if (const XmlNode* payment_type = section.find_element("PmtTpInf")) check_payment_type(*payment_type);
  check_expiry(section, "XpryDtTm");
}

void SettlementConditions::check_settlement_date(const std::string& date, uint64_t line_number) {
  if (date == checked_date_) return;
  const PaymentFileOptions& options = checker_.get_options();
  if (parse_xml_time("IntrBkSttlmDt", date, time_zone_) + absl::Hours(24) <
      to_time(options.get_current_time())) {
    checker_.record_warning(
        line_number,
        fmt::format("IntrBkSttlmDt {} has passed; a new payment settles with the current date", date));
  }
  checked_date_ = date;
}

// No immediate transfer executes after its duplicate window, so a later expiry holds by itself. In queue
// mode, the expiry becomes the deadline.
void SettlementConditions::check_expiry(const XmlNode& section, std::string_view path) {
  const XmlNode* expiry = section.find_element(path);
  if (expiry == nullptr || is_queue_mode()) return;
  const uint64_t window_seconds = checker_.get_configuration().duplicate_window_seconds;
  const absl::Duration lifetime = parse_xml_time(path, expiry->text, time_zone_) - to_time(created_at_);
  if (lifetime >= absl::Seconds(window_seconds)) return;
  if (lifetime < absl::Seconds(std::min(window_seconds, checker_.get_options().min_duplicate_window_seconds)))
    check_absence(section, std::array{RefusedElement{path, deadline_reason}});
  (&section == &group_ ? has_early_group_expiry_ : has_early_expiry_) = true;
}

}  // namespace lemark
