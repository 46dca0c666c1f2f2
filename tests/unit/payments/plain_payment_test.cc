// Compares the replicas' scan of a payload with the XML parser of the tools.

#include "ledger/plain_payment.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <random>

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
