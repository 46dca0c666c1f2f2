#include "ledger/key_import.h"

#include <gtest/gtest.h>

#include "ledger/message_marker.h"
#include "ledger/permanent_keys.h"
#include "testing/error_matchers.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

constexpr const char* imported_uuid = "aaaaaaaa-0000-4000-8000-000000000000";

class KeyImportTest : public testing::Test {
 protected:
  // Executes a frame of version 3, and adds it to content_.
  void execute_old_frame(const std::vector<TestTransfer>& transfers) {
    const std::vector batches{make_test_batch("bank01", transfers)};
    const FrameInput input{.term = 1,
                           .ledger_time = test_time,
                           .batches = batches,
                           .ends_with_checkpoint = true,
                           .salt_key = SaltKey{},
                           .version = guarded_format_version};
    const FrameOutput output = ledger_.execute_frame(input);
    FrameContent frame = make_frame_content(input, output);
    frame.results = SharedBytes(encode_results(output.results));
    content_.add_frame(frame, batches);
  }

  static KeyImport sign_import(const KeyImportContent& content, ReplicaId signer_count = 2) {
    KeyImport key_import{content};
    const Bytes statement = encode_key_import_statement(test_origin, content.compute_digest());
    for (ReplicaId replica = 0; replica < signer_count; ++replica)
      key_import.signatures.push_back({replica, make_replica_key(replica).sign_message(statement)});
    return key_import;
  }

  FrameOutput execute_import(const KeyImport& key_import, FormatVersion version = format_version_4) {
    const std::vector<ControlEntry> entries{{EntryKind::key_import, encode_fields(key_import)}};
    return ledger_.execute_frame({.term = 1,
                                  .ledger_time = test_time,
                                  .control_entries = entries,
                                  .salt_key = SaltKey{},
                                  .version = version});
  }

  Disposition execute_transfer(const TestTransfer& transfer) {
    const std::vector batches{make_test_batch("bank01", {transfer})};
    return ledger_
        .execute_frame({.term = 1,
                        .ledger_time = transfer.created_at,
                        .batches = batches,
                        .salt_key = SaltKey{},
                        .version = format_version_4})
        .results.at(0)
        .disposition;
  }

  Ledger ledger_{make_test_genesis(3, 2), 1};
  KeyImportContent content_{1};
};

TEST_F(KeyImportTest, ContentHasTheKeysOfEntriesAndMarkers) {
  const MarkerRecord flagged{.keys = {.value_key = 3, .message_key = 7}, .is_origin = true};
  const MarkerRecord unflagged{
      .keys = {.value_key = 5, .message_key = 7}, .is_unflagged = true, .is_origin = true};
  TestTransfer marker =
      make_account_operation(Operation::open_account, "lemark-message/0000000000000007/1", "bank01");
  marker.payload = to_string_view(encode_fields(uint8_t{1}, flagged, unflagged));
  execute_old_frame(
      {{.reference = "AAAAAAAA-0000-4000-8000-000000000000"}, {.reference = "expired", .created_at = 1}});
  execute_old_frame({{.reference = "rent "}, {.reference = "rejected", .amount_minor = 0}, marker});

  const auto compute_key = std::bind_front(compute_permanent_reference_key, "bank01");
  EXPECT_EQ(content_.keys.names,
            (std::vector{compute_key(imported_uuid), compute_key("rent"), compute_key("rejected"),
                         compute_key(marker.reference), compute_permanent_message_key("bank01", 7)}));
  EXPECT_EQ(content_.keys.flags,
            (std::vector{compute_key("rent"), compute_flag_key("bank01", {FingerprintKind::values, 3})}));
  EXPECT_EQ(content_.payments.size(), 2);
}

TEST_F(KeyImportTest, ImportedUuidNeverPaysAgain) {
  execute_old_frame({{.reference = imported_uuid}});
  execute_import(sign_import(content_));
  EXPECT_EQ(execute_transfer({.reference = imported_uuid, .created_at = 2 * test_time}),
            Disposition::reference_used);
}

TEST_F(KeyImportTest, PermanentReferenceWaitsForItsMemberToReplaceLostKeys) {
  execute_old_frame({{.reference = imported_uuid}});
  execute_import(sign_import({.first_index = 1, .last_index = content_.last_index, .lacks_keys = true}));
  const TestTransfer resend{.reference = imported_uuid, .created_at = 2 * test_time};
  const TestTransfer checked{
      .reference = "new", .created_at = 2 * test_time, .condition = {.is_checked = true}};
  EXPECT_EQ(execute_transfer(resend), Disposition::unreconciled);
  EXPECT_EQ(execute_transfer(checked), Disposition::unreconciled);
  EXPECT_EQ(execute_transfer({.reference = "reusable", .created_at = 2 * test_time}), Disposition::appended);

  TestTransfer record =
      make_account_operation(Operation::open_account, "lemark-message/reconciled/1", "bank01");
  record.created_at = 2 * test_time;
  EXPECT_EQ(execute_transfer(record), Disposition::appended);
  EXPECT_EQ(execute_transfer(checked), Disposition::appended);
}

TEST_F(KeyImportTest, IdentityDatedBeforeTheReconciliationNeedsASearch) {
  execute_old_frame({{.reference = imported_uuid}});
  execute_import(sign_import(content_));
  for (const char* reference : {"lemark-message/reconciled/1", "lemark-message/import"})
    ASSERT_EQ(execute_transfer(make_account_operation(Operation::open_account, reference, "bank01")),
              Disposition::appended);
  const PaymentIdentity identity{1, 1, false, false, {{FingerprintKind::values, 77}}};
  TestTransfer payment{.reference = "resend",
                       .created_at = test_time + max_clock_skew.count(),
                       .condition = {.is_checked = true, .identity = identity}};
  EXPECT_EQ(execute_transfer(payment), Disposition::search_required);
  ++payment.created_at;
  EXPECT_EQ(execute_transfer(payment), Disposition::appended);
}

TEST_F(KeyImportTest, BatchOfVersion4WaitsForTheLastImport) {
  execute_old_frame({{.reference = "first"}});
  const KeyImportContent first = std::exchange(content_, {content_.last_index + 1});
  execute_old_frame({{.reference = "second"}});
  const TestTransfer checked{.reference = "new", .condition = {.is_checked = true}};

  const LogIndex first_import_index = execute_import(sign_import(first)).first_index;
  EXPECT_NE(execute_transfer(checked), Disposition::appended);
  execute_import(sign_import(content_));
  EXPECT_EQ(execute_transfer(checked), Disposition::appended);
  ledger_.roll_back_to(first_import_index);
  EXPECT_NE(execute_transfer(checked), Disposition::appended);
}

TEST_F(KeyImportTest, LeaderCannotAlterSkipOrRepeatAnImport) {
  execute_old_frame({{.reference = imported_uuid}});
  KeyImport altered = sign_import(content_);
  altered.content.keys = {};
  EXPECT_ERROR(execute_import(altered), invalid_argument, "signature");
  EXPECT_ERROR(execute_import(sign_import(content_, 1)), invalid_argument, "fewer than a majority");
  EXPECT_ERROR(execute_import(sign_import({2, 2})), invalid_argument, "imported_index is 0");
  EXPECT_ERROR(execute_import(sign_import({1, 3})), invalid_argument, "target_index is 2");
  EXPECT_ERROR(execute_import(sign_import(content_), guarded_format_version), invalid_argument, "version 4");
  EXPECT_FALSE(ledger_.get_key_import().is_complete());
  execute_import(sign_import(content_));
  EXPECT_TRUE(ledger_.get_key_import().is_complete());
  EXPECT_ERROR(execute_import(sign_import(content_)), invalid_argument, "imported_index is 2");
}

TEST_F(KeyImportTest, LeafBindsTheKeysWithoutDisclosingThem) {
  execute_old_frame({{.reference = imported_uuid}});
  const KeyImport key_import = sign_import(content_);
  const FrameOutput output = execute_import(key_import);
  EXPECT_EQ(to_bytes(std::get<ByteView>(parse_leaf(output.leaves.get_leaf(0)).body)),
            to_bytes(compute_sha256({encode_fields(key_import)})));
}

}  // namespace
}  // namespace lemark
