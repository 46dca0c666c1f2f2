#include <absl/strings/str_replace.h>

#include <random>

#include "unit/payments/payment_file_test.h"

namespace lemark {
namespace {

constexpr const char* pacs004 =
    R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
<GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-05T10:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
<TtlRtrdIntrBkSttlmAmt Ccy="EUR">4.00</TtlRtrdIntrBkSttlmAmt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf><RtrId>R1</RtrId><OrgnlGrpInf><OrgnlMsgId>O</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
<OrgnlTxId>T1</OrgnlTxId><OrgnlIntrBkSttlmAmt Ccy="EUR">10.00</OrgnlIntrBkSttlmAmt>
<RtrdIntrBkSttlmAmt Ccy="EUR">4.00</RtrdIntrBkSttlmAmt>
<InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></InstdAgt>
<RtrChain><Dbtr><Pty><Nm>A</Nm></Pty></Dbtr></RtrChain><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>
</PmtRtr></Document>)";

constexpr const char* camt056 =
    R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>
<Assgnmt><Id>A</Id><Assgnr><Agt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Agt></Assgnr>
<Assgne><Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt></Assgne><CreDtTm>2027-01-05T10:00:00Z</CreDtTm></Assgnmt>
<CtrlData><NbOfTxs>2</NbOfTxs></CtrlData>
<Undrlyg><TxInf><CxlId>C1</CxlId><Case><Id>1</Id><Cretr><Pty/></Cretr></Case>
<OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlTxId>T1</OrgnlTxId></TxInf></Undrlyg>
<Undrlyg><TxInf><OrgnlUETR>EB6305C9-1F7F-49DE-AED0-16487C27B42D</OrgnlUETR><OrgnlTxId>T2</OrgnlTxId></TxInf></Undrlyg>
</FIToFIPmtCxlReq></Document>)";

class Iso20022ReturnsTest : public PaymentFileTest {
 protected:
  static std::string edit_text(const char* text, const char* old_text, const char* new_text) {
    return absl::StrReplaceAll(text, {{old_text, new_text}});
  }
};

TEST_F(Iso20022ReturnsTest, AReturnNamesItsOriginal) {
  EXPECT_EQ(describe_transfers(pacs004), "R1 2027-01-05T10:00:00.000000Z bank01 bank02 400 EUR\n");
  const PaymentInstruction instruction = read_instructions(pacs004).at(0);
  EXPECT_EQ(instruction.transfer.operation, Operation::return_payment);
  EXPECT_EQ(OriginalKey::tie_fields(instruction.original), std::tuple("bank02", "T1", "EUR", 1000, "bank01"));
  // The payload is the same message.
  EXPECT_EQ(read_instructions(instruction.transfer.payload).at(0).transfer, instruction.transfer);
}

TEST_F(Iso20022ReturnsTest, AReturnWithoutAnIdentifierHasOneReferenceInEveryMessage) {
  const std::string text = edit_text(pacs004, "<RtrId>R1</RtrId>", "");
  EXPECT_EQ(describe_transfers(text), describe_transfers(edit_text(text.c_str(), ">M<", ">M2<")));
  EXPECT_NE(describe_transfers(text), describe_transfers(edit_text(text.c_str(), ">T1<", ">T2<")));
}

TEST_F(Iso20022ReturnsTest, EachRecallIsAMessageOfItsOwn) {
  const std::vector<PaymentInstruction> instructions = read_instructions(camt056);
  ASSERT_EQ(instructions.size(), 2);
  EXPECT_EQ(instructions[0].transfer.reference, "camt.056/C1");
  EXPECT_EQ(instructions[1].original.reference, "eb6305c9-1f7f-49de-aed0-16487c27b42d");
  for (const PaymentInstruction& instruction : instructions)
    EXPECT_EQ(read_instructions(instruction.transfer.payload).at(0).transfer, instruction.transfer);
}

TEST_F(Iso20022ReturnsTest, RefusesWhatItCannotDoAsWritten) {
  expect_refusals({
      {edit_text(pacs004, "<OrgnlTxId>T1</OrgnlTxId>", ""), "no OrgnlUETR and no OrgnlTxId"},
      {edit_text(pacs004, "<OrgnlMsgId>O<", "<OrgnlMsgId>NOTPROVIDED<"), "add OrgnlUETR or"},
      {edit_text(camt056, "<OrgnlEndToEndId>E1</OrgnlEndToEndId>", ""), "add OrgnlUETR or"},
      {edit_text(pacs004, "4.00</Rtrd", "5.00</Rtrd"), "TtlRtrdIntrBkSttlmAmt \"4.00\" differs"},
      {edit_text(pacs004, "4.00</Rtrd", "4,00</Rtrd"), "not an XML decimal"},
      {edit_text(pacs004, "<NbOfTxs>1", "<NbOfTxs>2"), "has 1 transactions"},
      {edit_text(pacs004, "CLRG", "INGA"), "SttlmMtd is"},
      {edit_text(pacs004, "AAAADEFF", "CCCCGB2L123"), "does not belong to the submitting member"},
      {edit_text(pacs004, "<RtrChain>", "<IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt><RtrChain>"),
       "IntrBkSttlmDt"},
      {edit_text(pacs004, "<RtrChain>", "<Hold/><RtrChain>"), "\"Hold\" in TxInf is not supported"},
      {edit_text(camt056, "<Undrlyg>", "<Undrlyg><OrgnlGrpInfAndCxl/>"), "\"OrgnlGrpInfAndCxl\" in Undrlyg"},
      {edit_text(camt056, "<NbOfTxs>2", "<NbOfTxs>3"), "has 2 transactions"},
      {edit_text(camt056, "AAAADEFF", "BBBBFRPP"), "Assgnr is bank02"},
      {edit_text(camt056, "<OrgnlTxId>T1",
                 "<Assgne><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Assgne><OrgnlTxId>T1"),
       "name both bank02 and bank01"},
      {edit_text(pacs004, "<OrgnlTxId>",
                 "<OrgnlInstrId>1</OrgnlInstrId><OrgnlInstrId>2</OrgnlInstrId><OrgnlTxId>"),
       "OrgnlInstrId"},
      {std::string(pacs004) + camt056, "camt.056.001.08 follows another kind"},
  });
  options.condition.options.emplace();
  expect_refusals({{pacs004, "never waits in the queue"}});
}

// An exception other than Error, or a failed check, ends the test.
TEST_F(Iso20022ReturnsTest, AMessageWithMovedElementsIsReadOrRefused) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  size_t accepted_count = 0;
  for (int count = 0; count < 3000; ++count) {
    std::string text = count % 2 == 0 ? pacs004 : camt056;
    const auto draw_tag_offset = [&] { return text.rfind('<', random() % text.size()); };
    const size_t begin = draw_tag_offset();
    const std::string name = text.substr(begin + 1, text.find_first_of(" >", begin) - begin - 1);
    const size_t end = text.find("</" + name + ">", begin);
    if (end == std::string::npos || begin == 0) continue;
    const std::string element = text.substr(begin, end + name.size() + 3 - begin);
    if (random() % 2 == 0) text.erase(begin, element.size());
    if (random() % 4 != 0) text.insert(draw_tag_offset(), element);
    accepted_count += describe_failure([&] { read_instructions(text); }).empty() ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 50);
}

}  // namespace
}  // namespace lemark
