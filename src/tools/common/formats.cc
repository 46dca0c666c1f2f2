#include "tools/common/formats.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <charconv>

namespace lemark {
namespace {

bool has_only_digits(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

std::string format_hex(const Digest& digest) {
  return absl::BytesToHexString({to_string_view(digest).data(), digest.size()});
}

void describe_transfer(const Configuration& configuration, const TransferBody& transfer, Json& output) {
  const TransferFields& fields = transfer.fields;
  const ExecutionResult& result = transfer.result;
  output["outcome"] = result.outcome == Outcome::settled ? "settled" : "rejected";
  if (result.outcome != Outcome::settled) {
    output["reason_code"] = get_reason_code(result.outcome);
    output["reason"] = describe_outcome(result.outcome);
  }
  if (result.outcome == Outcome::duplicate) output["original_index"] = result.detail;
  output["operation"] = format_operation(fields.operation);
  output["member"] = fields.member;
  output["reference"] = fields.reference;
  output["created_at"] = format_timestamp(fields.created_at);
  output["debtor_account"] = fields.debtor_account;
  output["creditor_account"] = fields.creditor_account;
  if (const CurrencyRecord* currency = configuration.find_currency(fields.currency)) {
    output["amount"] = format_amount(static_cast<int64_t>(fields.amount_minor), currency->minor_digits);
  }
  output["amount_minor"] = fields.amount_minor;
  output["currency"] = fields.currency;
  output["debtor_sequence"] = result.debtor_sequence;
  output["creditor_sequence"] = result.creditor_sequence;
  if (fields.operation == Operation::close_statement && result.outcome == Outcome::settled) {
    output["balance_minor"] = result.detail;
  }
  output["payload_sha256"] = format_hex(fields.payload_digest);
}

}  // namespace

uint8_t get_minor_digits(const Configuration& configuration, std::string_view code) {
  if (const CurrencyRecord* currency = configuration.find_currency(code)) return currency->minor_digits;
  std::vector<std::string_view> codes;
  codes.reserve(configuration.currencies.size());
  for (const CurrencyRecord& currency : configuration.currencies) codes.push_back(currency.code);
  throw_error(ErrorCode::invalid_argument, "currency '{}' is not one of the ledger's: {}", code,
              fmt::join(codes, ", "));
}

uint64_t parse_amount(std::string_view text, uint8_t minor_digits) {
  const size_t point_offset = std::min(text.find('.'), text.size());
  const std::string_view whole = text.substr(0, point_offset);
  const std::string_view fraction = text.substr(std::min(point_offset + 1, text.size()));
  if (whole.size() + fraction.size() == 0 || !has_only_digits(whole) || !has_only_digits(fraction)) {
    throw_error(ErrorCode::invalid_argument,
                "amount '{}' is not a decimal such as 1234.50, without a sign or group separators", text);
  }
  // "1.000" is one thousand in some locales, so a third decimal is refused even if it is zero.
  const bool may_be_grouped = fraction.size() == 3 && minor_digits < 3;
  if (may_be_grouped || fraction.find_first_not_of('0', minor_digits) != std::string_view::npos) {
    throw_error(ErrorCode::invalid_argument, "amount '{}' has {} decimal digits, but its currency has {}",
                text, fraction.size(), minor_digits);
  }
  std::string digits = fmt::format("0{}{}", whole, fraction);
  digits.resize(1 + whole.size() + minor_digits, '0');
  uint64_t amount_minor = 0;
  const auto result = std::from_chars(digits.data(), digits.data() + digits.size(), amount_minor);
  if (result.ec != std::errc() || amount_minor > max_amount_minor) {
    throw_error(ErrorCode::invalid_argument, "amount '{}' exceeds the maximum of {}", text,
                format_amount(max_amount_minor, minor_digits));
  }
  return amount_minor;
}

std::string format_amount(int64_t amount_minor, uint8_t minor_digits) {
  const auto bits = static_cast<uint64_t>(amount_minor);
  std::string text = fmt::format("{:0{}}", amount_minor < 0 ? -bits : bits, minor_digits + 1);
  if (minor_digits > 0) text.insert(text.size() - minor_digits, ".");
  return amount_minor < 0 ? "-" + text : text;
}

Timestamp parse_timestamp(std::string_view text) {
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S %Ez",
                             "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr) && time >= absl::UnixEpoch() &&
        absl::ToCivilYear(time, absl::UTCTimeZone()).year() <= 9999) {
      return absl::ToUnixMicros(time);
    }
  }
  throw_error(ErrorCode::invalid_argument,
              "time '{}' is not an RFC 3339 time from 1970 on, such as 2027-01-31T09:30:00Z", text);
}

std::string format_timestamp(Timestamp timestamp) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::UnixEpoch() + absl::Microseconds(timestamp),
                          absl::UTCTimeZone());
}

std::string_view format_status(TransferStatus status) {
  constexpr std::array names = {"unknown", "pending", "committed", "invalid", "expired"};
  return names.at(static_cast<size_t>(status));
}

std::string_view format_operation(Operation operation) {
  constexpr std::array names = {"transfer", "open_account", "close_statement"};
  return names.at(static_cast<size_t>(operation) - 1);
}

Json describe_leaf(const Configuration& configuration, const Leaf& leaf) {
  constexpr std::array kind_names = {"genesis", "transfer", "checkpoint", "term_start",
                                     "nonce",   "snapshot", "governance", "configuration"};
  Json output = {{"transaction_id", format_transaction_id(leaf.id)},
                 {"index", leaf.id.index},
                 {"kind", kind_names.at(static_cast<size_t>(leaf.kind))},
                 {"ledger_time", format_timestamp(leaf.ledger_time)}};
  if (const auto* transfer = std::get_if<TransferBody>(&leaf.body)) {
    describe_transfer(configuration, *transfer, output);
  }
  return output;
}

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

}  // namespace lemark
