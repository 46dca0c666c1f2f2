#include "common/text.h"

#include "common/codec.h"
#include "testing/error_matchers.h"

namespace lemark {
namespace {

TEST(TextTest, Base64MatchesRfc4648) {
  for (const auto& [plain, encoded] :
       {std::pair{"", ""}, {"f", "Zg=="}, {"fo", "Zm8="}, {"foobar", "Zm9vYmFy"}}) {
    EXPECT_EQ(to_base64(to_byte_view(plain)), encoded);
    EXPECT_EQ(to_string_view(parse_base64(encoded)), plain);
  }
}

TEST(TextTest, RejectsNonCanonicalBase64) {
  for (const char* text : {"Zg", "Zg=", "Zh==", "Zg==Zg==", "Zm9v\n", "Zm 9v", "Zm9-", "Zm9\xff"}) {
    EXPECT_ERROR(parse_base64(text), invalid_argument, "not base64") << text;
  }
}

TEST(TextTest, ConvertsHex) {
  EXPECT_EQ(to_hex(Bytes{0x00, 0xab, 0x7f}), "00ab7f");
  EXPECT_EQ(parse_hex("00AB7f"), (Bytes{0x00, 0xab, 0x7f}));
  for (const char* text : {"0", "0g", "00 11"})
    EXPECT_ERROR(parse_hex(text), invalid_argument, "hexadecimal") << text;
}

TEST(TextTest, ParsesOnlyCanonicalDecimals) {
  EXPECT_EQ(parse_decimal("count", "0"), 0);
  EXPECT_EQ(parse_decimal("count", "18446744073709551615"), UINT64_MAX);
  for (const char* text : {"", "01", "+1", "-1", "1 ", "1.0", "18446744073709551616"}) {
    EXPECT_ERROR(parse_decimal("count", text), invalid_argument, "count") << text;
  }
}

TEST(TextTest, ConvertsTimestamps) {
  EXPECT_EQ(format_timestamp(1'800'000'000'000'007), "2027-01-15T08:00:00.000007Z");
  EXPECT_EQ(parse_timestamp("2027-01-15T08:00:00.000007Z"), 1'800'000'000'000'007);
  EXPECT_EQ(parse_timestamp("2027-01-15T09:30:00+01:30"), 1'800'000'000'000'000);
  EXPECT_EQ(parse_timestamp(format_timestamp(max_timestamp)), max_timestamp);
  for (const char* text :
       {"", "2027-02-30T00:00:00Z", "1969-12-31T23:59:59Z", "infinite-future", "01/02/2027"}) {
    EXPECT_ERROR(parse_timestamp(text), invalid_argument, "time") << text;
  }
}

TEST(TextTest, QuotesControlCharactersAndTruncates) {
  EXPECT_EQ(quote_text("a\n\x1b"), R"("a\n\x1b")");
  EXPECT_EQ(quote_text(std::string(500, 'x')), '"' + std::string(80, 'x') + "\"...");
}

TEST(CodecTest, EncodesEachTypeAsDocumented) {
  EXPECT_EQ(to_hex(encode_fields(uint32_t{258}, true, std::string("ab"), Bytes{7}, std::optional<uint8_t>(9),
                                 std::vector<uint16_t>{1})),
            "02010000"
            "01"
            "026162"
            "0100000007"
            "0109"
            "010000000100");
}

TEST(CodecTest, RejectsMalformedInput) {
  EXPECT_ERROR(decode_value<uint32_t>(Bytes(3)), invalid_argument, "truncated");
  EXPECT_ERROR(decode_value<uint32_t>(Bytes(5)), invalid_argument, "trailing");
  EXPECT_ERROR(decode_value<bool>(Bytes{2}), invalid_argument, "boolean");
  EXPECT_ERROR(decode_value<std::vector<uint64_t>>(Bytes(4, 0xff)), invalid_argument, "truncated");
  using Variant = std::variant<bool, uint8_t>;
  EXPECT_ERROR(decode_value<Variant>(Bytes(2, 2)), invalid_argument, "type tag");
}

TEST(TextTest, FindsEveryUnprintableByteAtEveryOffset) {
  for (const char filler : {' ', '~'}) {
    for (size_t size = 1; size <= 25; ++size) {
      for (size_t offset = 0; offset < size; ++offset) {
        for (int byte = 0; byte < 256; ++byte) {
          std::string text(size, filler);
          text[offset] = static_cast<char>(byte);
          ASSERT_EQ(is_printable_ascii(text), byte >= ' ' && byte <= '~') << byte << " at offset " << offset;
          ASSERT_EQ(is_printable_ascii(std::string(size, text[offset])), is_printable_ascii(text));
        }
      }
    }
  }
}

}  // namespace
}  // namespace lemark
