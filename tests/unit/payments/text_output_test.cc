#include "payments/text_output.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

TEST(TextOutput, CsvFieldsAreNeverFormulas) {
  std::string row;
  append_csv_row(row, {"=1+1", "@a", "+1", "-1+a", " =a", "-12.50", "a;=b", "say \"x\",y", ""});
  EXPECT_EQ(row, "'=1+1,'@a,'+1,'-1+a,' =a,-12.50,\"a;'=b\",\"say \"\"x\"\",y\",\r\n");
}

TEST(TextOutput, CsvFieldsHaveNoFormulaAfterAnotherDelimiter) {
  std::string row;
  append_csv_row(row, {"1", "a; +b;c", "a;\"=b", "a\t@b\n-c", "a;"});
  EXPECT_EQ(row, "1,\"a;' +b;c\",\"a;'\"\"=b\",\"a\t'@b\n'-c\",\"a;\"\r\n");
}

TEST(TextOutput, XmlTextIsNeverMarkup) {
  std::string xml;
  append_xml_element(xml, "A", "</A>&\"\x01é");
  append_xml_element(xml, "B", "");
  EXPECT_EQ(xml, "<A>&lt;/A&gt;&amp;&quot;\ufffdé</A>");
}

}  // namespace
}  // namespace lemark
