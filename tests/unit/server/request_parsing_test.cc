#include "server/request_parsing.h"

#include <gtest/gtest.h>

#include "testing/test_batch.h"

namespace lemark {
namespace {

TEST(RequestParsingTest, PeeksAtCreatedAtOfAnyPrefixThatHasTheFirstTransfer) {
  const SharedBatch batch =
      make_stream_batch("bank01", {{.created_at = 7}, {.reference = "second"}}, {{1, 1}});
  const ByteView encoded = batch->encoded.get_view();
  EXPECT_EQ(peek_created_at(encoded), 7);
  EXPECT_EQ(peek_created_at(encoded.first(100)), std::nullopt);
  for (size_t size = 0; size < encoded.size(); ++size)
    EXPECT_EQ(peek_created_at(encoded.first(size)).value_or(7), 7);
}

TEST(RequestParsingTest, DiscardsUnknownFields) {
  v1::SubmitRequest request;
  request.set_age_ms(5);
  const size_t known_bytes = request.ByteSizeLong();
  v1::SubmitRequest::GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(
      99, std::string(1000, 'x'));
  const std::string message = request.SerializeAsString();
  EXPECT_EQ(parse_submit_message(to_byte_view(message)).at(0).request.ByteSizeLong(), known_bytes);
}

}  // namespace
}  // namespace lemark
