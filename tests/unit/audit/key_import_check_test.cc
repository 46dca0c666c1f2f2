#include "audit/key_import_check.h"

#include <gtest/gtest.h>

#include "ledger/key_import.h"
#include "storage/log_store.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

// A log of two frames with one transfer each.
class KeyImportCheckTest : public testing::Test {
 protected:
  KeyImportCheckTest() {
    LogStore log(get_posix_file_system(), directory_.get_path() / "log", {.segment_bytes = 4096});
    log.replay_records(1, [](const LogRecord& /*record*/) { return true; });
    for (const LogIndex index : {1, 2}) {
      const std::vector batches{make_test_batch("bank01", {{.reference = std::to_string(index)}})};
      const FrameContent frame{.header = {1, index == 1 ? Term{0} : Term{1}, index, 1, test_time},
                               .results = SharedBytes(encode_results(std::vector<TransferResult>(1))),
                               .batches = compress_batches(batches)};
      log.append_record(encode_frame(frame));
      contents_.emplace_back(KeyImportContent{index}).add_frame(frame, batches);
    }
    log.sync_records();
  }

  AuditedLedger check_contents(LogIndex start_index = 0) {
    WorkerPool pool(2);
    std::atomic<uint64_t> audited_bytes = 0;
    const AuditContext context{make_test_genesis(3, 2), {}, pool, audited_bytes};
    AuditedLedger ledger{.directory = directory_.get_path(),
                         .history = ConfigurationHistory(context.genesis),
                         .start_index = start_index};
    ledger.terms.extend_to({1, 20});
    for (const KeyImportContent& content : contents_)
      ledger.key_imports.push_back(
          {10 + content.first_index, content.first_index, content.last_index, content.compute_digest()});
    check_key_imports(context, ledger);
    return ledger;
  }

  TemporaryDirectory directory_;
  std::vector<KeyImportContent> contents_;
};

TEST_F(KeyImportCheckTest, OmittedKeyIsAProblem) {
  EXPECT_TRUE(check_contents().problems.empty());
  contents_.back().keys = {};
  const AuditedLedger ledger = check_contents();
  ASSERT_EQ(ledger.problems.size(), 1);
  EXPECT_EQ(ledger.problems.front().index, 12);
}

TEST_F(KeyImportCheckTest, UnreadRangeIsAProblemUnlessItPrecedesTheAudit) {
  contents_.push_back({3, 3});
  EXPECT_EQ(check_contents().problems.size(), 1);
  const AuditedLedger resumed = check_contents(5);
  EXPECT_EQ(std::pair(resumed.problems.size(), resumed.warnings.size()), std::pair(size_t{0}, size_t{1}));
}

}  // namespace
}  // namespace lemark
