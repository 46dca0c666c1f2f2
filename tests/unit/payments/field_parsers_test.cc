#include "payments/field_parsers.h"

#include "common/text.h"
#include "testing/error_matchers.h"

namespace lemark {
namespace {

uint64_t parse_euros(std::string_view text, std::optional<char> decimal_mark = std::nullopt) {
  return parse_localized_amount(text, {"EUR", 2}, decimal_mark);
}

std::string parse_time(std::string_view text, DateOrder order = DateOrder::unspecified,
                       absl::TimeZone zone = absl::UTCTimeZone()) {
  return format_timestamp(parse_localized_time(text, order, zone));
}

TEST(LocalizedAmount, AcceptsEveryUnambiguousSpelling) {
  for (const char* text :
       {"1234.50", "1234,5", "1,234.50", "1.234,50", "1 234,50", "1\u00a0234,50", "1'234.50", "+1234.50",
        "001234.5000", "1234.500", "EUR 1234.50", "1.234,50 €", "€1,234.50"}) {
    EXPECT_EQ(parse_euros(text), 123450) << text;
  }
  EXPECT_EQ(parse_euros("1,234,567"), 123456700);
  EXPECT_EQ(parse_euros("1.234.567"), 123456700);
  EXPECT_EQ(parse_euros(".5"), 50);
  EXPECT_EQ(parse_euros("0.500"), 50);
  EXPECT_EQ(parse_euros("9999999999999999.99"), max_amount_minor);
}

TEST(LocalizedAmount, RequiresDecimalMarkForThreeTrailingDigits) {
  EXPECT_ERROR(parse_euros("1,230"), invalid_argument, "ambiguous");
  EXPECT_ERROR(parse_euros("001,000"), invalid_argument, "ambiguous");
  EXPECT_ERROR(parse_euros("12.500"), invalid_argument, "--decimal-mark");
  EXPECT_ERROR(parse_localized_amount("1.000", {"JPY", 0}, std::nullopt), invalid_argument, "ambiguous");
  EXPECT_EQ(parse_euros("1,230", '.'), 123000);
  EXPECT_EQ(parse_euros("1,230", ','), 123);
  EXPECT_ERROR(parse_euros("12,50", '.'), invalid_argument, "12,50");
}

TEST(LocalizedAmount, RefusesSignsExponentsRoundingAndOtherCurrencies) {
  for (const char* text : {"", ".", "-5", "(5.00)", "5-", "1e3", "1.2E+07", "1,23,4", "12 5", "1,234 567",
                           "1.2.3", "0,123,456", "$5", "USD 5", "5%", "NaN", "1,23.45", "1.234,5,6"}) {
    EXPECT_ERROR(parse_euros(text), invalid_argument, "not a positive decimal") << text;
  }
  EXPECT_ERROR(parse_euros("1234.567"), invalid_argument, "decimal places");
  EXPECT_ERROR(parse_localized_amount("12.5", {"JPY", 0}, std::nullopt), invalid_argument, "decimal places");
  EXPECT_ERROR(parse_euros("10000000000000000"), invalid_argument, "exceeds the maximum");
}

TEST(LocalizedTime, AcceptsEveryUnambiguousSpelling) {
  for (const char* text :
       {"2027-01-31T14:30:00Z", "2027-01-31t14:30:00z", "2027-01-31 14:30", "2027-01-31T15:30:00+01:00",
        "2027-01-31 15:30:00 +0100", "2027-01-31 14:30:00 UTC", "2027/01/31 14:30:00", "31.01.2027 14:30",
        "31/01/2027 14:30", "1/31/2027 2:30:00 PM", "31 Jan 2027 14:30", "31-Jan-2027 14:30",
        "January 31, 2027 2:30 PM", "20270131T14:30:00"}) {
    EXPECT_EQ(parse_time(text), "2027-01-31T14:30:00.000000Z") << text;
  }
  EXPECT_EQ(parse_time("2027-01-31"), "2027-01-31T00:00:00.000000Z");
  EXPECT_EQ(parse_time("2027-01-31T14:30:00.123456Z"), "2027-01-31T14:30:00.123456Z");
}

TEST(LocalizedTime, RequiresDateOrderIfBothReadingsExist) {
  EXPECT_ERROR(parse_time("01/02/2027"), invalid_argument, "--date-order");
  EXPECT_EQ(parse_time("01/02/2027", DateOrder::day_first), "2027-02-01T00:00:00.000000Z");
  EXPECT_EQ(parse_time("01/02/2027", DateOrder::month_first), "2027-01-02T00:00:00.000000Z");
  EXPECT_EQ(parse_time("02/02/2027"), "2027-02-02T00:00:00.000000Z");
}

TEST(LocalizedTime, DottedDateFollowsTheDateOrderAndIsDayFirstWithoutOne) {
  EXPECT_EQ(parse_time("02.01.2027"), "2027-01-02T00:00:00.000000Z");
  EXPECT_EQ(parse_time("02.01.2027 09:30", DateOrder::month_first), "2027-02-01T09:30:00.000000Z");
  EXPECT_ERROR(parse_time("31.01.2027", DateOrder::month_first), invalid_argument, "is not a time");
}

TEST(LocalizedTime, AppliesTimeZoneOnlyWithoutOffset) {
  const absl::TimeZone zone = absl::FixedTimeZone(3600);
  EXPECT_EQ(parse_time("2027-01-31 14:30", DateOrder::unspecified, zone), "2027-01-31T13:30:00.000000Z");
  EXPECT_EQ(parse_time("2027-01-31T14:30:00Z", DateOrder::unspecified, zone), "2027-01-31T14:30:00.000000Z");
}

TEST(LocalizedTime, RefusesShortYearsSerialNumbersAndImpossibleDates) {
  for (const char* text :
       {"31.01.27", "27-01-31", "46418", "46418.6", "2027-02-30", "infinite-future", "1801234567", "x"}) {
    EXPECT_ERROR(parse_time(text), invalid_argument, "is not a time") << text;
  }
}

}  // namespace
}  // namespace lemark
