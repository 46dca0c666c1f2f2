// The elements that decide whether, when and between which accounts a message moves money.

#include <absl/strings/str_replace.h>

#include "payments/payment_payload.h"
#include "payments/resend_rules.h"
#include "unit/payments/payment_file_test.h"

namespace lemark {
namespace {

const std::string uetr = "8a562c67-ca16-48ba-b074-65581be6f011";

// Nests `content` in the elements of `path`.
std::string format_path(std::string_view path, const std::string& content) {
  const size_t offset = path.find('/');
  return fmt::format(
      "<{0}>{1}</{0}>", path.substr(0, offset),
      offset == std::string_view::npos ? content : format_path(path.substr(offset + 1), content));
}

std::string format_bic_agent(const std::string& path, const std::string& bic) {
  return format_path(path + "/FinInstnId/BICFI", bic);
}

// A payment of 5 EUR from bank01 to bank02, with further elements.
std::string format_message(const std::string& transaction_elements = "",
                           const std::string& group_elements = "") {
  return "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>"
         "<GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-05T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>" +
         group_elements +
         "</GrpHdr><CdtTrfTxInf><PmtId><InstrId>I1</InstrId><EndToEndId>E1</EndToEndId><TxId>T1</TxId>" +
         format_path("UETR", uetr) + "</PmtId><IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>" +
         format_bic_agent("DbtrAgt", "AAAADEFF") + format_bic_agent("CdtrAgt", "BBBBFRPP") +
         transaction_elements + "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>";
}

std::string add_to_transaction(std::string_view path, const std::string& text) {
  return format_message(format_path(path, text));
}
std::string add_to_group(std::string_view path, const std::string& text) {
  return format_message("", format_path(path, text));
}
std::string add_to_envelope(std::string_view path, const std::string& text) {
  return format_path("Envelope", format_path(path, text) + format_message());
}

std::string replace_text(const std::string& text, const std::string& old_text, const std::string& new_text) {
  return absl::StrReplaceAll(text, {{old_text, new_text}});
}

std::string convert_to_pacs009(const std::string& text) {
  return absl::StrReplaceAll(text, {{"pacs.008", "pacs.009"},
                                    {"FIToFICstmrCdtTrf", "FICdtTrf"},
                                    {"DbtrAgt", "Dbtr"},
                                    {"CdtrAgt", "Cdtr"}});
}

class Iso20022Settlement : public PaymentFileTest {
 protected:
  void expect_payments(const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      EXPECT_EQ(describe_transfers(text), uetr + " 2027-01-05T09:30:00.000000Z bank01 bank02 500 EUR\n")
          << text;
    }
  }

  bool is_resend(const std::string& text, const std::string& original_text) {
    std::vector<PaymentInstruction> resends = read_instructions(text);
    assign_identities(resends);
    return repeats_first_use(resends[0].get_transaction(),
                             compute_transaction_keys(read_instructions(original_text)[0].transfer));
  }
};

TEST_F(Iso20022Settlement, RefusesAPaymentThatIsNotDueOrHasADeadline) {
  expect_refusals({
      {add_to_transaction("IntrBkSttlmDt", "2027-01-06"), "IntrBkSttlmDt \"2027-01-06\" is in the future"},
      {add_to_group("IntrBkSttlmDt", "2027-01-06Z"), "IntrBkSttlmDt \"2027-01-06Z\" is in the future"},
      {add_to_transaction("IntrBkSttlmDt", "06.01.2027"), "IntrBkSttlmDt \"06.01.2027\" is not"},
      {format_message(format_path("IntrBkSttlmDt", "2027-01-05") +
                      format_path("IntrBkSttlmDt", "2099-01-01")),
       "IntrBkSttlmDt is repeated"},
      {add_to_transaction("SttlmTmReq/FrTm", "11:30:00-01:00"), "SttlmTmReq/FrTm"},
      {add_to_transaction("SttlmTmReq/RjctTm", "23:00:00Z"), "SttlmTmReq/RjctTm sets a deadline"},
      {add_to_transaction("SttlmTmReq/TillTm", "10:00:00Z"), "SttlmTmReq/TillTm sets a deadline"},
      {add_to_transaction("SttlmTmReq/CLSTm", "10:00:00Z"), "SttlmTmReq/CLSTm sets a deadline"},
      {add_to_transaction("SttlmTmReq", "23:00:00Z"), "SttlmTmReq has the text"},
      {add_to_transaction("AddtlDtTm/XpryDtTm", "2027-01-05T13:00:00Z"), "XpryDtTm sets a deadline"},
      {add_to_group("XpryDtTm", "2027-01-05T10:00:00Z"), "XpryDtTm sets a deadline"},
      {add_to_envelope("AppHdr/BizPrcgDt", "2027-01-05T12:00:01Z"), "BizPrcgDt"},
  });
  expect_payments({add_to_group("IntrBkSttlmDt", "2027-01-05"),
                   add_to_transaction("SttlmTmReq/FrTm", "12:30:00+01:00"),
                   add_to_group("XpryDtTm", "2027-02-01T00:00:00Z"),
                   add_to_envelope("AppHdr/BizPrcgDt", "2027-01-05T12:00:00Z"),
                   add_to_transaction("IntrBkSttlmDt", "2027-01-04")});
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr("IntrBkSttlmDt 2027-01-04 has passed")));
}

TEST_F(Iso20022Settlement, SettlementDateIsInTheTimeZoneOfTheSender) {
  const std::string text = add_to_transaction("IntrBkSttlmDt", "2027-01-06");
  expect_refusals({{replace_text(text, "09:30:00Z", "18:30:00+09:00"), "is in the future"}});
  expect_payments({replace_text(text, "09:30:00Z", "22:30:00+13:00")});
  options.time_zone = absl::FixedTimeZone(13 * 3600);
  expect_payments({text});
}

TEST_F(Iso20022Settlement, RefusesAMessageThatMovesNoMoneyOnTheLedger) {
  expect_refusals({
      {add_to_group("SttlmInf/SttlmMtd", "COVE"), "SttlmMtd is \"COVE\""},
      {add_to_group("SttlmInf/SttlmMtd", "INGA"), "SttlmMtd is \"INGA\""},
      {add_to_group("SttlmInf/ThrdRmbrsmntAgt/FinInstnId/BICFI", "CCCCGB2L123"), "ThrdRmbrsmntAgt"},
      {add_to_transaction("PmtTpInf/LclInstrm/Prtry", "ADV"), "LclInstrm \"ADV\""},
      {add_to_group("PmtTpInf/ClrChanl", "BOOK"), "ClrChanl is BOOK"},
      {add_to_transaction("SttlmTmIndctn/CdtDtTm", "2027-01-05T09:00:00Z"), "SttlmTmIndctn"},
      {add_to_transaction("PmtSgntr/ILPV4", "00"), "ILPV4"},
      {add_to_envelope("AppHdr/CpyDplct", "COPY"), "CpyDplct is \"COPY\""},
      {add_to_envelope("AppHdr/CpyDplct", "CODU"), "CpyDplct is \"CODU\""},
      {add_to_envelope("AppHdr/PssblDplct", "maybe"), "PssblDplct is \"maybe\""},
      {add_to_envelope("AppHdr/BizSvc", "swift.cbprplus.adv.02"), "BizSvc"},
      {add_to_envelope("AppHdr/BizSvc", "TEST"), "BizSvc"},
      {add_to_envelope("AppHdr/To/FIId/FinInstnId/BICFI", "BBBBFRP0XXX"), "is a test BIC"},
      {add_to_envelope("AppHdr/To/OrgId/Id/OrgId/AnyBIC", "LEMKDEF0"), "is a test BIC"},
      {add_to_envelope("AppHdr/Fr/FIId/FinInstnId/BICFI", "BBBBFRPP"), "AppHdr/Fr is bank02"},
      {add_to_envelope("TstCode", "T"), "TstCode is \"T\""},
      {add_to_envelope("FType", "SCF"), "FType is \"SCF\""},
      {add_to_envelope("Header/Message/NetworkInfo/Service", "swift.finplus!pf"), "Service"},
      {add_to_envelope("Header/Message/InterfaceInfo/MessageContext", "Copy"), "MessageContext"},
      {format_path("Envelope", format_message() + format_path("TstCode", "T")), "TstCode"},
      {format_path("CancelledPayments", format_message()), "CancelledPayments"},
      {format_path("ReturnedPayments", format_message()), "ReturnedPayments"},
      {format_path("Envelope/OnHold", format_message()), "OnHold"},
      {add_to_envelope("AppHdr/BizSvc", "InstantTestService"), "BizSvc"},
      {add_to_envelope("AppHdr/BizSvc", "RTGS (TEST)"), "BizSvc"},
      {replace_text(convert_to_pacs009(format_message()), "001.08", "001.08.ADV"), "the namespace"},
  });
  expect_payments({add_to_group("SttlmInf/SttlmMtd", "CLRG"), add_to_envelope("TstCode", "P"),
                   add_to_envelope("AppHdr/BizSvc", "swift.cbprplus.cov.02"),
                   add_to_envelope("AppHdr/Rltd/CpyDplct", "COPY"),
                   add_to_envelope("AppHdr/Sgntr/Signature/SignatureValue", "AA=="),
                   add_to_envelope("Header/Message/NetworkInfo/Service", "swift.finplus")});
}

TEST_F(Iso20022Settlement, RefusesAnotherClearingSystemUnlessItIsIgnored) {
  expect_refusals({{add_to_group("SttlmInf/ClrSys/Cd", "TGT"), "ClrSys \"TGT\""},
                   {add_to_group("SttlmInf/ClrSys/Prtry", "ST2"), "--ignore-element ClrSys"}});
  expect_payments(
      {add_to_group("SttlmInf/ClrSys/Prtry", "Lemark"), add_to_group("SttlmInf/SttlmMtd", "INDA")});
  options.ignored_elements = {"ClrSys"};
  expect_payments({add_to_group("SttlmInf/ClrSys/Cd", "TGT")});
}

TEST_F(Iso20022Settlement, NeverSubstitutesAnAgentOrAnAccount) {
  expect_refusals({
      {format_message(format_bic_agent("InstdAgt", "CCCCGB2X123")),
       "InstdAgt \"CCCCGB2X123\" is not a member"},
      {format_message(format_bic_agent("InstgAgt", "ZZZZDEFF")), "InstgAgt \"ZZZZDEFF\" is not a member"},
      {format_message(format_bic_agent("IntrmyAgt1", "ZZZZDEFF")), "IntrmyAgt1 \"ZZZZDEFF\" is not a member"},
      {format_message(format_bic_agent("PrvsInstgAgt1", "CCCCGB2L123")), "debtor account bank03"},
      {add_to_transaction("InstdAgt/FinInstnId/Nm", "Third Bank"), "InstdAgt has no BIC"},
      {add_to_transaction("InstdAgt/FinInstnId",
                          "<BICFI>BBBBFRPP</BICFI>" + format_path("ClrSysMmbId/MmbId", "bank03")),
       "the ClrSysMmbId of bank03"},
      {format_message(format_bic_agent("CdtrAgt", "CCCCGB2L123")), "CdtrAgt is repeated"},
      {format_message(format_bic_agent("InstdAgt", "BBBBFRPP"), format_bic_agent("InstdAgt", "CCCCGB2L123")),
       "InstdAgt is bank03 in GrpHdr"},
      {add_to_envelope("AppHdr/To/FIId/FinInstnId/BICFI", "CCCCGB2L123"), "AppHdr/To is bank03"},
      {add_to_group("SttlmInf/SttlmAcct/Id/IBAN", "DE1"), "SttlmAcct selects"},
      {add_to_transaction("DbtrAgtAcct/Id/IBAN", "DE1"), "DbtrAgtAcct selects"},
      {add_to_transaction("CdtrAcct/Id/Othr/Id", "bank02/Ops"), "CdtrAcct selects"},
      {convert_to_pacs009(add_to_transaction("CdtrAcct/Id/IBAN", "FR1")), "CdtrAcct selects"},
      {format_message("", "<TtlIntrBkSttlmAmt Ccy='USD'>5</TtlIntrBkSttlmAmt>"), "TtlIntrBkSttlmAmt is in"},
  });
  expect_payments({add_to_transaction("CdtrAcct/Id/IBAN", "FR1"),
                   replace_text(format_message(format_bic_agent("InstdAgt", "bank02") +
                                               format_path("CdtrAgtAcct/Id/IBAN", "FR1")),
                                "BBBBFRPP", "ZZZZFRPP")});
}

TEST_F(Iso20022Settlement, MistypedBranchOfOneMemberDoesNotPayAnother) {
  const std::string text = format_message(format_bic_agent("InstdAgt", "BBBBFRPP124"));
  expect_payments({text});
  configuration.members[2].bic = "BBBBFRPP123";
  expect_refusals({{text, "InstdAgt \"BBBBFRPP124\" is not a member"}});
  options.bic_aliases["BBBBFRPP124"] = "bank02";
  expect_payments({text, format_message()});
}

TEST_F(Iso20022Settlement, PlaceholderIsNoReference) {
  const std::string without_uetr = replace_text(format_message(), format_path("UETR", uetr), "");
  for (const char* placeholder : {"NotProvided", "NONREF", "n/a"})
    expect_refusals({{replace_text(without_uetr, "T1", placeholder), "no UETR and no TxId"}});
}

TEST_F(Iso20022Settlement, RefusesAFileWithAnotherOrAMissingMessage) {
  const std::string recall = "<FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq></Document>";
  expect_refusals({
      {format_message() + "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'>" + recall,
       "camt.056.001.08"},
      {"<Document>" + recall + format_message(), "the message type is \"FIToFIPmtCxlReq\""},
      {add_to_envelope("Pyld", "<![CDATA[<Document>" + recall + "]]>"), "\"Pyld\" in the envelope"},
      {add_to_envelope("AppHdr/MsgDefIdr", "pacs.004.001.09"), "MsgDefIdr is \"pacs.004.001.09\""},
      {format_message() + "<AppHdr/>", "no pacs.008 or pacs.009 message follows the AppHdr"},
      {add_to_envelope("NumCTBlk", "2"), "NumCTBlk is \"2\", but 1"},
      {add_to_envelope("NumPCRBlk", "1"), "NumPCRBlk is \"1\""},
  });
  expect_payments({add_to_envelope("NumCTBlk", "1"), add_to_envelope("NumPCRBlk", "0")});
}

TEST_F(Iso20022Settlement, UnknownElementOrAttributeNeedsConsent) {
  const std::vector<std::string> texts = {
      add_to_transaction("Hold/Until", "x"),
      add_to_transaction("RmtInf/Strd/Hold", "x"),
      add_to_group("Hold", ""),
      add_to_envelope("Hold", ""),
      add_to_envelope("AppHdr/Hold", "x"),
      replace_text(format_message(), "</CdtTrfTxInf>", "</CdtTrfTxInf><Hold><Until/></Hold>"),
      replace_text(format_message(), "<CdtTrfTxInf>", "<CdtTrfTxInf Hold='1'>"),
      replace_text(format_message(), "<FIToFICstmrCdtTrf>", "<FIToFICstmrCdtTrf Hold='1'>"),
      "<Envelope xmlns:e='e' e:Hold='1'>" + format_message() + "</Envelope>"};
  for (const std::string& text : texts) expect_refusals({{text, "--ignore-element \"Hold\""}});
  expect_refusals({{add_to_transaction("SplmtryData/Envlp/Hold", "x"), "\"SplmtryData\" in CdtTrfTxInf"},
                   {format_message("<InstdAgt xmlns='other'/>"), "\"InstdAgt\" in namespace \"other\""}});
  options.ignored_elements = {"Hold"};
  expect_payments(texts);
  EXPECT_THAT(read_instructions(texts[0])[0].transfer.payload, testing::HasSubstr("<Until>x</Until>"));
}

TEST_F(Iso20022Settlement, RefusesAnIdentifierThatTheStatusReportCannotRepeat) {
  const std::string long_text(36, 'x');
  expect_refusals({{replace_text(format_message(), "M1", long_text), "MsgId"},
                   {replace_text(format_message(), "I1", long_text), "InstrId"},
                   {replace_text(format_message(), "E1", long_text), "EndToEndId"},
                   {replace_text(format_message(), "T1", long_text), "TxId"},
                   {replace_text(format_message(), "-48ba", "-18ba"), "is not a version 4 UUID"}});
  expect_payments({replace_text(format_message(), "E1", "\u00e9" + long_text.substr(2))});
}

TEST_F(Iso20022Settlement, PayloadFromABulkFileHasTheNamespaceOfTheMessage) {
  const std::string text = absl::StrReplaceAll(
      format_message(), {{"<Document", "<b:Bulk xmlns:b='urn:bulk'><b:FIToFICstmrCdtTrf"},
                         {"<FIToFICstmrCdtTrf>", ""},
                         {"</FIToFICstmrCdtTrf></Document>", "</b:FIToFICstmrCdtTrf></b:Bulk>"}});
  EXPECT_EQ(read_instructions(text)[0].transfer.payload,
            read_instructions(format_message())[0].transfer.payload);
  EXPECT_EQ(read_instructions(text)[0].identifiers.message_name, "pacs.008.001.08");
}

// Returns `count` messages with different UETRs.
std::vector<std::string> format_messages(size_t count) {
  std::vector<std::string> messages(count);
  for (size_t index = 0; index < count; ++index)
    messages[index] = replace_text(format_message(), "f011", fmt::format("{:04}", index));
  return messages;
}

TEST_F(Iso20022Settlement, RefusesAZeroByteAfterARootElementAtAnyOffset) {
  const auto messages = format_messages(2);
  for (size_t padding_size = 0; padding_size < 9000; ++padding_size) {
    expect_refusals({{messages[0] + std::string(padding_size, ' ') + '\0' + messages[1], "a zero byte"}});
    if (HasFailure()) return;
  }
  expect_refusals({{encode_utf16(messages[0] + '\0' + messages[1]), "a zero byte"}});
}

TEST_F(Iso20022Settlement, RefusesAnEncodingErrorAfterARootElement) {
  const auto messages = format_messages(2);
  for (const std::string encoding : {"us-ascii", "Shift_JIS", "ISO-8859-3"}) {
    const std::string first = "<?xml version='1.0' encoding='" + encoding + "'?>" + messages[0] + "\n";
    EXPECT_EQ(read_instructions(first).size(), 1);
    expect_refusals({{first + "\xff" + messages[1], "malformed XML"}, {first + "\xa5\xff", "malformed XML"}});
  }
}

TEST_F(Iso20022Settlement, ReadsConcatenatedFilesWithTheirDeclarations) {
  std::string text;
  for (const std::string& message : format_messages(20))
    text += "<?xml version='1.0' encoding='UTF-8'?>\n" + message + "\n";
  EXPECT_EQ(read_instructions(text).size(), 20);
}

TEST_F(Iso20022Settlement, DuplicateFlagCoversOnlyItsOwnEnvelope) {
  const auto messages = format_messages(3);
  for (const std::string& flag :
       {format_path("Header/Message/NetworkInfo/IsPossibleDuplicate", "true"),
        format_path("PyldDesc/PyldData/PssblDplctFlg", "true"),
        format_path("Header/Message/NetworkInfo", format_path("DuplicateHistory/PDE", "{PDE:}") +
                                                      format_path("IsPossibleDuplicate", "false"))}) {
    const std::string flagged = format_path("DataPDU", flag + format_path("Body", messages[0]) + messages[1]);
    const auto instructions =
        read_instructions(format_path("Batch", flagged + format_path("DataPDU/Body", messages[2])));
    ASSERT_EQ(instructions.size(), 3);
    EXPECT_EQ(instructions[0].identifiers.resend_flag, ResendFlag::possible_duplicate) << flag;
    EXPECT_EQ(instructions[1].identifiers.resend_flag, ResendFlag::possible_duplicate) << flag;
    EXPECT_EQ(instructions[2].identifiers.resend_flag, ResendFlag::none) << flag;
    expect_refusals({{format_path("DataPDU", messages[0] + flag), "no message follows"},
                     {flag + messages[0], "no message follows"}});
  }
}

TEST_F(Iso20022Settlement, RefusesAMessageInsideAnInformationalElement) {
  expect_refusals(
      {{format_path("Envelope/Signature/Test", format_message()), "only identifies, routes or signs"}});
}

TEST_F(Iso20022Settlement, RefusesAMembersOwnAccountAtAnyPositionOfTheChain) {
  for (const auto& [party, bic] : {std::pair("Cdtr", "BBBBFRPP"), std::pair("Dbtr", "AAAADEFF")}) {
    const std::string account_name = std::string(party) + "Acct";
    expect_refusals(
        {{format_message(format_bic_agent(party, bic) + format_path(account_name + "/Id/IBAN", "FR76")),
          account_name + " selects an account"}});
  }
}

TEST_F(Iso20022Settlement, RefusesALedgerAccountInAnyLetterCase) {
  expect_refusals(
      {{add_to_transaction("CdtrAcct/Id/Othr/Id", "BANK02/payroll"), "CdtrAcct selects an account"}});
}

TEST_F(Iso20022Settlement, ResendMayUseTheElementsOfAnotherVersion) {
  const std::string amount = "<Amt Ccy='EUR'>1</Amt>";
  const std::vector<std::pair<std::string, std::string>> element_pairs = {
      {format_bic_agent("ChrgsInf/Pty", "AAAADEFF"), format_bic_agent("ChrgsInf/Agt", "AAAADEFF")},
      {format_bic_agent("PrvsInstgAgt", "AAAADEFF"), format_bic_agent("PrvsInstgAgt1", "AAAADEFF")},
      {format_path("Cdtr/PstlAdr/AdrTp", "HOME"), format_path("Cdtr/PstlAdr/AdrTp/Cd", "HOME")},
      {format_path("RltdRmtInf/RmtLctnMtd", "EMAL"), format_path("RltdRmtInf/RmtLctnDtls/Mtd", "EMAL")},
      {format_path("Tax/AdmstnZn", "North"), format_path("Tax/AdmstnZone", "North")},
      {format_path("AccptncDtTm", "2027-01-04T10:00:00Z"),
       format_path("AddtlDtTm/AccptncDtTm", "2027-01-04T10:00:00Z")},
      {format_path("RgltryRptg/Dtls/Tp", "A"), format_path("RgltryRptg/Dtls/Tp/Prtry", "A")},
      {format_path("RmtInf/Strd/RfrdDocAmt", replace_text(amount, "Amt", "RmtdAmt")),
       format_path("RmtInf/Strd/RfrdDocAmt/RmtAmtAndTp", format_path("Tp/Cd", "REMI") + amount)},
      {format_path("RmtInf/Strd/RfrdDocInf/RltdDt", "2026-12-01"),
       format_path("RmtInf/Strd/RfrdDocInf/RltdDt",
                   format_path("Tp/Cd", "INDA") + format_path("Dt", "2026-12-01"))}};
  const auto format_without_uetr = [](const std::string& elements) {
    return replace_text(format_message(elements), format_path("UETR", uetr), "");
  };
  for (const auto& [old_elements, new_elements] : element_pairs) {
    EXPECT_TRUE(is_resend(format_without_uetr(new_elements), format_without_uetr(old_elements)))
        << new_elements;
    EXPECT_FALSE(is_resend(format_without_uetr(new_elements), format_without_uetr(""))) << new_elements;
  }
}

// A change of these values hides the payments of existing ledgers from their resends.
TEST_F(Iso20022Settlement, IdentityKeysAreStable) {
  const TransactionKeys identity = compute_transaction_keys(read_instructions(format_message())[0].transfer);
  EXPECT_THAT((std::array{identity.value_key, identity.transaction_id_key, identity.date_key,
                          identity.instruction_key, identity.message_key}),
              testing::ElementsAre(7528882593433850683, 8616990813396317249, 125903847345309387,
                                   598653559396595869, -3683048438549885421));
}

TEST_F(Iso20022Settlement, ResendMayChangeOnlyWhatDescribesTheTransmission) {
  const std::string original =
      format_message("<IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt><InstdAmt Ccy='USD'>6</InstdAmt>" +
                     format_path("Cdtr/Nm", "Payee Ltd") + format_path("RmtInf/Ustrd", "Invoice 17"));
  using Replacements = std::vector<std::pair<std::string, std::string>>;
  for (const auto& [old_text, new_text] : Replacements{{"M1", "M2"},
                                                       {"I1", "I2"},
                                                       {"09:30", "11:00"},
                                                       {"01-04", "01-05"},
                                                       {"001.08", "001.10"},
                                                       {"BICFI", "BIC"},
                                                       {"FRPP", "FRPPXXX"},
                                                       {">5<", ">5.00<"},
                                                       {">6<", ">6.0<"},
                                                       {"8a56", "8A56"},
                                                       {"><", ">\n <"}}) {
    EXPECT_TRUE(is_resend(replace_text(original, old_text, new_text), original)) << new_text;
  }
  for (const auto& [old_text, new_text] :
       Replacements{{"E1", "E2"}, {"Payee", "Other"}, {"Invoice 17", "Invoice 18"}, {">6<", ">60<"}}) {
    EXPECT_FALSE(is_resend(replace_text(original, old_text, new_text), original)) << new_text;
  }

  const std::string without_uetr = replace_text(original, format_path("UETR", uetr), "");
  const std::string next_day = replace_text(without_uetr, "01-04", "01-05");
  EXPECT_FALSE(is_resend(next_day, without_uetr));
  EXPECT_TRUE(is_resend(format_path("AppHdr/PssblDplct", "true") + next_day, without_uetr));
}

}  // namespace
}  // namespace lemark
