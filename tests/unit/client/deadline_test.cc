#include <gmock/gmock.h>

#include <thread>

#include "client/read_batcher.h"
#include "client/transfer_merger.h"
#include "testing/test_genesis.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// No request of these tests gets an answer, so only a deadline can end a call.
class DeadlineTest : public testing::Test {
 protected:
  void close_connections(const std::function<void()>& close_streams) {
    connections_.get_executor().post_task([&] {
      connections_.close_connections();
      close_streams();
    });
    connections_.get_executor().wait_until_idle();
  }

  MockCluster cluster_{1};
  Connections connections_{cluster_.get_context(), "bank01", make_test_key("bank01"), {.timeout = 500ms}};
};

TEST_F(DeadlineTest, RetriedReadExpiresBehindReadsWithLaterDeadlines) {
  cluster_.set_behavior(0, {.is_silent = true});
  ReadBatcher batcher(connections_);
  std::promise<void> expiry;
  connections_.get_executor().post_task([&] {
    const StatusQuery query{.key = ReferenceKey{"bank01", "a"}};
    const TimePoint now = Clock::now();
    for (size_t count = 0; count <= max_open_query_count; ++count)
      batcher.add_attempt(0, 0, {query, 1h, now + 1h, [](ReplicaId, const ReadAnswer&) {}});
    batcher.add_attempt(0, 0, {query, 1h, now, [&](ReplicaId, const ReadAnswer&) { expiry.set_value(); }});
  });
  EXPECT_EQ(expiry.get_future().wait_for(60s), std::future_status::ready);
  close_connections([&] { batcher.close_streams(); });
}

TEST_F(DeadlineTest, RepetitionThatIsSentLateExpiresAtItsOwnDeadline) {
  std::deque<Callback<TransferAnswer>> requests;
  TransferMerger merger(connections_, /*has_created_at=*/true,
                        [&](const TransferRequest&, Callback<TransferAnswer> callback, TimePoint,
                            const CallRelations&) { requests.push_back(std::move(callback)); });
  const TransferRequest transfer = make_transfer("a");
  std::promise<Result<TransferAnswer>> result;
  merger.submit_transfer(transfer, [](const Result<TransferAnswer>&) {}, {});
  merger.submit_transfer(transfer, [&](const Result<TransferAnswer>& value) { result.set_value(value); }, {});
  std::this_thread::sleep_for(2 * max_deadline_extension);
  requests.at(0)(TransferAnswer{.status = TransferStatus::expired});
  auto future = result.get_future();
  ASSERT_EQ(future.wait_for(60s), std::future_status::ready);
  EXPECT_EQ(std::get<Error>(future.get()).get_code(), ErrorCode::unavailable);
  requests.at(1)(TransferAnswer{.status = TransferStatus::expired});
  close_connections([] {});
}

}  // namespace
}  // namespace lemark
