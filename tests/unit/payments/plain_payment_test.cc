// Compares the replicas' scan of a payload with the XML parser of the tools.

#include "ledger/plain_payment.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <random>

#include "ledger/element_scanner.h"
#include "payments/payment_payload.h"

namespace lemark {
namespace {

constexpr std::string_view scanned_message =
    "<Document><FIToFICstmrCdtTrf><GrpHdr><MsgId>M-1</MsgId></GrpHdr>"
    "<CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>";

// Returns 0 if the tools read no MsgId.
ShortDigest parse_message_key(const std::string& payload) try {
  return compute_transaction_keys({.debtor_account = "bank01", .payload = payload}).message_key;
} catch (const Error&) {
  return 0;
}

std::string widen_text(std::string_view text, size_t character_bytes, bool is_big_endian) {
  std::string wide_text(text.size() * character_bytes, '\0');
  for (size_t index = 0; index < text.size(); ++index)
    wide_text[index * character_bytes + (is_big_endian ? character_bytes - 1 : 0)] = text[index];
  return wide_text;
}

std::string generate_message_spelling(std::mt19937_64& random) {
  static const std::vector<std::string> fragments = {" ",
                                                     "\r\n",
                                                     "&amp;",
                                                     "&#65;",
                                                     "<!--c-->",
                                                     "<![CDATA[x]]>",
                                                     "<?p x?>",
                                                     " a='>'",
                                                     "\xC3\xA4",
                                                     "\xE4",
                                                     "+AEE-",
                                                     "<!--<MsgId>C</MsgId>-->",
                                                     "<MsgId>O</MsgId>",
                                                     "<MsgId/>",
                                                     "<![CDATA[<MsgId>D</]]>",
                                                     "<MsgIdr>R</MsgIdr>"};
  static const std::vector<std::string> encodings = {"UTF-8", "ISO-8859-1", "windows-1252", "UTF-7",
                                                     "UTF-16"};
  std::string text(scanned_message);
  if (random() % 4 == 0)
    text =
        absl::StrReplaceAll(text, {{"<Document", "<p:Document xmlns:p='u'"}, {"</", "</p:"}, {"<", "<p:"}});
  for (uint64_t count = random() % 3; count > 0; --count) {
    const size_t offset = std::min(text.find_first_of("<>-", random() % text.size()), text.size() - 1);
    text.insert(offset + random() % 2, fragments[random() % fragments.size()]);
  }
  if (random() % 2 == 0) {
    const std::string& encoding = encodings[random() % encodings.size()];
    if (encoding == "UTF-7") text = absl::StrReplaceAll(text, {{"Id", "+AEk-d"}, {"Tx", "+AFQ-x"}});
    text = fmt::format("<?xml version='1.0' encoding = '{}'?>{}", encoding, text);
  }
  switch (random() % 8) {
    case 0:
      return "\xFF\xFE" + widen_text(text, 2, false);
    case 1:
      return "\xFE\xFF" + widen_text(text, 2, true);
    case 2:
      return widen_text(text, 4, true);
    case 3:
      return "<AppHdr/>" + text;
    default:
      return text;
  }
}

TEST(PlainPaymentTest, ScanReturnsTheParsedMessageKeyOrTheUnknownKey) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  size_t exact_count = 0;
  size_t unknown_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const std::string payload = generate_message_spelling(random);
    const std::optional<ShortDigest> scanned_key = scan_plain_payload("bank01", payload);
    const ShortDigest parsed_key = parse_message_key(payload);
    if (parsed_key == 0) continue;
    ASSERT_TRUE(scanned_key == parsed_key || scanned_key == unknown_message_key) << payload;
    ++(scanned_key == parsed_key ? exact_count : unknown_count);
  }
  EXPECT_GT(std::min(exact_count, unknown_count), 1000U);
}

// Returns an element with generated tags and content, in UTF-8 or ISO 8859-1.
std::string generate_element(std::string_view name, bool is_utf8, std::mt19937_64& random) {
  const std::vector<std::string> fragments = {"A",
                                              "7",
                                              " ",
                                              "\r\n",
                                              "\r",
                                              "\t",
                                              "&amp;",
                                              "&apos;",
                                              "&quot;",
                                              "&lt;",
                                              "&gt;",
                                              "&#32;",
                                              "&#13;",
                                              "&#0220;",
                                              "&#x20aC;",
                                              "&#x1F4B6;",
                                              is_utf8 ? "\u00DC" : "\xDC",
                                              "<!--c-->",
                                              "<![CDATA[&<]]>",
                                              "<?p x?>",
                                              "!",
                                              fmt::format("/{}", name),
                                              fmt::format("<!--<{0}>C</{0}>-->", name)};
  std::string content;
  for (uint64_t count = random() % 4; count > 0; --count) content += fragments[random() % fragments.size()];
  const char* prefix = random() % 4 == 0 ? "p:" : "";
  const char* attributes = std::array{"", "", "", "", " ", " a='/>'"}[random() % 6];
  return random() % 8 == 0 ? "" : fmt::format("<{0}{1}{2}>{3}</{0}{1}>", prefix, name, attributes, content);
}

TEST(PlainPaymentTest, ScannerReturnsTheParsedTextOfGeneratedElements) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (int round = 0; round < 20'000; ++round) {
    const std::string encoding = std::array{"UTF-8", "ISO-8859-1", "windows-1252", "UTF-16"}[round % 4];
    std::vector<std::string> elements;
    for (const char* name : {"MsgId", "IntrBkSttlmDt", "InstrId", "EndToEndId", "TxId", "IntrBkSttlmDt"})
      elements.push_back(generate_element(name, encoding == "UTF-8", random));
    const std::string text = fmt::format(
        "<?xml version='1.0' encoding='{}'?><Document xmlns:p='u'><FIToFICstmrCdtTrf><GrpHdr>{}{}</GrpHdr>"
        "<CdtTrfTxInf><PmtId>{}{}{}</PmtId>{}</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        encoding, elements[0], elements[1], elements[2], elements[3], elements[4], elements[5]);
    std::string payload = text;
    if (encoding == "UTF-16")
      payload = random() % 2 == 0 ? "\xFF\xFE" + widen_text(text, 2, false)
                                  : "\xFE\xFF" + widen_text(text, 2, true);
    const PaymentPayload parsed(payload);
    const ElementScanner scanner(payload);
    ASSERT_EQ(scanner.scan_message_id(), parsed.get_message().get_text("GrpHdr/MsgId")) << text;
    for (const std::string name : {"InstrId", "EndToEndId", "TxId"})
      ASSERT_EQ(scanner.scan_payment_id(name), parsed.get_transaction().get_text("PmtId/" + name)) << text;
    const std::string& date = parsed.get_transaction().get_text("IntrBkSttlmDt");
    ASSERT_EQ(scanner.scan_settlement_date(),
              date.empty() ? parsed.get_message().get_text("GrpHdr/IntrBkSttlmDt") : date)
        << text;
  }
}

TEST(PlainPaymentTest, ScannerReturnsTheParsedTextOrNothingInAnyEncoding) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (int round = 0; round < 20'000; ++round) {
    const std::string payload = generate_message_spelling(random);
    // Malformed and truncated payloads must not crash the scanner either.
    ElementScanner(std::string_view(payload).substr(0, random() % payload.size())).scan_message_id();
    const std::optional<std::string> message_id = ElementScanner(payload).scan_message_id();
    if (!message_id || parse_message_key(payload) == 0) continue;
    ASSERT_EQ(*message_id, PaymentPayload(payload).get_message().get_text("GrpHdr/MsgId")) << payload;
  }
}

TEST(PlainPaymentTest, ScannerIgnoresTheElementsOfNestedParts) {
  for (const char* parent : {"UndrlygFICdtTrf", "UndrlygCstmrCdtTrf", "SplmtryData"}) {
    for (const char* comment : {"", "<!--c-->"}) {
      const std::string payload = fmt::format(
          "<Document>{1}<CdtTrfTxInf><IntrBkSttlmDt>2027-01-02</IntrBkSttlmDt><{0}><PmtId><TxId>T</TxId></"
          "PmtId>"
          "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt></{0}></CdtTrfTxInf></Document>",
          parent, comment);
      EXPECT_EQ(ElementScanner(payload).scan_settlement_date(), "2027-01-02") << payload;
      EXPECT_EQ(ElementScanner(payload).scan_payment_id("TxId"), "") << payload;
    }
  }
}

TEST(PlainPaymentTest, ScannerReportsNoAbsentElementInEbcdic) {
  EXPECT_EQ(ElementScanner(ebcdic_declaration_start).scan_payment_id("TxId"), std::nullopt);
}

TEST(PlainPaymentTest, ScannerDecodesSurrogatePairs) {
  const std::string payload =
      widen_text("<GrpHdr><MsgId>", 2, true) + "\xD8\x3D\xDC\xB6" + widen_text("</MsgId></GrpHdr>", 2, true);
  EXPECT_EQ(ElementScanner(payload).scan_message_id(), "\U0001F4B6");
}

TEST(PlainPaymentTest, UsualMessageHasItsOwnKeyAndOtherContentHasNone) {
  const std::string payload =
      fmt::format("<?xml version=\"1.0\" encoding=\"UTF-8\"?><!--c-->{}", scanned_message);
  EXPECT_EQ(scan_plain_payload("bank01", payload), parse_message_key(payload));
  for (const std::string& text :
       {std::string(), std::string("Invoice 7"), widen_text("<Invoice/>", 2, false)})
    EXPECT_EQ(scan_plain_payload("bank01", text), std::nullopt);
}

}  // namespace
}  // namespace lemark
