#include "archive/lifecycle_rules.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace lemark {
namespace {

size_t count_unsafe_rules(std::initializer_list<std::string_view> storage_classes,
                          std::string_view element_name = "Transition") {
  std::string text = "<LifecycleConfiguration><Rule><Status>Enabled</Status>";
  for (const std::string_view name : storage_classes)
    text += fmt::format("<{0}><Days>1</Days><StorageClass>{1}</StorageClass></{0}>", element_name, name);
  return parse_expiration_rules(to_byte_view(text + "</Rule></LifecycleConfiguration>")).size();
}

TEST(LifecycleRulesTest, TransitionIsUnsafeUnlessItsClassIsKnownToBeOnline) {
  EXPECT_EQ(count_unsafe_rules({"STANDARD_IA", "GLACIER_IR"}), 0);
  for (const char* name : {"GLACIER", "DEEP_ARCHIVE", "INTELLIGENT_TIERING", "CUSTOM_TIER", ""})
    EXPECT_EQ(count_unsafe_rules({"STANDARD_IA", name}), 1) << name;
  EXPECT_EQ(count_unsafe_rules({"DEEP_ARCHIVE"}, "NoncurrentVersionTransition"), 0);
}

std::vector<std::string> list_unsafe_prefixes(std::string_view content) {
  const std::string text = fmt::format("<LifecycleConfiguration>{}</LifecycleConfiguration>", content);
  std::vector<std::string> prefixes;
  for (const ExpirationRule& rule : parse_expiration_rules(to_byte_view(text)))
    prefixes.push_back(rule.key_prefix);
  return prefixes;
}

TEST(LifecycleRulesTest, RuleThatIsNotKnownToBeHarmlessCoversEveryKey) {
  for (const char* content :
       {"<Rule><Action><Delete/></Action><Condition><Age>7</Age></Condition></Rule>",
        "<Rule><Action><SetStorageClass>ARCHIVE</SetStorageClass></Action></Rule>",
        "<Rule><Action>Delete</Action></Rule>", "<Rule><Action/></Rule>", "<Rule><Purge/></Rule>",
        "<Rule><Expiration><CreatedBeforeDate>2100-01-01</CreatedBeforeDate></Expiration></Rule>",
        "<Rule><Filter><Not><Prefix>logs/</Prefix></Not></Filter><Expiration/></Rule>",
        "<Rules><Rule/></Rules>"})
    EXPECT_EQ(list_unsafe_prefixes(content), std::vector<std::string>{""}) << content;
}

TEST(LifecycleRulesTest, ReadsTheSyntaxOfGoogle) {
  for (const char* content :
       {"<Rule><Action><SetStorageClass>COLDLINE</SetStorageClass></Action><Condition/></Rule>",
        "<Rule><Action><AbortIncompleteMultipartUpload/></Action></Rule>",
        "<Rule><Action><Delete/></Action><Condition><IsLive>false</IsLive></Condition></Rule>"})
    EXPECT_TRUE(list_unsafe_prefixes(content).empty()) << content;
  EXPECT_EQ(list_unsafe_prefixes("<Rule><Action><Delete/></Action><Condition><MatchesPrefix>a</MatchesPrefix>"
                                 "<MatchesPrefix>b</MatchesPrefix></Condition></Rule>"),
            (std::vector<std::string>{"a", "b"}));
}

}  // namespace
}  // namespace lemark
