#include "payments/reference_list.h"

#include <gmock/gmock.h>

#include "common/error.h"

namespace lemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string listed_uuid = "0b9e6c1a-7d52-4f0e-9a34-5c8d2e1f7a60";

std::string describe_refusal(const std::string& line, bool is_verbatim = false) {
  return describe_failure([&] { parse_reference_list("INV-0\n" + line + "\n", is_verbatim); });
}

TEST(ReferenceList, LayoutDoesNotChangeTheReferences) {
  for (const std::string text :
       {"A/1\nINV-2", "INV-2\r\nA/1\r\nINV-2\r\n", "A/1\rINV-2\r", "\xef\xbb\xbf\"A/1\"\n\"\"\n\" INV-2\"\n",
        "\n A/1\u00a0\n;;\nINV-2\t\n", "Zahlungen im M\u00e4rz\n\nReference\nA/1\nINV-2\n"})
    EXPECT_THAT(parse_reference_list(text, false), ElementsAre("A/1", "INV-2")) << text;
  EXPECT_THAT(parse_reference_list(std::string("\xff\xfe"
                                               "A\0\r\0\n\0B\0",
                                               10),
                                   false),
              ElementsAre("A", "B"));
  EXPECT_THAT(parse_reference_list("", false), ElementsAre());
}

TEST(ReferenceList, ReferenceAboveTheHeaderRowIsListed) {
  EXPECT_THAT(parse_reference_list("INV 1\nreference\nx1\n", false), ElementsAre("INV 1", "x1"));
}

TEST(ReferenceList, QuotedValuesMayHaveSeparators) {
  EXPECT_THAT(parse_reference_list("\"A 1\"\n\"A\"\"1\"\n#12\ntx-" + listed_uuid, false),
              ElementsAre("#12", "A 1", "A\"1", "tx-" + listed_uuid));
  EXPECT_THAT(parse_reference_list("\"A,1\"\n\"A|1\"", /*is_verbatim=*/true), ElementsAre("A,1", "A|1"));
}

TEST(ReferenceList, TablesAreRefusedEvenIfVerbatim) {
  for (const char* line : {"A|7", "| A |", "A;7", "A,7", "A\t7", "\"A\"|7", "\"A\";\"7\"", "\"A\",7", "\"A",
                           "=\"007\"", "[\"A\"]"}) {
    for (const bool is_verbatim : {false, true})
      EXPECT_THAT(describe_refusal(line, is_verbatim), HasSubstr("line 2 is not one reference")) << line;
  }
}

TEST(ReferenceList, AmbiguousValuesAreRefusedUnlessVerbatim) {
  const std::vector<std::string> lines{"A 7",
                                       "A:700.00",
                                       "\"A,700\"",
                                       "\"A|700,00\"",
                                       "\"A,bank02,7\"",
                                       "- A",
                                       "'007",
                                       "\"'007\"",
                                       "\"reference;amount\"",
                                       "#A-1",
                                       "<a>A</a>",
                                       "1.23E+11",
                                       "\"1,23E+11\"",
                                       "#N/A",
                                       "A.",
                                       "{" + listed_uuid + "}",
                                       "urn:uuid:" + listed_uuid,
                                       "\"" + listed_uuid + ",7\""};
  for (const std::string& line : lines) {
    EXPECT_THAT(describe_refusal(line), testing::AllOf(HasSubstr("line 2: "), HasSubstr("--verbatim")))
        << line;
    EXPECT_EQ(describe_refusal(line, /*is_verbatim=*/true), "") << line;
  }
}

}  // namespace
}  // namespace lemark
