#include <gtest/gtest.h>

#include "tools/payments/alias_entry.h"
#include "tools/payments/instruction_submitter.h"
#include "tools/payments/recovery_guard.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr size_t many_refusal_count = 30;

void mark_lookup_stale(v1::SubmitResponse& response) {
  response.clear_receipts();
  response.mutable_error()->set_code(v1::SubmitError::UNAVAILABLE);
  response.set_is_lookup_stale(true);
}

class StaleLookupTest : public testing::Test {
 protected:
  // The first `refusal_count` batches are refused with is_lookup_stale, and do not execute.
  void refuse_batches(size_t refusal_count) {
    cluster_.set_behavior(0, {.refuse_batch =
                                  [refusal_count, count = size_t{0}]() mutable {
                                    const Error error(ErrorCode::unavailable, "the lookup is stale");
                                    return ++count <= refusal_count ? std::optional(error) : std::nullopt;
                                  },
                              .edit_submit_response =
                                  [](v1::SubmitResponse& response) {
                                    if (response.has_error()) mark_lookup_stale(response);
                                  }});
  }

  // A UUID in upper case is looked up before it is sent.
  static Result<InstructionAnswer> submit_row(Client& client) {
    const std::string reference = "0A1B2C3D-0000-4000-8000-00000000000A";
    const auto result = std::make_shared<std::promise<Result<InstructionAnswer>>>();
    auto future = result->get_future();
    InstructionSubmitter submitter(client, get_recovery_salt(client));
    submitter.submit_instruction(
        std::make_shared<PaymentInstruction>(
            PaymentInstruction{.transfer = make_transfer(reference), .binding = {reference}}),
        [result](Result<InstructionAnswer> answer) { result->set_value(std::move(answer)); });
    return future.get();
  }

  static Result<bool> submit_alias(Client& client) {
    const auto result = std::make_shared<std::promise<Result<bool>>>();
    auto future = result->get_future();
    submit_alias_entry(client, make_transfer("alias"), 0, get_recovery_salt(client),
                       [result](Result<bool> is_stored) { result->set_value(std::move(is_stored)); });
    return future.get();
  }

  MockCluster cluster_{1, max_format_version};
};

TEST_F(StaleLookupTest, OnlyAttemptThatExecutesDespiteItsRefusalIsNoReplay) {
  cluster_.set_behavior(0, {.edit_submit_response = mark_lookup_stale});
  const auto client = cluster_.create_client();
  EXPECT_FALSE(std::get<InstructionAnswer>(submit_row(*client)).is_replay);
  EXPECT_TRUE(std::get<InstructionAnswer>(submit_row(*client)).is_replay);
}

TEST_F(StaleLookupTest, RowSettlesAfterManyRefusals) {
  refuse_batches(many_refusal_count);
  EXPECT_TRUE(std::get<InstructionAnswer>(submit_row(*cluster_.create_client({.timeout = 60s}))).receipt);
  EXPECT_GT(cluster_.get_log(0).batches.size(), many_refusal_count);
}

TEST_F(StaleLookupTest, AliasEntryIsStoredAfterManyRefusals) {
  refuse_batches(many_refusal_count);
  EXPECT_TRUE(std::get<bool>(submit_alias(*cluster_.create_client({.timeout = 60s}))));
  EXPECT_GT(cluster_.get_log(0).batches.size(), many_refusal_count);
}

TEST_F(StaleLookupTest, EndlessRefusalsEndAfterTheTimeout) {
  refuse_batches(SIZE_MAX);
  const auto client = cluster_.create_client({.timeout = 300ms});
  EXPECT_EQ(std::get<Error>(submit_row(*client)).get_code(), ErrorCode::unavailable);
  EXPECT_EQ(std::get<Error>(submit_alias(*client)).get_code(), ErrorCode::unavailable);
}

}  // namespace
}  // namespace lemark
