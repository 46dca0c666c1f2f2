#include "payments/iso20022_schema.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

namespace lemark {
namespace {

// Pairs of parent names and child names. An element that can change whether, when or between which accounts
// money moves also needs a rule in iso20022_conditions.cc, iso20022_parties.cc or iso20022_envelope.cc.
constexpr std::pair<std::string_view, std::string_view> content_models[] = {
    {"AppHdr Rltd",
     "CharSet Fr To BizMsgIdr MsgDefIdr BizSvc MktPrctc CreDt BizPrcgDt CpyDplct PssblDplct Prty Sgntr"},
    {"AppHdr", "Rltd"},
    {"Fr To", "OrgId FIId"},
    {"MktPrctc", "Regy Id"},

    {"GrpHdr",
     "MsgId CreDtTm XpryDtTm BtchBookg NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt SttlmInf PmtTpInf "
     "InstgAgt InstdAgt"},
    {"SttlmInf",
     "SttlmMtd SttlmAcct ClrSys InstgRmbrsmntAgt InstgRmbrsmntAgtAcct InstdRmbrsmntAgt InstdRmbrsmntAgtAcct "
     "ThrdRmbrsmntAgt ThrdRmbrsmntAgtAcct"},
    {"CdtTrfTxInf UndrlygCstmrCdtTrf UndrlygFICdtTrf",
     "PmtId PmtTpInf InstdAmt PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 "
     "PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct "
     "IntrmyAgt3 IntrmyAgt3Acct UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct "
     "Cdtr CdtrAcct UltmtCdtr InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RmtInf"},
    {"CdtTrfTxInf UndrlygFICdtTrf",
     "IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq XpryDtTm PmtSgntr InstgAgt InstdAgt "
     "UndrlygAllcn"},
    {"CdtTrfTxInf",
     "AccptncDtTm PoolgAdjstmntDt AddtlDtTm XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf RltdRmtInf "
     "UndrlygCstmrCdtTrf UndrlygFICdtTrf"},
    {"PmtId", "InstrId EndToEndId TxId UETR ClrSysRef"},
    {"PmtTpInf", "InstrPrty ClrChanl SvcLvl LclInstrm CtgyPurp"},
    {"SttlmTmIndctn", "DbtDtTm CdtDtTm"},
    {"SttlmTmReq", "CLSTm TillTm FrTm RjctTm"},
    {"AddtlDtTm", "AccptncDtTm PoolgAdjstmntDt XpryDtTm"},
    {"AgrdRate", "UnitCcy QtdCcy PreAgrdXchgRate QtnDtTm QtId FXAgt"},
    {"PmtSgntr", "ILPV4 Sgntr"},
    {"ChrgsInf", "Amt Agt Pty Tp"},
    {"InstrForCdtrAgt InstrForNxtAgt", "Cd InstrInf"},
    {"SchmeNm ClrSys ClrSysId AdrTp SvcLvl LclInstrm CtgyPurp Purp CdOrPrtry Clssfctn Rsn Tp", "Cd Prtry"},
    {"Tp", "CdOrPrtry Issr SvcLvl LclInstrm CtgyPurp Clssfctn"},
    {"Prtry Othr", "Id Issr SchmeNm"},

    // Agents, parties and accounts.
    {"InstgAgt InstdAgt InstgRmbrsmntAgt InstdRmbrsmntAgt ThrdRmbrsmntAgt PrvsInstgAgt PrvsInstgAgt1 "
     "PrvsInstgAgt2 PrvsInstgAgt3 IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 DbtrAgt CdtrAgt Dbtr Cdtr UltmtDbtr "
     "UltmtCdtr Agt Pty FXAgt FIId",
     "FinInstnId BrnchId"},
    {"FinInstnId", "BICFI BIC ClrSysMmbId LEI Nm PstlAdr Othr"},
    {"ClrSysMmbId", "ClrSysId MmbId"},
    {"BrnchId", "Id LEI Nm PstlAdr"},
    {"Dbtr Cdtr UltmtDbtr UltmtCdtr InitgPty Invcr Invcee Grnshee GrnshmtAdmstr OrgId",
     "Nm PstlAdr Id CtryOfRes CtctDtls"},
    {"Id", "IBAN Othr OrgId PrvtId Tp Nb RltdDt"},
    {"OrgId", "AnyBIC BICOrBEI LEI Othr"},
    {"PrvtId", "DtAndPlcOfBirth Othr"},
    {"DtAndPlcOfBirth", "BirthDt PrvcOfBirth CityOfBirth CtryOfBirth"},
    {"CtctDtls",
     "NmPrfx Nm PhneNb MobNb FaxNb URLAdr EmailAdr EmailPurp JobTitl Rspnsblty Dept Othr PrefrdMtd"},
    {"Othr", "ChanlTp"},
    {"PstlAdr Adr",
     "AdrTp CareOf Dept SubDept StrtNm BldgNb BldgNm Flr UnitNb PstBx Room PstCd TwnNm TwnLctnNm DstrctNm "
     "CtrySubDvsn Ctry AdrLine"},
    {"PstlAdr RmtLctnPstlAdr", "Nm Adr"},
    {"SttlmAcct InstgRmbrsmntAgtAcct InstdRmbrsmntAgtAcct ThrdRmbrsmntAgtAcct PrvsInstgAgtAcct "
     "PrvsInstgAgt1Acct PrvsInstgAgt2Acct PrvsInstgAgt3Acct IntrmyAgt1Acct IntrmyAgt2Acct IntrmyAgt3Acct "
     "DbtrAcct DbtrAgtAcct CdtrAgtAcct CdtrAcct Acct",
     "Id Tp Ccy Nm Prxy"},
    {"Prxy", "Tp Id"},

    // Remittance, regulatory, tax and mandate data.
    {"RmtInf", "Ustrd Strd"},
    {"Strd", "RfrdDocInf RfrdDocAmt CdtrRefInf Invcr Invcee TaxRmt GrnshmtRmt SctiesData AddtlRmtInf"},
    {"RfrdDocInf", "Tp Nb RltdDt LineDtls"},
    {"RltdDt", "Tp Dt"},
    {"LineDtls", "Id Desc Amt"},
    {"Amt RfrdDocAmt", "DuePyblAmt DscntApldAmt CdtNoteAmt TaxAmt AdjstmntAmtAndRsn RmtdAmt RmtAmtAndTp"},
    {"DscntApldAmt RmtAmtAndTp TaxAmt", "Tp Amt"},
    {"AdjstmntAmtAndRsn", "Amt CdtDbtInd Rsn AddtlInf"},
    {"CdtrRefInf", "Tp Ref"},
    {"GrnshmtRmt", "Tp Grnshee GrnshmtAdmstr RefNb Dt RmtdAmt FmlyMdclInsrncInd MplyeeTermntnInd"},
    {"SctiesData", "UnqTxIdr Amt"},
    {"RltdRmtInf", "RmtId RmtLctnDtls RmtLctnMtd RmtLctnElctrncAdr RmtLctnPstlAdr"},
    {"RmtLctnDtls", "Mtd ElctrncAdr PstlAdr"},
    {"RgltryRptg", "DbtCdtRptgInd Authrty Dtls"},
    {"Authrty", "Nm Ctry"},
    {"Dtls", "Tp Dt Ctry Cd RptgCd Amt Inf Prd"},
    {"Tax TaxRmt",
     "Cdtr Dbtr UltmtDbtr AdmstnZone AdmstnZn RefNb Mtd TtlTaxblBaseAmt TtlTaxAmt Dt SeqNb Rcrd"},
    {"Dbtr Cdtr UltmtDbtr", "TaxId RegnId TaxTp Authstn"},
    {"Authstn", "Titl Nm"},
    {"Rcrd", "Tp Ctgy CtgyDtls DbtrSts CertId FrmsCd Prd TaxAmt AddtlInf"},
    {"TaxAmt", "Rate TaxblBaseAmt TtlAmt Dtls"},
    {"Prd", "Yr Tp FrToDt CntPerPrd"},
    {"FrToDt", "FrDt ToDt"},
    {"MndtRltdInf", "MndtId Tp DtOfSgntr DtOfVrfctn ElctrncSgntr FrstPmtDt FnlPmtDt Frqcy Rsn"},
    {"Frqcy", "Tp Prd PtInTm"},
    {"PtInTm", "Tp PtInTm"},
    {"UndrlygAllcn", "Amt CdtDbtInd Acct Purp Ref RltdRefs"},
    {"RltdRefs",
     "SctiesSttlmTxId IntraPosMvmntId IntraBalMvmntId AcctSvcrTxId MktInfrstrctrTxId "
     "CtrPtyMktInfrstrctrTxId PoolId CmonId TradId UnqTxIdr OthrTxId"},
};

// In `pattern`, 'a' is a lower-case letter, '9' a digit, and 'x' a lower-case hexadecimal digit.
bool matches_pattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char character, char symbol) {
    if (symbol == 'a') return absl::ascii_islower(character);
    if (symbol == '9') return absl::ascii_isdigit(character);
    if (symbol == 'x') return absl::ascii_isxdigit(character) && !absl::ascii_isupper(character);
    return character == symbol;
  });
}

}  // namespace

NameSet split_names(std::string_view names) {
  NameSet result;
  for (size_t offset = 0; offset < names.size();) {
    const size_t end_offset = std::min(names.find(' ', offset), names.size());
    result.insert(names.substr(offset, end_offset - offset));
    offset = end_offset + 1;
  }
  return result;
}

const NameSet& get_child_names(std::string_view element_name) {
  static const NameSet no_names;
  static const auto children_by_parent = [] {
    absl::flat_hash_map<std::string_view, NameSet> result;
    for (const auto& [parents, children] : content_models) {
      for (const std::string_view parent : split_names(parents)) result[parent].merge(split_names(children));
    }
    return result;
  }();
  const auto match = children_by_parent.find(element_name);
  return match == children_by_parent.end() ? no_names : match->second;
}

std::string_view get_message_type(std::string_view element_name) {
  if (element_name == "FIToFICstmrCdtTrf") return "pacs.008";
  return element_name == "FICdtTrf" || element_name == "FinInstnCdtTrf" ? "pacs.009" : "";
}

std::string_view find_message_name(std::string_view namespace_uri) {
  constexpr std::string_view pattern = "aaaa.999.999.99";
  for (std::string_view suffix = namespace_uri; suffix.size() >= pattern.size(); suffix.remove_prefix(1)) {
    if (matches_pattern(suffix.substr(0, pattern.size()), pattern)) {
      return suffix.size() <= max_identifier_length ? suffix : suffix.substr(0, pattern.size());
    }
  }
  return "";
}

bool is_valid_uetr(std::string_view text) {
  constexpr size_t variant_offset = 19;
  return matches_pattern(text, "xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx") &&
         std::string_view("89ab").find(text[variant_offset]) != std::string_view::npos;
}

size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

bool is_placeholder(const std::string& identifier) {
  return std::ranges::any_of(
      std::array{"NOTPROVIDED", "NOT PROVIDED", "NONREF", "NOREF", "N/A"},
      [&](const char* placeholder) { return absl::EqualsIgnoreCase(identifier, placeholder); });
}

}  // namespace lemark
