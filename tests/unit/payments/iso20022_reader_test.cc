#include <absl/strings/str_replace.h>

#include <regex>

#include "unit/payments/payment_file_test.h"

namespace lemark {
namespace {

using Iso20022Reader = PaymentFileTest;

const std::string message = R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
<FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-05T10:30:00+01:00</CreDtTm><NbOfTxs>2</NbOfTxs><CtrlSum>19.50</CtrlSum></GrpHdr>
<CdtTrfTxInf>
  <PmtId><EndToEndId>E&amp;1</EndToEndId><TxId>T1</TxId><UETR>8A562C67-CA16-48BA-B074-65581BE6F011</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="EUR">12.500</IntrBkSttlmAmt>
  <InstdAmt Ccy="USD">99</InstdAmt>
  <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>BBBBFRPP456</BICFI></FinInstnId></CdtrAgt>
</CdtTrfTxInf>
<CdtTrfTxInf>
  <PmtId><EndToEndId>E2</EndToEndId><TxId>T2</TxId></PmtId>
  <IntrBkSttlmAmt Ccy="JPY">7</IntrBkSttlmAmt>
  <DbtrAgt><FinInstnId><BICFI>AAAADEFFXXX</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>CCCCGB2L123</BICFI></FinInstnId></CdtrAgt>
</CdtTrfTxInf>
</FIToFICstmrCdtTrf>
</Document>
)";
const std::string business_header =
    "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>B</BizMsgIdr></AppHdr>\n";
const std::string expected_transfers =
    "8a562c67-ca16-48ba-b074-65581be6f011 2027-01-05T09:30:00.000000Z bank01 bank02 1250 EUR\n"
    "T2 2027-01-05T09:30:00.000000Z bank01 bank03 7 JPY\n";

std::string edit_message(
    std::initializer_list<std::pair<absl::string_view, absl::string_view>> replacements) {
  return absl::StrReplaceAll(message, replacements);
}

std::string format_agent(std::string_view name, std::string_view bic) {
  return fmt::format("<{0}><FinInstnId><BICFI>{1}</BICFI></FinInstnId></{0}>", name, bic);
}

TEST_F(Iso20022Reader, ReadsEveryPackagingWithTheSamePayload) {
  const std::string payload = read_instructions(message)[0].transfer.payload;
  const std::vector<std::string> variants = {
      message,
      "\ufeff<?xml version='1.0' encoding='UTF-8'?>\r\n" + edit_message({{"\n", "\r\n"}}),
      "<?xml version='1.0' encoding='windows-1252'?><!-- \x80 -->" + message,
      encode_utf16(message),
      "<Envelope><Body>" + business_header + message + "</Body></Envelope>",
      "<?xml version='1.0' encoding='UTF-8'?>\n" + business_header + message,
      "\ufeff" + business_header + message,
      std::regex_replace(edit_message({{"xmlns=", "xmlns:p="}}), std::regex("<(/?)"), "<$1p:"),
      edit_message({{">T1<", "><![CDATA[T1]]><"}, {">12.500<", "> 12.<!-- c -->500\n<"}}),
  };
  for (const std::string& text : variants) {
    EXPECT_EQ(describe_transfers(text), expected_transfers) << text;
    EXPECT_EQ(read_instructions(text)[0].transfer.payload, payload) << text;
    EXPECT_THAT(warnings, testing::IsEmpty());
  }
}

TEST_F(Iso20022Reader, PayloadIsAMessageWithThatTransactionAlone) {
  const PaymentInstruction instruction = read_instructions(message)[0];
  const auto reread = read_instructions(instruction.transfer.payload);
  ASSERT_EQ(reread.size(), 1);
  EXPECT_EQ(reread[0].transfer.payload, instruction.transfer.payload);
  EXPECT_EQ(reread[0].identifiers.end_to_end_id, "E&1");
  EXPECT_EQ(reread[0].identifiers.message_name, "pacs.008.001.08");
  EXPECT_THAT(warnings, testing::IsEmpty());
}

TEST_F(Iso20022Reader, ReadsOldVersionsAndPacs009WithAnUnderlyingTransfer) {
  EXPECT_EQ(describe_transfers(edit_message({{"001.08", "001.02"}, {"BICFI", "BIC"}})), expected_transfers);
  const std::string underlying =
      "<UndrlygCstmrCdtTrf>" + format_agent("CdtrAgt", "AAAADEFF") + "</UndrlygCstmrCdtTrf></CdtTrfTxInf>";
  EXPECT_EQ(describe_transfers(edit_message({{"pacs.008", "pacs.009"},
                                             {"FIToFICstmrCdtTrf", "FICdtTrf"},
                                             {"DbtrAgt", "Dbtr"},
                                             {"CdtrAgt", "Cdtr"},
                                             {"</CdtTrfTxInf>", underlying}})),
            expected_transfers);
}

TEST_F(Iso20022Reader, PaysTheInstructedAgent) {
  const auto get_creditor = [this](std::string_view instructed_bic) {
    const std::string text =
        edit_message({{"</GrpHdr>", format_agent("InstdAgt", instructed_bic) + "</GrpHdr>"}});
    return read_instructions(text)[0].transfer.creditor_account;
  };
  EXPECT_EQ(get_creditor("CCCCGB2L123"), "bank03");
  EXPECT_ERROR(get_creditor("ZZZZBEBB"), invalid_argument, "InstdAgt \"ZZZZBEBB\" is not a member");
  options.bic_aliases["ZZZZBEBBXXX"] = "bank03";
  EXPECT_EQ(get_creditor("ZZZZBEBB"), "bank03");
  options.ignored_elements = {"InstdAgt"};
  EXPECT_EQ(get_creditor("ZZZZBEBB"), "bank02");
}

TEST_F(Iso20022Reader, ControlSumMismatchIsAnErrorUnlessAllowed) {
  const std::string text = edit_message({{"19.50", "19.51"}});
  EXPECT_ERROR(read_instructions(text), invalid_argument, "line 3: CtrlSum");
  options.allow_control_sum_mismatch = true;
  EXPECT_EQ(describe_transfers(text), expected_transfers);
  EXPECT_THAT(warnings, testing::ElementsAre(testing::StartsWith("line 3: CtrlSum \"19.51\" differs")));
}

TEST_F(Iso20022Reader, NamesTheLineAndTheCause) {
  std::string nested_elements;
  for (int depth = 0; depth < 100; ++depth) nested_elements += "<a>";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {edit_message({{"12.500", "12,50"}}), "line 4: amount \"12,50\" is not an XML decimal"},
      {edit_message({{"12.500", "12.505"}}), "line 4: amount \"12.505\" has more than"},
      {edit_message({{"12.500", "1<b/>2"}}), "line 6: \"b\" in IntrBkSttlmAmt is not supported"},
      {edit_message({{"InstdAmt", "IntrBkSttlmAmt"}}), "line 4: IntrBkSttlmAmt is repeated"},
      {edit_message({{" Ccy=\"JPY\"", ""}}), "line 11: IntrBkSttlmAmt or its attribute Ccy is missing"},
      {business_header + edit_message({{"<TxId>T2</TxId>", ""}}), "line 12: PmtId has no UETR and no TxId"},
      {edit_message({{"CCCCGB2L123", "CCCCGB2L"}}), "line 11: CdtrAgt \"CCCCGB2L\" is not a member"},
      {edit_message({{"AAAADEFFXXX", "BBBBFRPP"}}), "line 11: debtor account bank02 does not belong"},
      {edit_message({{">2<", ">3<"}}), "line 3: NbOfTxs is \"3\", but the message has 2"},
      {edit_message({{"CreDtTm", "Time"}}), "line 3: GrpHdr: CreDtTm is missing"},
      {edit_message({{"pacs.008", "pacs.004"}, {"FIToFICstmrCdtTrf", "PmtRtr"}}),
       "is \"pacs.004.001.08\", expected"},
      {message + message, "the reference is already used"},
      {message.substr(0, message.size() / 2), "malformed XML"},
      {message + "text", "line 19: malformed XML"},
      {"<html/>", "no pacs.008 or pacs.009 message"},
      {nested_elements, "nested more than 64 deep"},
      {absl::StrReplaceAll(nested_elements, {{">", "/>"}}), "more than 64 root elements"},
      {edit_message({{"E2", std::string(1 << 20, 'x')}}), "line 12: a tag or text exceeds"},
      {edit_message({{"E2", std::string(max_payload_bytes, 'x')}}),
       "line 11: the element exceeds the payload limit"},
  };
  expect_refusals(cases);
}

TEST_F(Iso20022Reader, LimitsWhatMakesParsingSuperlinear) {
  const auto repeat_pattern = [](const char* pattern, int count) {
    std::string text;
    for (int index = 0; index < count; ++index) text += fmt::format(fmt::runtime(pattern), index);
    return text;
  };
  expect_refusals(
      {{"<Sgntr>" + repeat_pattern("<n{}/>", 20'000) + "</Sgntr>" + message, "10000 distinct names"},
       {"<a" + repeat_pattern(" xmlns:n{}='u'", 129) + ">" + message + "</a>", "128 namespace declarations"},
       {"<Sgntr" + repeat_pattern(" n{}=''", 65) + "/>" + message, "64 attributes"}});
}

// A thread reuses its parser.
TEST_F(Iso20022Reader, InheritsNothingFromEarlierFiles) {
  const std::string prefixed_message = std::regex_replace(message, std::regex("<(/?)"), "<$1p:");
  EXPECT_EQ(describe_transfers(absl::StrReplaceAll(prefixed_message, {{"xmlns=", "xmlns:p="}})),
            expected_transfers);
  expect_refusals({{prefixed_message, "prefix p"}});
  EXPECT_EQ(describe_transfers("<?xml version='1.0' encoding='windows-1252'?><!-- \x80 -->" + message),
            expected_transfers);
  expect_refusals({{edit_message({{"E2", "\x80"}}), "UTF-8"}});
  for (const int name_count : {300, 9900, 300, 9900}) {
    std::string names;
    for (int index = 0; index < name_count; ++index) names += fmt::format("<n{}-{}/>", name_count, index);
    EXPECT_EQ(describe_transfers("<Sgntr>" + names + "</Sgntr>" + message), expected_transfers);
  }
}

TEST_F(Iso20022Reader, NeverExpandsEntities) {
  const std::string text = edit_message({{"T2", "&name;"}});
  EXPECT_ERROR(read_instructions("<!DOCTYPE Document [<!ENTITY name 'T2'>]>" + text), invalid_argument,
               "DOCTYPE");
  EXPECT_ERROR(read_instructions("<!DOCTYPE Document SYSTEM 'absent.dtd'>" + text), invalid_argument,
               "DOCTYPE");
  EXPECT_ERROR(read_instructions(text), invalid_argument,
               "line 12: malformed XML: Entity 'name' not defined");
}

}  // namespace
}  // namespace lemark
