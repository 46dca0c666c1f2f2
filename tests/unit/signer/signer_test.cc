#include "signer/signer.h"

#include "common/temporary_directory.h"
#include "signer/volatile_record.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

SignerState make_state(uint64_t term) {
  return {Term(term), 2, {Term(term), 10 * term}, {Term(term), 10 * term + 1}};
}

std::optional<SignerState> load_state(FileSystem& file_system) {
  return Signer(file_system, "/signer").get_initial_state();
}

class SignerTest : public testing::Test {
 protected:
  SignerTest() {
    spdlog::set_level(spdlog::level::off);
    Signer::initialize_directory(file_system_, "/signer", make_replica_key(0));
  }

  SimulatedFileSystem file_system_{1};
};

TEST_F(SignerTest, StartsWithTheInitialStateOnlyAfterExplicitInitialization) {
  EXPECT_EQ(load_state(file_system_), SignerState{});
  EXPECT_ERROR(Signer::initialize_directory(file_system_, "/signer", make_replica_key(1)), invalid_argument,
               "already initialized");
  EXPECT_ERROR(Signer(file_system_, "/other"), not_found, "key.pem");
}

TEST_F(SignerTest, MissingStateStaysLostUntilSaved) {
  file_system_.remove_file("/signer/state");
  EXPECT_EQ(load_state(file_system_), std::nullopt);
  EXPECT_EQ(load_state(file_system_), std::nullopt);
  Signer(file_system_, "/signer").save_state(make_state(3));
  EXPECT_EQ(load_state(file_system_), make_state(3));
  Signer(file_system_, "/signer").discard_state();
  EXPECT_EQ(load_state(file_system_), std::nullopt);
}

TEST_F(SignerTest, NoStartOrSaveConfirmsAStateWithoutARecord) {
  const auto volatile_file = file_system_.open_file("/record", OpenMode::create_or_truncate);
  Signer(file_system_, "/signer", volatile_file).save_state(make_state(1));
  EXPECT_FALSE(Signer(file_system_, "/signer", volatile_file).is_confirmed());
  Signer(file_system_, "/signer", volatile_file).confirm_state(make_state(1));
  EXPECT_TRUE(Signer(file_system_, "/signer", volatile_file).is_confirmed());
}

TEST_F(SignerTest, StateThatLacksARecordedPromiseIsLost) {
  const auto volatile_file = file_system_.open_file("/record", OpenMode::create_or_truncate);
  Signer(file_system_, "/signer", volatile_file).confirm_state({});
  const SignerState latest{3, 2, {2, 20}, {2, 20}};
  const auto load_after_rollback = [&](const SignerState& state) {
    Signer(file_system_, "/signer", volatile_file).save_state(latest);
    Signer(file_system_, "/signer").save_state(state);
    const auto result = Signer(file_system_, "/signer", volatile_file).get_initial_state();
    EXPECT_EQ(load_state(file_system_), result) << "a reboot must not undo the loss";
    return result;
  };
  EXPECT_EQ(load_after_rollback({2, 2, {2, 20}, {2, 20}}), std::nullopt);
  EXPECT_EQ(load_after_rollback({3, no_replica, {2, 20}, {2, 20}}), std::nullopt);
  EXPECT_EQ(load_after_rollback({3, 2, {2, 19}, {2, 19}}), std::nullopt);
  // A kill can leave the state ahead of the record, also with a lowered mark.
  for (const SignerState& state : {latest, SignerState{3, 2, {2, 10}, {2, 20}}, make_state(4)})
    EXPECT_EQ(load_after_rollback(state), state);
}

TEST_F(SignerTest, RecordThatHasMissedASaveConfirmsNothing) {
  const auto volatile_file = file_system_.open_file("/record", OpenMode::create_or_truncate);
  Signer(file_system_, "/signer", volatile_file).confirm_state({});
  for (const SignerState& state : {make_state(2), SignerState{}}) {
    Signer(file_system_, "/signer").save_state(state);
    EXPECT_FALSE(Signer(file_system_, "/signer", volatile_file).is_confirmed());
  }
}

TEST_F(SignerTest, KillBetweenASaveAndItsRecordLeavesTheStateConfirmed) {
  const auto volatile_file = file_system_.open_file("/record", OpenMode::create_or_truncate);
  VolatileRecord record(volatile_file, Signer::load_key(file_system_, "/signer"));
  record.store_state({});
  record.store_pending_state(make_state(1));
  Signer(file_system_, "/signer").save_state(make_state(1));
  EXPECT_TRUE(Signer(file_system_, "/signer", volatile_file).is_confirmed());
}

TEST_F(SignerTest, RestoredCopyIsLost) {
  file_system_.restore_directory("/signer", file_system_.copy_directory("/signer"));
  EXPECT_EQ(load_state(file_system_), std::nullopt);
}

TEST_F(SignerTest, CopyFromAnEarlierStartWrittenInPlaceIsLost) {
  const Bytes copy = read_file(file_system_, "/signer/state");
  Signer(file_system_, "/signer").save_state(make_state(3));
  file_system_.open_file("/signer/state", OpenMode::read_write)->write_at(0, copy);
  EXPECT_EQ(load_state(file_system_), std::nullopt);
}

TEST_F(SignerTest, OneCorruptByteNeverRollsTheStateBack) {
  for (uint64_t offset = 0; offset < 16384; offset += 61) {
    {
      Signer signer(file_system_, "/signer");
      signer.save_state(make_state(offset));
      signer.save_state(make_state(offset + 1));
    }
    file_system_.corrupt_byte("/signer/state", offset);
    ASSERT_EQ(load_state(file_system_), make_state(offset + 1)) << offset;
  }
}

TEST_F(SignerTest, RefusesToSaveAfterAFailedSave) {
  Signer signer(file_system_, "/signer");
  file_system_.schedule_failures(1, 1);
  EXPECT_ERROR(signer.save_state(make_state(1)), io_failure, "sync");
  EXPECT_ERROR(signer.save_state(make_state(2)), io_failure, "earlier write");
}

struct SaveScenario {
  explicit SaveScenario(SimulatedFileSystem& disk) : file_system(disk) {
    Signer::initialize_directory(file_system, "/signer", make_replica_key(0));
    Signer(file_system, "/signer").save_state(make_state(saved_term));
  }
  void run() {
    for (int start = 0; start < 2; ++start) {
      Signer signer(file_system, "/signer");
      for (int save = 0; save < 3; ++save, ++saved_term) signer.save_state(make_state(saved_term + 1));
    }
  }
  void check() {
    const auto state = load_state(file_system);
    EXPECT_THAT(state, testing::AnyOf(make_state(saved_term), make_state(saved_term + 1)));
    file_system.lose_power();
    EXPECT_EQ(load_state(file_system), state);
  }

  SimulatedFileSystem& file_system;
  uint64_t saved_term = 1;
};

TEST(SignerFaultTest, KeepsEverySavedStateUnderEveryFault) { run_fault_sweep<SaveScenario>(4); }

// The sizes vary between one and three blocks, so that a record overwrites parts of older ones.
StateAttachment make_attachment(uint64_t number) {
  return {Bytes(1 + number * 3001 % 10'000, static_cast<uint8_t>(number)), 80 << 10};
}

std::optional<std::vector<Bytes>> load_attachments(FileSystem& file_system) {
  return StateFile::load_attachments(file_system, "/signer", make_replica_key(0).get_public_key());
}

TEST_F(SignerTest, VersionOneBoundsATraceOnlyIfItsProcessSavedNoState) {
  EXPECT_EQ(load_attachments(file_system_), std::vector<Bytes>());
  Signer(file_system_, "/signer").discard_state({});
  EXPECT_EQ(load_attachments(file_system_), std::vector<Bytes>());
  Signer signer(file_system_, "/signer");
  signer.save_state(make_state(1), {});
  EXPECT_EQ(load_attachments(file_system_), std::nullopt);
  signer.discard_state({});
  EXPECT_EQ(load_attachments(file_system_), std::nullopt);
}

TEST_F(SignerTest, KeepsTheLatestAttachmentsDespiteOneCorruptByte) {
  Signer(file_system_, "/signer").save_state(make_state(1), {});
  EXPECT_EQ(load_attachments(file_system_), std::nullopt);
  for (uint64_t offset = 0; offset < make_attachment(0).ring_bytes; offset += 1021) {
    {
      Signer signer(file_system_, "/signer");
      for (uint64_t number = 1; number <= 9; ++number)
        signer.save_state(make_state(number), make_attachment(number));
    }
    file_system_.corrupt_byte("/signer/state", offset);
    const auto attachments = load_attachments(file_system_).value();
    ASSERT_THAT(std::vector(attachments.end() - 2, attachments.end()),
                testing::ElementsAre(make_attachment(8).content, make_attachment(9).content));
    ASSERT_EQ(load_state(file_system_), make_state(9)) << offset;
  }
  EXPECT_TRUE(Signer(file_system_, "/signer").has_attachments());
  file_system_.restore_directory("/signer", file_system_.copy_directory("/signer"));
  EXPECT_EQ(load_attachments(file_system_), std::nullopt);
}

TEST_F(SignerTest, TruncatedFileWithAttachmentsIsLost) {
  {
    Signer signer(file_system_, "/signer");
    for (uint64_t number = 1; number <= 3; ++number)
      signer.save_state(make_state(number), make_attachment(number));
  }
  file_system_.open_file("/signer/state", OpenMode::read_write)->truncate_to(16384);
  EXPECT_EQ(load_state(file_system_), std::nullopt);
}

struct AttachmentScenario {
  explicit AttachmentScenario(SimulatedFileSystem& disk) : file_system(disk) {
    Signer::initialize_directory(file_system, "/signer", make_replica_key(0));
  }
  void run() {
    Signer signer(file_system, "/signer");
    for (; saved_count < 8; ++saved_count)
      signer.save_state(make_state(saved_count + 1), make_attachment(saved_count + 1));
  }
  void check() {
    const auto attachments = load_attachments(file_system);
    ASSERT_TRUE(attachments);
    if (attachments->empty()) {
      EXPECT_EQ(saved_count, 0);
      EXPECT_EQ(load_state(file_system), SignerState{});
      return;
    }
    const uint64_t number = attachments->back()[0];
    EXPECT_THAT(number, testing::AnyOf(saved_count, saved_count + 1));
    EXPECT_EQ(attachments->back(), make_attachment(number).content);
    EXPECT_EQ(load_state(file_system), make_state(number));
  }

  SimulatedFileSystem& file_system;
  uint64_t saved_count = 0;
};

TEST(SignerFaultTest, KeepsAStateOnlyWithItsAttachment) { run_fault_sweep<AttachmentScenario>(4); }

TEST(PosixSignerTest, LocksTheDirectoryAndDetectsACopy) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  const auto path = directory.get_path() / "signer";
  Signer::initialize_directory(file_system, path, make_replica_key(0));
  {
    Signer signer(file_system, path);
    signer.save_state(make_state(4));
    EXPECT_ERROR(Signer(file_system, path), io_failure, "another process");
  }
  std::filesystem::copy(path, directory.get_path() / "copy");
  EXPECT_EQ(Signer(file_system, path).get_initial_state(), make_state(4));
  EXPECT_EQ(Signer(file_system, directory.get_path() / "copy").get_initial_state(), std::nullopt);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path / "key.pem").permissions(), perms::owner_read | perms::owner_write);
}

}  // namespace
}  // namespace lemark
