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

}  // namespace
}  // namespace lemark
