#include <thread>

#include "testing/error_matchers.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

// While is_hung is set, reads block.
struct HangingArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    ++running_call_count;
    is_hung.wait(true);
    auto result = capture_error([&] { return ForwardingArchive::read_range(name, offset, max_bytes); });
    --running_call_count;
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    return std::get<Bytes>(std::move(result));
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return read_range(name, 0, max_bytes);
  }
  void resume_calls() {
    is_hung = false;
    is_hung.notify_all();
    while (running_call_count > 0) std::this_thread::yield();
  }

  std::atomic<bool> is_hung = true;
  std::atomic<size_t> running_call_count = 0;
};

// Every segment is evicted, and the first archive hangs.
class TimeoutArchiveTest : public testing::Test {
 protected:
  TimeoutArchiveTest() {
    replica_.commit_from(1);
    replica_.seal_segments();
    replica_.archive_segments(0);
    replica_.options.archives[0] = archive_;
    replica_.restart();
    replica_.commit_from(1);
  }
  ~TimeoutArchiveTest() override { hanging_archive_->resume_calls(); }

  const TestChain chain_{15, 16};
  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, chain_, 32, 2};
  std::shared_ptr<HangingArchive> hanging_archive_ =
      std::make_shared<HangingArchive>(replica_.options.archives[0]);
  std::shared_ptr<Archive> archive_ = make_timeout_archive(hanging_archive_, std::chrono::milliseconds(300));
};

TEST_F(TimeoutArchiveTest, ReadsUseTheOtherCopyAndWaitForTheHungOneOnce) {
  replica_.expect_complete_history();
  EXPECT_TRUE(archive_->is_stalled());
  EXPECT_LE(hanging_archive_->running_call_count, 1);
  hanging_archive_->resume_calls();
  while (archive_->is_stalled()) std::this_thread::yield();
}

struct SlowArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    ++read_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(110));
    return ForwardingArchive::read_range(name, offset, max_bytes);
  }

  std::atomic<size_t> read_count = 0;
};

TEST_F(TimeoutArchiveTest, ReadsLeaveASlowArchiveThatNeverTimesOut) {
  const auto slow_archive =
      std::make_shared<SlowArchive>(make_directory_archive(file_system_, "/archive0", "r0"));
  replica_.options.archives[0] = make_timeout_archive(slow_archive, std::chrono::seconds(10));
  replica_.restart();
  replica_.commit_from(1);
  replica_.expect_complete_history();
  EXPECT_EQ(slow_archive->read_count, 1);
  while (replica_.options.archives[0]->is_stalled()) std::this_thread::yield();
}

TEST_F(TimeoutArchiveTest, HungLastCopyIsUnavailableAndBlocksFewThreads) {
  file_system_.remove_directory("/archive1");
  for (size_t count = 0; count < 100; ++count) {
    EXPECT_ERROR(replica_.history->read_receipts(1, 1), unavailable, "no response");
  }
  EXPECT_LE(hanging_archive_->running_call_count, 5);
}

TEST_F(TimeoutArchiveTest, ScrubReportsTheHungArchiveAndDamagesNothing) {
  HistoryMaintenance maintenance(*replica_.history, *replica_.registry, 0, 0);
  EXPECT_THAT(maintenance.scrub_segment().error, testing::HasSubstr("archive /archive0: no response"));
  EXPECT_THAT(replica_.history->get_store().get_damaged_ranges(), testing::IsEmpty());
}

// Each read ends with an error after `failure_delay`, as that of an S3 server without a route does.
struct UnroutableArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  std::string get_location() const override { return "unroutable"; }
  Bytes read_back_object(const std::string& /*name*/, size_t /*max_bytes*/) override {
    ++call_count;
    std::this_thread::sleep_for(failure_delay.load());
    throw_error(ErrorCode::unavailable, "the request timed out");
  }

  std::atomic<Duration> failure_delay{std::chrono::seconds(1)};
  std::atomic<size_t> call_count = 0;
};

TEST(StalledArchiveTest, ProbeIntervalIsLimitedWhileNoCallIsBlocked) {
  const auto unroutable = std::make_shared<UnroutableArchive>(nullptr);
  const auto archive = make_timeout_archive(unroutable, std::chrono::milliseconds(100));
  describe_failure([&] { archive->read_back_object("0/object", 1); });
  ASSERT_TRUE(archive->is_stalled());
  unroutable->failure_delay = Duration::zero();
  // An eighth of the stall's duration then exceeds the second sleep.
  std::this_thread::sleep_for(std::chrono::seconds(12));
  const size_t initial_count = unroutable->call_count;
  describe_failure([&] { archive->read_back_object("0/object", 1); });
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  describe_failure([&] { archive->read_back_object("0/object", 1); });
  EXPECT_EQ(unroutable->call_count, initial_count + 2);
}

TEST(ArchiveReaderTest, WaitsForTheArchiveThatAnsweredLastBeforeAHungOne) {
  struct DistantArchive final : ForwardingArchive {
    explicit DistantArchive(bool is_reachable) : ForwardingArchive(nullptr), responds(is_reachable) {}

    std::string get_location() const override { return "distant"; }
    std::optional<Bytes> try_read_range(const std::string& /*name*/, uint64_t /*offset*/,
                                        size_t /*max_bytes*/) override {
      return std::nullopt;
    }
    Bytes read_range(const std::string& /*name*/, uint64_t /*offset*/, size_t /*max_bytes*/) override {
      ++wait_count;
      if (!responds) throw_error(ErrorCode::unavailable, "no response");
      return {};
    }

    bool responds;
    size_t wait_count = 0;
  };
  const auto hung = std::make_shared<DistantArchive>(false);
  ArchiveReader reader({hung, std::make_shared<DistantArchive>(true)});
  for (int count = 0; count < 5; ++count)
    EXPECT_TRUE(reader.read_extent(
        "0/object", {}, [](const Bytes&) {}, [](const auto&...) {}));
  EXPECT_EQ(hung->wait_count, 1);
}

}  // namespace
}  // namespace lemark
