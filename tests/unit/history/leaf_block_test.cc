#include "history/leaf_block.h"

#include <gtest/gtest.h>

#include <random>

#include "common/error.h"
#include "receipt/merkle.h"

namespace lemark {
namespace {

// Each field is often unchanged, and otherwise any value of its type.
LeafList make_random_leaves(std::mt19937_64& random) {
  const auto draw_number = [&] { return random() % 2 == 0 ? 0 : random() >> random() % 64; };
  const auto draw_text = [&] {
    return std::string(random() % 3 * 100, 'a') + std::string(random() % 3, 'b');
  };
  LeafList leaves;
  for (size_t count = 1 + random() % 64; count > 0; --count) {
    const std::array texts = {draw_text(), draw_text(), draw_text(), draw_text(), draw_text()};
    Leaf leaf{
        EntryKind::governance, {Term(draw_number()), draw_number()}, draw_number(), to_byte_view(texts[0])};
    if (random() % 4 != 0) {
      leaf.kind = EntryKind::transfer;
      leaf.body =
          TransferBody{{texts[0], static_cast<Operation>(1 + random() % 3), texts[1], draw_number(), texts[2],
                        texts[3], draw_number(), texts[4], hash_leaf(to_byte_view(texts[1]))},
                       hash_leaf(to_byte_view(texts[2])),
                       {static_cast<Outcome>(random() % 9), draw_number(), draw_number(),
                        static_cast<int64_t>(draw_number())}};
    }
    leaves.append(leaf);
  }
  return leaves;
}

TEST(LeafBlockTest, RestoresEveryLeafAndSurvivesEdits) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc*): the test is reproducible.
  LeafBlockWriter writer;
  for (int round = 0; round < 500; ++round, writer.reset_block()) {
    const LeafList expected = make_random_leaves(random);
    for (size_t offset = 0; offset < expected.size(); ++offset) {
      writer.append_leaf(parse_leaf(expected.get_leaf(offset)));
    }
    Bytes block = to_bytes(writer.copy_block().get_view());
    const LeafList actual = decode_leaf_block(block);
    ASSERT_EQ(actual.size(), expected.size());
    for (size_t offset = 0; offset < expected.size(); ++offset) {
      ASSERT_EQ(to_bytes(actual.get_leaf(offset)), to_bytes(expected.get_leaf(offset)));
    }
    block[random() % block.size()] ^= 1 + random() % 255;
    const auto edited = capture_error([&] { return decode_leaf_block(block).size(); });
    ASSERT_TRUE(std::holds_alternative<Error>(edited) || std::get<size_t>(edited) <= 64);
  }
}

}  // namespace
}  // namespace lemark
