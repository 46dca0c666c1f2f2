#include "receipt/amount.h"

#include "common/text.h"
#include "receipt/batch.h"

namespace lemark {
namespace {

bool has_only_digits(std::string_view text) {
  return text.find_first_not_of("0123456789") == std::string_view::npos;
}

}  // namespace

uint64_t parse_amount(std::string_view text, unsigned minor_digits) {
  const size_t point_offset = text.find('.');
  const std::string_view integer_part = text.substr(0, point_offset);
  const std::string_view fraction =
      point_offset == std::string_view::npos ? "" : text.substr(point_offset + 1);
  if (!has_only_digits(integer_part) || !has_only_digits(fraction) ||
      (integer_part.empty() && fraction.empty())) {
    throw_error(ErrorCode::invalid_argument,
                "amount {} is not an unsigned decimal number without separators, such as 1234.50",
                quote_text(text));
  }
  if (fraction.find_first_not_of('0', minor_digits) != std::string_view::npos) {
    throw_error(ErrorCode::invalid_argument, "amount {} has more than the currency's {} decimal places",
                quote_text(text), minor_digits);
  }
  uint64_t amount_minor = 0;
  const auto append_digit = [&](char digit) {
    amount_minor = amount_minor * 10 + static_cast<uint64_t>(digit - '0');
    if (amount_minor > max_amount_minor) {
      throw_error(ErrorCode::invalid_argument, "amount {} exceeds the maximum of {}", quote_text(text),
                  format_amount(max_amount_minor, minor_digits));
    }
  };
  for (const char digit : integer_part) append_digit(digit);
  for (size_t offset = 0; offset < minor_digits; ++offset) {
    append_digit(offset < fraction.size() ? fraction[offset] : '0');
  }
  return amount_minor;
}

std::string format_amount(__int128 amount_minor, unsigned minor_digits) {
  const auto bits = static_cast<unsigned __int128>(amount_minor);
  std::string text = fmt::format("{:0{}}", amount_minor < 0 ? -bits : bits, minor_digits + 1);
  if (minor_digits > 0) text.insert(text.size() - minor_digits, 1, '.');
  return amount_minor < 0 ? "-" + text : text;
}

}  // namespace lemark
