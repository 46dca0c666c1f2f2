#include "payments/field_parsers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/text.h"
#include "receipt/amount.h"

namespace lemark {
namespace {

constexpr size_t digit_group_size = 3;
constexpr uint64_t month_count = 12;
// Excludes two-digit years, which Abseil would read as the first century.
constexpr absl::Time min_time = absl::FromUnixSeconds(0);
constexpr absl::Time max_time = absl::FromUnixMicros(max_timestamp);

bool contains_only_digits(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

// Removes the code or symbol of `currency`, and replaces each unambiguous group separator by a space.
std::string normalize_amount(std::string_view text, const CurrencyRecord& currency) {
  static const std::map<std::string, std::string> symbols = {
      {"EUR", "€"}, {"GBP", "£"}, {"JPY", "¥"}, {"USD", "$"}};
  const std::string spaced =
      absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}, {"\u202f", " "}, {"'", " "}, {"\u2019", " "}});
  absl::string_view number = absl::StripAsciiWhitespace(spaced);
  const auto consume_unit = [&number](const std::string& unit) {
    return absl::ConsumePrefix(&number, unit) || absl::ConsumeSuffix(&number, unit);
  };
  const auto symbol = symbols.find(currency.code);
  if (!consume_unit(currency.code) && symbol != symbols.end()) consume_unit(symbol->second);
  return std::string(absl::StripPrefix(absl::StripAsciiWhitespace(number), "+"));
}

// Returns the decimal mark of `number`, or a character that does not occur in it.
char infer_decimal_mark(std::string_view number, std::string_view text) {
  const size_t offset = number.find_last_of(".,");
  if (offset == std::string_view::npos) return '.';
  const char mark = find_decimal_mark(number).value_or('.');
  const bool could_group_digits = number.size() - offset - 1 == digit_group_size && offset >= 1 &&
                                  offset <= digit_group_size && number.substr(0, offset) != "0" &&
                                  contains_only_digits(number.substr(0, offset));
  if (could_group_digits) {
    throw_error(ErrorCode::invalid_argument,
                "amount {} is ambiguous: '{}' could be the decimal mark or a thousands separator; "
                "set --decimal-mark to point or comma",
                quote_text(text), mark);
  }
  return mark;
}

// Returns nothing unless `integer_part` is plain digits, or groups of three with one separator.
std::optional<std::string> remove_digit_grouping(const std::string& integer_part) {
  const auto separator = std::ranges::find_if_not(integer_part, absl::ascii_isdigit);
  if (separator == integer_part.end()) return integer_part;
  if (std::string_view("., ").find(*separator) == std::string_view::npos) return std::nullopt;
  const std::vector<std::string> groups = absl::StrSplit(integer_part, *separator);
  const auto is_full_group = [](const std::string& group) {
    return group.size() == digit_group_size && contains_only_digits(group);
  };
  if (groups[0].empty() || groups[0].size() > digit_group_size || groups[0].front() == '0' ||
      !std::all_of(groups.begin() + 1, groups.end(), is_full_group)) {
    return std::nullopt;
  }
  return absl::StrJoin(groups, "");
}

// Every combination of a date format with a time format, most common first.
std::vector<std::string> combine_time_formats(std::initializer_list<const char*> date_formats) {
  std::vector<std::string> formats;
  for (const char* date_format : date_formats) {
    for (const char* time_format : {"%ET%H:%M:%E*S", " %H:%M:%E*S", "%ET%H:%M", " %H:%M", ", %H:%M:%E*S",
                                    ", %H:%M", " %I:%M:%S %p", " %I:%M %p", ", %I:%M:%S %p", ", %I:%M %p"}) {
      for (const char* offset_format : {" %Ez", ""}) {
        formats.push_back(absl::StrCat(date_format, time_format, offset_format));
      }
    }
    formats.emplace_back(date_format);
  }
  return formats;
}

// Matches text against a list of formats, starting with the format of the previous match.
class TimeFormatList {
 public:
  TimeFormatList(std::initializer_list<const char*> date_formats)
      : formats_(combine_time_formats(date_formats)) {}

  std::optional<absl::Time> match_time(absl::string_view text, absl::TimeZone time_zone) {
    for (size_t attempt = 0; attempt < formats_.size(); ++attempt) {
      const size_t index = (previous_index_ + attempt) % formats_.size();
      absl::Time time;
      if (absl::ParseTime(formats_[index], text, time_zone, &time, nullptr) && time >= min_time &&
          time <= max_time) {
        previous_index_ = index;
        return time;
      }
    }
    return std::nullopt;
  }

 private:
  std::vector<std::string> formats_;
  size_t previous_index_ = 0;
};

std::pair<uint64_t, uint64_t> parse_leading_numbers(const std::string& date) {
  char* separator = nullptr;
  const uint64_t first_number = std::strtoul(date.c_str(), &separator, 10);
  return {first_number, std::strtoul(separator + 1, nullptr, 10)};
}

// Requires has_ordered_date(text).
bool has_dotted_date(const std::string& text) { return text[text.find_first_not_of("0123456789")] == '.'; }

// Handles the dates that start with two numbers and a slash, hyphen or dot. By default, a dot follows the
// day.
std::optional<absl::Time> match_ordered_date(const std::string& text, DateOrder order, absl::TimeZone zone,
                                             std::string_view field_name) {
  thread_local TimeFormatList day_first_formats{"%d/%m/%Y", "%d-%m-%Y", "%d.%m.%Y"};
  thread_local TimeFormatList month_first_formats{"%m/%d/%Y", "%m-%d-%Y", "%m.%d.%Y"};
  if (order == DateOrder::unspecified && has_dotted_date(text)) order = DateOrder::day_first;
  const auto [first_number, second_number] = parse_leading_numbers(text);
  const bool is_month_first =
      order == DateOrder::unspecified ? second_number > month_count : order == DateOrder::month_first;
  const auto time = (is_month_first ? month_first_formats : day_first_formats).match_time(text, zone);
  if (time && order == DateOrder::unspecified && first_number != second_number &&
      std::max(first_number, second_number) <= month_count) {
    throw_error(ErrorCode::invalid_argument,
                "{} {} is ambiguous: the day or the month could be first; set --date-order to dmy or mdy",
                field_name, quote_text(text));
  }
  return time;
}

bool has_ordered_date(const std::string& text) {
  const size_t offset = text.find_first_not_of("0123456789");
  return offset >= 1 && offset <= 2 && (text[offset] == '/' || text[offset] == '-' || text[offset] == '.') &&
         absl::ascii_isdigit(text[offset + 1]);
}

}  // namespace

uint64_t parse_localized_amount(std::string_view text, const CurrencyRecord& currency,
                                std::optional<char> decimal_mark) {
  const bool is_plain = text.find_first_not_of("0123456789.,") == std::string_view::npos;
  const std::string number = is_plain ? std::string(text) : normalize_amount(text, currency);
  const size_t mark_offset = number.find(decimal_mark ? *decimal_mark : infer_decimal_mark(number, text));
  const auto integer_digits = remove_digit_grouping(number.substr(0, mark_offset));
  std::string fraction_digits = mark_offset == std::string::npos ? "" : number.substr(mark_offset + 1);
  if (!integer_digits || !contains_only_digits(fraction_digits) ||
      (integer_digits->empty() && fraction_digits.empty())) {
    throw_error(ErrorCode::invalid_argument,
                "amount {} is not a positive decimal number of {}, such as 1234.50", quote_text(text),
                currency.code);
  }
  fraction_digits.erase(fraction_digits.find_last_not_of('0') + 1);
  return parse_amount(absl::StrCat(integer_digits->empty() ? "0" : *integer_digits,
                                   fraction_digits.empty() ? "" : ".", fraction_digits),
                      currency.minor_digits);
}

Timestamp parse_localized_time(std::string_view text, DateOrder date_order, absl::TimeZone time_zone,
                               std::string_view field_name) {
  thread_local TimeFormatList unambiguous_formats{"%Y-%m-%d", "%Y/%m/%d",  "%Y.%m.%d", "%d %b %Y",
                                                  "%d-%b-%Y", "%b %d, %Y", "%b %d %Y", "%E4Y%m%d"};
  std::string normalized(text);
  if (normalized.ends_with(" UTC") || normalized.ends_with(" GMT")) {
    normalized.replace(normalized.size() - 4, 4, "Z");
  }
  const auto time = has_ordered_date(normalized)
                        ? match_ordered_date(normalized, date_order, time_zone, field_name)
                        : unambiguous_formats.match_time(normalized, time_zone);
  if (!time) {
    throw_error(ErrorCode::invalid_argument,
                "{} {} is not a time with a four-digit year, such as 2027-01-31T09:30:00Z", field_name,
                quote_text(text));
  }
  return static_cast<Timestamp>(absl::ToUnixMicros(*time));
}

std::optional<char> find_decimal_mark(std::string_view text) {
  const size_t offset = text.find_last_of(".,");
  if (offset == std::string_view::npos) return std::nullopt;
  const char mark = text[offset];
  if (text.find(mark) == offset) return mark;
  return mark == '.' ? ',' : '.';
}

bool is_complete_amount(std::string_view text, const CurrencyRecord& currency, bool is_decimal_mark_known) {
  const std::string number = normalize_amount(text, currency);
  const size_t offset = number.find_last_of(".,");
  if (offset == std::string::npos || currency.minor_digits == 0 ||
      number.size() - offset - 1 != currency.minor_digits)
    return false;
  // "1.25" can be the start of "1.250,00", and with three minor digits "1,250" that of "1,250,000".
  if (currency.minor_digits == digit_group_size) return false;
  return is_decimal_mark_known || offset > digit_group_size || number.front() == '0';
}

DateOrder find_date_order(const std::string& text) {
  if (!has_ordered_date(text)) return DateOrder::unspecified;
  const auto [first_number, second_number] = parse_leading_numbers(text);
  if (first_number > month_count || (has_dotted_date(text) && first_number != second_number))
    return DateOrder::day_first;
  return second_number > month_count ? DateOrder::month_first : DateOrder::unspecified;
}

}  // namespace lemark
