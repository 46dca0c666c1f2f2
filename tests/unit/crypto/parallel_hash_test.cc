#include "crypto/parallel_hash.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace lemark {
namespace {

void expect_single_digests(const std::vector<size_t>& sizes) {
  std::mt19937 generator(static_cast<unsigned>(sizes.size()));
  std::vector<Bytes> contents;
  for (const size_t size : sizes) std::ranges::generate(contents.emplace_back(size), std::ref(generator));
  const std::vector<ByteView> messages(contents.begin(), contents.end());
  std::vector<Digest> digests(messages.size());
  compute_each_sha256(messages, digests);
  for (size_t index = 0; index < messages.size(); ++index) {
    ASSERT_EQ(digests[index], compute_sha256({messages[index]})) << "size " << sizes[index];
  }
}

TEST(ParallelHashTest, AgreesWithSingleHashForEverySize) {
  std::vector<size_t> sizes(8300);
  std::iota(sizes.begin(), sizes.end(), 0);
  expect_single_digests(sizes);
  std::ranges::shuffle(sizes, std::mt19937(1));
  expect_single_digests(sizes);
}

TEST(ParallelHashTest, AgreesWithSingleHashForFewMessagesOfEverySize) {
  for (size_t size = 0; size < 2200; ++size)
    expect_single_digests({size, 200, size + 64, 16'384 - size, 129});
}

TEST(ParallelHashTest, AgreesWithSingleHashForEveryCount) {
  for (size_t count = 0; count <= 70; ++count) expect_single_digests(std::vector<size_t>(count, 1024));
}

}  // namespace
}  // namespace lemark
