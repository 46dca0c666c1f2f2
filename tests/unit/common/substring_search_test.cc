#include "common/substring_search.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace lemark {
namespace {

TEST(SubstringSearchTest, EqualsTheStandardSearch) {
  std::mt19937 random(1);
  // A vector has no terminator, so AddressSanitizer reports a read past the end.
  const auto draw_text = [&](size_t max_size) {
    std::vector<char> text(random() % (max_size + 1));
    for (char& byte : text) byte = random() % 2 == 0 ? '\0' : '\xff';
    return text;
  };
  for (int count = 0; count < 20'000; ++count) {
    const std::vector<char> text_bytes = draw_text(100);
    const std::vector<char> pattern_bytes = draw_text(8);
    const std::string_view text(text_bytes.data(), text_bytes.size());
    const std::string_view pattern(pattern_bytes.data(), pattern_bytes.size());
    for (const size_t offset : {size_t{0}, size_t{random() % (text.size() + 2)}, text.npos})
      ASSERT_EQ(find_substring(text, pattern, offset), text.find(pattern, offset)) << count;
  }
}

}  // namespace
}  // namespace lemark
