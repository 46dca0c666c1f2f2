#include "audit/record_source.h"
#include "common/temporary_directory.h"
#include "testing/error_matchers.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

TEST(GrowingArchiveTest, SegmentsThatArriveDuringAnAuditAreNotReportedAsLost) {
  const TestChain chain(15, 16);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 32, 2);
  replica.commit_from(1);
  replica.seal_segments();
  replica.archive_segments(0);
  const auto manifest_paths = replica.list_files("/archive0", ".manifest");
  ASSERT_GT(manifest_paths.size(), 3);

  const TemporaryDirectory archive;
  const auto upload_objects = [&](std::string_view suffix, size_t segment_count) {
    const auto paths = replica.list_files("/archive0", suffix);
    for (const auto& path : std::span(paths).first(segment_count)) {
      const auto target_path = archive.get_path() / path.lexically_relative("/archive0");
      create_directories(target_path.parent_path());
      replace_file(get_posix_file_system(), target_path, read_file(file_system, path));
    }
  };
  for (const char* suffix : {".manifest", ".index", ".frames"}) upload_objects(suffix, 1);

  LogIndex last_index = 0;
  const auto visit_record = [&](const LogRecord& record) {
    if (last_index == 0) {
      // The upload of the fourth segment is in progress.
      upload_objects(".manifest", 4);
      for (const char* suffix : {".index", ".frames"}) upload_objects(suffix, 3);
    }
    last_index = std::get<SharedFrame>(record)->header.get_last_id().index;
    return true;
  };
  ReadReport report;
  read_ledger_records({.directory = archive.get_path()}, visit_record, report);
  EXPECT_FALSE(report.unread_range);
  EXPECT_THAT(report.damage, testing::IsEmpty());
  EXPECT_EQ(last_index, parse_segment_manifest(read_file(file_system, manifest_paths[2])).range.last_index);
}

}  // namespace
}  // namespace lemark
