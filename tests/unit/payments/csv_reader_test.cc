#include <absl/strings/str_replace.h>

#include "unit/payments/payment_file_test.h"

namespace lemark {
namespace {

using CsvReader = PaymentFileTest;

const std::string header = "reference,created_at,debtor_account,creditor_account,amount,currency\n";
const std::string first_row = "a1,2027-01-05T09:30:00Z,bank01,bank02,1234.50,EUR\n";
const std::string second_row = "a2,2027-01-05T09:31:00Z,bank01/Ops,bank03,7,JPY\n";
const std::string clean_file = header + first_row + second_row;
const std::string expected_csv_transfers =
    "a1 2027-01-05T09:30:00.000000Z bank01 bank02 123450 EUR\n"
    "a2 2027-01-05T09:31:00.000000Z bank01/Ops bank03 7 JPY\n";

std::string edit_file(std::initializer_list<std::pair<absl::string_view, absl::string_view>> replacements) {
  return absl::StrReplaceAll(clean_file, replacements);
}

TEST_F(CsvReader, ReadsSpreadsheetVariantsAsTheCleanFile) {
  const std::vector<std::string> variants = {
      clean_file,
      "\ufeff" + clean_file,
      encode_utf16(edit_file({{",", "\t"}, {"\n", "\r\n"}})),
      edit_file({{",", ";"}, {"1234.50", "1.234,50"}}),
      edit_file({{",", "|"}}),
      edit_file({{"1234.50", "\"1234,50\""}}),
      edit_file({{"\n", "\r\n"}}),
      edit_file({{"\n", "\r"}}),
      edit_file({{",", " , "}}),
      edit_file({{"\n", ",,\n"}}),
      edit_file({{"\n", "\n\n,,,,,\n"}}),
      edit_file(
          {{"debtor_account", "Debtor Account"}, {"amount", "AMOUNT"}, {"bank0", "BANK0"}, {"EUR", "eur"}}),
      edit_file({{"bank02", "BBBBFRPPXXX"}}),
      "Payments of 5\" January, final\n\nsep=,\n" + clean_file,
      header + first_row + header + second_row.substr(0, second_row.size() - 1),
      R"(note,currency,amount,creditor_account,debtor_account,created_at,reference
"two
lines",EUR,1234.5,bank02,bank01,2027-01-05 09:30,a1
,JPY,7,bank03,bank01/Ops,05.01.2027 09:31,a2
)",
  };
  options.ignored_columns = {"Note"};
  for (const std::string& text : variants)
    EXPECT_EQ(describe_transfers(text), expected_csv_transfers) << text;
}

TEST_F(CsvReader, NamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {edit_file({{"1234.50", "1234,50"}}), "line 2: the row's 7 fields"},
      {edit_file({{"1234.50", "1.234"}}), "line 2: amount \"1.234\" is ambiguous"},
      {edit_file({{",7,", ",,"}, {"\n", "\r\n\r\n"}}), "line 5: amount is empty"},
      {edit_file({{"a2", "a1"}}), "line 3: the reference is already used on line 2"},
      {edit_file({{"a2", "1.23457E+11"}}), "line 3: reference \"1.23457E+11\" is a number"},
      {edit_file({{"bank03", "bank99"}}), "line 3: creditor_account \"bank99\""},
      {edit_file({{"bank01/Ops", "bank02"}}), "line 3: debtor account bank02 does not belong"},
      {edit_file({{"JPY", "CHF"}}), "line 3: currency \"CHF\""},
      {edit_file({{"a2", "\"a2"}}), "line 3: the row has a misplaced or unclosed quote"},
      {edit_file({{"amount", "sum"}}), "line 1: the header row has no column amount"},
      {edit_file({{"currency", "currency,Amount"}}), "line 1: the header row repeats the column amount"},
      {first_row + header + second_row, "line 1: a transfer precedes the header row on line 2"},
      {clean_file + "Total,,,,1241.50,\n", "line 4: the row has the amount \"1241.50\" but no payment"},
      {clean_file + ",,,Sum,1241.50,EUR\n", "like a total"},
      {first_row, "line 1: expected XML, or a CSV header row"},
      {header, "no transfers"},
      {"PK\x03\x04", "save it as CSV"},
      {header + "\"" + std::string(1 << 20, 'x'), "line 2: the row has an unclosed quote or exceeds"},
  };
  expect_refusals(cases);
}

TEST_F(CsvReader, RefusesAnUnquotedDecimalCommaThatSpillsIntoAnOptionalColumn) {
  const std::string names = "reference,created_at,debtor_account,creditor_account,currency,amount";
  const std::string row = "\na,2027-01-05,bank01,bank02,EUR,12,50";
  options.ignored_columns = {"note"};
  EXPECT_ERROR(read_instructions(names + row), invalid_argument, "line 2: the row's");
  EXPECT_ERROR(read_instructions(names + "," + row), invalid_argument, "line 2: the row's");
  EXPECT_ERROR(read_instructions(names + ",note" + row + ","), invalid_argument, "line 2: the row's");
}

TEST_F(CsvReader, RefusesAnUnquotedCommaThatSpillsIntoTheReference) {
  const std::string names = "created_at,debtor_account,creditor_account,currency,amount,reference";
  const std::string row = "\n2027-01-05,bank01,bank02,EUR,";
  EXPECT_ERROR(read_instructions(names + ",payload" + row + "1,250.00,a,"), invalid_argument,
               "line 2: the row's");
  EXPECT_ERROR(read_instructions(names + row + "12,50,a"), invalid_argument, "line 2: the row's");
  EXPECT_EQ(read_instructions(names + row + "12,a,").size(), 1U);
}

TEST_F(CsvReader, RefusesARowWhoseTextMovesAnotherValueIntoTheAmount) {
  const std::string start =
      "reference;created_at;debtor_account;creditor_account;currency;note;amount;balance\n"
      "a;2027-01-05;bank01;bank02;EUR;";
  options.ignored_columns = {"note", "balance"};
  EXPECT_ERROR(read_instructions(start + "Invoice 12; 13;100.00;"), invalid_argument, "line 2: the row's");
  EXPECT_ERROR(read_instructions(start + "100.00;999.00"), invalid_argument, "line 2: the row's");
  EXPECT_EQ(read_instructions(start + ";100.00;999.00").size(), 1U);
}

TEST_F(CsvReader, RefusesARowWhoseTextMovesAnotherValueIntoTheReference) {
  const std::string start =
      "created_at,debtor_account,creditor_account,amount,currency,payload,reference,note\n"
      "2027-01-05,bank01,bank02,1,EUR,";
  options.ignored_columns = {"note"};
  EXPECT_ERROR(read_instructions(start + "Rent, March,INV-7,\n"), invalid_argument, "line 2: the row's");
  EXPECT_ERROR(read_instructions(start + "INV-7,urgent\n"), invalid_argument, "line 2: the row's");
  EXPECT_EQ(read_instructions(start + "Rent,INV-7,\n").size(), 1U);
}

TEST_F(CsvReader, RefusesASpreadsheetErrorAsReference) {
  const std::string start =
      "created_at,debtor_account,creditor_account,amount,currency,reference\n"
      "2027-01-05,bank01,bank02,1,EUR,";
  for (const char* text : {"#N/A", "#NV", "#REF!", "#DIV/0!", "#NAME?", "####", "Err:502"})
    EXPECT_ERROR(read_instructions(start + text + "\n"), invalid_argument, "error value");
  EXPECT_EQ(read_instructions(start + "#4711\n").size(), 1U);
}

TEST_F(CsvReader, RefusesErrorValuesWithoutPunctuation) {
  const std::string start =
      "created_at,debtor_account,creditor_account,amount,currency,reference\n"
      "2027-01-05,bank01,bank02,1,EUR,";
  for (const char* text : {"#YOK", "#Error", "#N/D", "#I/T", "#HIANYZIK"})
    EXPECT_ERROR(read_instructions(start + text + "\n"), invalid_argument, "error value");
  EXPECT_EQ(read_instructions(start + "#INV-1\n").size(), 1U);
}

TEST_F(CsvReader, RefusesShortOrDifferentlyDelimitedTransferAboveTheHeader) {
  for (const char* row : {"a,2027-01-05,bank01,bank02,1\n", "a;2027-01-05;bank01;bank02;1;EUR\n"})
    EXPECT_ERROR(read_instructions(row + header + first_row), invalid_argument, "precedes the header row");
  EXPECT_EQ(read_instructions("Payments,of,bank01\n" + header + first_row).size(), 1U);
}

TEST_F(CsvReader, RefusesSurplusFieldThatCanHideASplitText) {
  options.ignored_columns = {"note"};
  const std::string names = "reference,created_at,debtor_account,", values = "a,2027-01-05,bank01,";
  const std::pair<const char*, const char*> cases[] = {
      {"amount,currency,payload,creditor_account,note\n", "1,EUR,On behalf of, bank03,bank02,\n"},
      {"creditor_account,amount,payload,currency,note\n", "bank02,1,Deal, USD,EUR,\n"},
      {"creditor_account,amount,currency,payload,value_date,note\n",
       "bank02,1,EUR,Invoices 17,,2099-01-01,\n"},
      {"creditor_account,amount,currency,payload,note\n", "bank02,1,EUR,Invoices 17, 18,\n"}};
  for (const auto& [last_names, last_values] : cases) {
    const std::string text = fmt::format("{}{}{}{}", names, last_names, values, last_values);
    EXPECT_ERROR(read_instructions(text), invalid_argument, "quote any value");
  }
}

TEST_F(CsvReader, RefusesZeroBytesThatReplaceRows) {
  const std::string text =
      edit_file({{"currency", "currency,payload"}, {"EUR", "EUR,Rent"}, {"JPY", "JPY,Fee"}});
  for (size_t start = 0; start < text.size(); start += 3) {
    for (size_t size = 1; start + size <= text.size(); ++size) {
      EXPECT_THROW(read_instructions(std::string(text).replace(start, size, size, '\0')), Error)
          << start << " " << size;
    }
  }
  expect_refusals({{"Title" + std::string(100, '\0') + "\n" + text, "zero byte"}});
}

TEST_F(CsvReader, RefusesShortRowWhoseValueDateCanHaveMoved) {
  const std::string start =
      "reference,created_at,debtor_account,creditor_account,amount,currency,payload,value_date\n"
      "a,2027-01-05,bank01,bank02,1,EUR";
  for (const char* end :
       {",2099-01-01\n", ",01/02/2099\n", ",1/31/2099\n", ",31 Jan 2099\n", ",Jan 31 2099\n", ",20990131\n",
        ",31JAN2099\n", ",31Jan 2099\n", ",\"Jan 31,2099\"\n", ",Jan31 2099\n", ",31\tJan\t2099\n",
        ",2099013109:30\n", ",JAN312099\n", ",Dec 31 2999\n"})
    EXPECT_ERROR(read_instructions(start + end), invalid_argument, "may be its value_date");
  for (const char* end : {"\n", ",\n", ",Rent\n", ",March 2099\n", ",2026123\n", ",20260123\n",
                          ",2099-01-01,\n", ",MAR123456\n", ",DEC202701\n", ",DEC 202701\n", ",12MAR3456\n"})
    EXPECT_EQ(read_instructions(start + end).size(), 1U);
}

TEST_F(CsvReader, ReportsSeveralErrorsAndStopsAtTheLimit) {
  std::string text = header;
  for (int index = 0; index < 100; ++index) text += "a,never,bank01,bank02,1,EUR\n";
  EXPECT_ERROR(read_instructions(text), invalid_argument, "line 21: created_at");
  EXPECT_ERROR(read_instructions(text), invalid_argument, "stopped after 20 errors");
}

TEST_F(CsvReader, UnknownColumnNeedsConsent) {
  const std::string with_status = "status," + header + "OK," + first_row + "OK," + second_row;
  const std::string with_row_numbers = "," + header + "0," + first_row + "1," + second_row;
  expect_refusals({{with_status, "line 1: column \"status\" is not supported"},
                   {with_row_numbers, "line 2: \"0\" is in column 1, which has no name"}});
  options.ignored_columns = {"Status", ""};
  EXPECT_EQ(describe_transfers(with_status), expected_csv_transfers);
  EXPECT_EQ(describe_transfers(with_row_numbers), expected_csv_transfers);
}

TEST_F(CsvReader, RefusesAFutureValueDate) {
  const std::string text = "Value Date," + header + "," + first_row;
  EXPECT_EQ(describe_transfers(text + "05.01.2027," + second_row), expected_csv_transfers);
  expect_refusals(
      {{text + "06.01.2027," + second_row, "line 3: value_date \"06.01.2027\" is in the future"}});
}

TEST_F(CsvReader, NoPrefixOfTheLastRowIsReadAsAnotherTransfer) {
  std::vector<std::pair<std::string, std::string>> columns = {{"amount", ""},
                                                              {"reference", "a12"},
                                                              {"created_at", "2027-01-05 09:30:15"},
                                                              {"debtor_account", "bank01/Ops"},
                                                              {"creditor_account", "bank02/Ops"},
                                                              {"currency", "EUR"},
                                                              {"payload", "text"}};
  for (const char* amount : {"1250.75", "1.250,75", "1,250.75", "1 250,75", "\"1,250.75\"", "1250"}) {
    columns.front().second = amount;
    for (size_t rotation = 0; rotation < columns.size(); ++rotation) {
      std::string names;
      std::string row;
      for (const auto& [name, value] : columns) {
        names += name + ';';
        row += value + ';';
      }
      names.back() = row.back() = '\n';
      const std::string expected = describe_transfers(names + row);
      for (size_t size = 1; size < row.size(); ++size) {
        const std::string text = names + row.substr(0, size);
        try {
          EXPECT_EQ(describe_transfers(text), expected) << text;
          EXPECT_EQ(read_instructions(text)[0].transfer.payload, "text") << text;
        } catch (const Error& error) {
          EXPECT_THAT(error.what(), testing::StartsWith("line 2: "));
        }
      }
      std::rotate(columns.begin(), columns.begin() + 1, columns.end());
    }
  }
}

TEST_F(CsvReader, LastAmountWithoutALineBreakMustBeCompleteOrConfirmed) {
  const std::string text =
      "reference,created_at,debtor_account,creditor_account,currency,amount\n"
      "a,2027-01-05,bank01,bank02,EUR,1.00\nb,2027-01-05,bank01,bank02,EUR,12";
  expect_refusals({{text, "line 3: the file may be truncated"}, {text + ".5", "may be truncated"}});
  EXPECT_EQ(read_instructions(text + ".50")[1].transfer.amount_minor, 1250);
  options.control_sum = "13.00";
  EXPECT_EQ(read_instructions(text)[1].transfer.amount_minor, 1200);
  expect_refusals({{text + "5", "--control-sum \"13.00\" is not the sum"}});
  options.transfer_count = 3;
  expect_refusals({{text, "--transfer-count is 3, but the file has 2"}});
}

TEST_F(CsvReader, RefusesMixedStyles) {
  expect_refusals(
      {{edit_file({{",7,", ",\"1.500,00\","}}),
        "line 3: amount \"1.500,00\" has another decimal mark than line 2"},
       {edit_file({{",7,", ",1.500.000,"}}), "another decimal mark"},
       {edit_file({{"2027-01-05T09:30:00Z", "13/12/2026"}, {"2027-01-05T09:31:00Z", "12/13/2026"}}),
        "another order of day and month"}});
}

TEST_F(CsvReader, RefusesADottedDateBesideAMonthFirstDate) {
  expect_refusals(
      {{edit_file({{"2027-01-05T09:30:00Z", "02.01.2027"}, {"2027-01-05T09:31:00Z", "12/31/2026"}}),
        "another order of day and month"}});
}

TEST_F(CsvReader, RefusesARoundedReferenceInEveryNotation) {
  for (const char* reference : {"2.02701080001235E+017", "1.2345678901234568e+17", "1e+05", "2.0270108E17"})
    expect_refusals({{edit_file({{"a2", reference}}), "a spreadsheet has rounded"}});
  EXPECT_EQ(read_instructions(edit_file({{"a2", "1E17"}})).size(), 2);
}

TEST_F(CsvReader, RefusesFutureTimes) {
  options.max_created_at = parse_timestamp("2027-01-05T09:30:30Z");
  EXPECT_ERROR(read_instructions(clean_file), invalid_argument,
               "line 3: created_at 2027-01-05T09:31:00.000000Z is in the future");
}

TEST_F(CsvReader, ReadsPayloadsAndCountsLinesAcrossChunks) {
  constexpr int row_count = 5000;
  std::string text = absl::StrReplaceAll(header, {{"\n", ",payload\r\n"}});
  for (int index = 0; index < row_count; ++index) {
    text += fmt::format("r{},2027-01-05,bank01,bank02,1,EUR,\"x,\"\"\ny\"\r\n", index);
  }
  const auto instructions = read_instructions(encode_utf16(text));
  ASSERT_EQ(instructions.size(), row_count);
  EXPECT_EQ(instructions.back().transfer.payload, "x,\"\ny");
  EXPECT_ERROR(read_instructions(text + "x"), invalid_argument, "line 10002:");
}

TEST_F(CsvReader, DoesNotChooseBetweenMembersThatDifferOnlyInLetterCase) {
  configuration.members[2].name = "Bank02";
  EXPECT_EQ(read_instructions(header + first_row)[0].transfer.creditor_account, "bank02");
  EXPECT_ERROR(read_instructions(edit_file({{"bank02", "BANK02"}})), invalid_argument,
               "line 2: creditor_account");
}

TEST_F(CsvReader, RefusesARowThatMayBeCommentedOut) {
  expect_refusals({{edit_file({{"a1", "#a1"}}), "line 2 starts with # or //, unlike line 3"},
                   {edit_file({{"a2", "// a2"}}), "line 3 starts with # or //, unlike line 2"}});
  EXPECT_EQ(read_instructions(edit_file({{"a1", "#1001"}, {"a2", "#1002"}}))[1].transfer.reference, "#1002");
}

}  // namespace
}  // namespace lemark
