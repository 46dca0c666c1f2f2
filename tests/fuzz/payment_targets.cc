// The parsers of payment files, and of the payloads that other members attach.

#include <sstream>

#include "fuzz/fuzz_target.h"
#include "payload/payload_check.h"
#include "payments/payment_reader.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::fuzz {
namespace {

std::string format_agent(std::string_view name, std::string_view bic) {
  return fmt::format("<{0}><FinInstnId><BICFI>{1}</BICFI></FinInstnId></{0}>", name, bic);
}

Bytes format_document(std::string_view message_name, std::string_view root_name, std::string_view content) {
  return to_bytes(to_byte_view(
      fmt::format(R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{0}"><{1}>{2}</{1}></Document>)",
                  message_name, root_name, content)));
}

std::vector<Bytes> create_payment_file_seeds() {
  const std::string creation_time = "<CreDtTm>2027-01-05T10:00:00Z</CreDtTm>";
  const std::string header = "<GrpHdr><MsgId>M</MsgId>" + creation_time +
                             "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>";
  const std::string agents = format_agent("InstgAgt", "AAAADEFF") + format_agent("InstdAgt", "BBBBFRPP");
  const std::string assignment =
      fmt::format("<Assgnmt><Id>A</Id><Assgnr>{}</Assgnr><Assgne>{}</Assgne>{}</Assgnmt>",
                  format_agent("Agt", "AAAADEFF"), format_agent("Agt", "BBBBFRPP"), creation_time);
  const std::string original =
      "<OrgnlTxId>T</OrgnlTxId><OrgnlUETR>eb6305c9-1f7f-49de-aed0-16487c27b42d</OrgnlUETR>"
      R"(<OrgnlIntrBkSttlmAmt Ccy="EUR">10.00</OrgnlIntrBkSttlmAmt>)";
  return {
      format_document("pacs.008.001.08", "FIToFICstmrCdtTrf",
                      header + "<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>T</TxId></PmtId>" +
                          R"(<IntrBkSttlmAmt Ccy="EUR">10.00</IntrBkSttlmAmt>)" + agents + "</CdtTrfTxInf>"),
      format_document("pacs.004.001.09", "PmtRtr",
                      header + "<TxInf><RtrId>R</RtrId>" + original +
                          R"(<RtrdIntrBkSttlmAmt Ccy="EUR">4.00</RtrdIntrBkSttlmAmt>)" + agents +
                          "<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>"),
      format_document("camt.056.001.08", "FIToFIPmtCxlReq",
                      assignment + "<CtrlData><NbOfTxs>1</NbOfTxs></CtrlData>" +
                          "<Undrlyg><TxInf><CxlId>C</CxlId>" + original + "</TxInf></Undrlyg>"),
      format_document("camt.029.001.09", "RsltnOfInvstgtn",
                      assignment + "<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts>" + original +
                          "<TxCxlSts>RJCR</TxCxlSts></TxInfAndSts></CxlDtls>"),
      to_bytes(to_byte_view("reference,created_at,debtor_account,creditor_account,amount,currency\n"
                            "\"A\",2027-01-05T10:00:00Z,bank01,bank02,12.50,EUR\r\n"))};
}

// The input is read as the payload of a transfer, and as a file.
void parse_payment_file(const SharedBytes& input) {
  static const Configuration configuration = [] {
    Configuration genesis = make_test_genesis(3, 2);
    genesis.members[0].bic = "AAAADEFFXXX";
    genesis.members[1].bic = "BBBBFRPP";
    return genesis;
  }();
  const std::string text(to_string_view(input.get_view()));
  check_payload(configuration, TestTransfer{.amount_minor = 1000, .payload = text}.to_transfer());
  const PaymentFileOptions options{.member = "bank01", .get_current_time = [] { return test_time; }};
  std::istringstream stream(text);
  read_payment_file(stream, configuration, options, [](const PaymentInstruction&) {});
}

}  // namespace

std::vector<FuzzTarget> list_payment_targets() {
  return {{"payment_file", create_payment_file_seeds, parse_payment_file}};
}

}  // namespace lemark::fuzz
