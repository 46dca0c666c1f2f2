// One test for each rule of format version 4 in docs/execution.md.

#include "ledger/message_marker.h"
#include "ledger/payment_hold.h"
#include "unit/payment_history/ledger_pair.h"

namespace lemark {
namespace {

using enum Disposition;

constexpr const char* lower_uuid = "0123abcd-0000-4000-8000-000000000001";
constexpr const char* upper_uuid = "0123ABCD-0000-4000-8000-000000000001";
constexpr ExecutionLimits small_limits{
    .horizon_entry_count = 32, .min_sealed_record_count = 2, .stream_set_count = 1, .streams_per_set = 2};

struct PaymentFields {
  std::string reference;
  ShortDigest message_key = 1;
  ShortDigest message_digest = 1;
  ShortDigest fingerprint = 1;
  bool is_weak = false;
  bool is_flagged = false;
  std::optional<EntryId> searched_id;
  std::optional<LogIndex> duplicate_of;
};

// With the parameter set, the ledger restarts from a snapshot after each frame.
class ExecutionRulesTest : public testing::TestWithParam<bool> {
 protected:
  TransferResult commit_batch(const SharedBatch& batch) {
    const TransferResult result = ledgers_.commit_batches({batch}, GetParam()).results.at(0);
    if (GetParam()) ledgers_.restore_snapshot();
    return result;
  }
  TransferResult send_transfer(const std::string& reference, uint64_t amount_minor = 1,
                               const TransferCondition& condition = {}) {
    return commit_batch(make_test_batch("bank01", {{.reference = reference,
                                                    .created_at = ledgers_.time,
                                                    .amount_minor = amount_minor,
                                                    .condition = condition}}));
  }
  Disposition send_payment(const PaymentFields& fields) {
    const PaymentIdentity identity{fields.message_key,
                                   fields.message_digest,
                                   fields.is_flagged,
                                   false,
                                   {{FingerprintKind::values, fields.fingerprint, fields.is_weak}}};
    return send_transfer(fields.reference, 1, {true, identity, fields.searched_id, fields.duplicate_of})
        .disposition;
  }
  Disposition send_in_stream(const std::string& reference, const StreamPosition& position) {
    return commit_batch(make_stream_batch("bank01", {{.reference = reference}}, position)).disposition;
  }
  // The marker records a flagged payment with the fingerprint 77.
  Disposition send_marker(ShortDigest message_key) {
    TestTransfer marker =
        make_account_operation(Operation::open_account, format_first_marker_reference(message_key), "bank01");
    const MarkerRecord record{
        .reference = "old", .ledger_reference = "old", .keys = {.value_key = 77}, .is_origin = true};
    marker.payload = to_string_view(encode_fields(uint8_t{1}, record));
    return commit_batch(make_test_batch("bank01", {marker}, {test_time, {true}})).disposition;
  }
  void pass_horizon() {
    for (uint64_t count = 0; count <= small_limits.horizon_entry_count; ++count)
      send_transfer(fmt::format("filler-{}", get_last_id().index));
  }
  void pass_window() {
    for (int step = 0; step < 3; ++step) {
      ledgers_.time += 50 * one_second;
      send_transfer(fmt::format("filler-{}", get_last_id().index));
    }
  }
  EntryId get_last_id() const { return ledgers_.get_last_id(); }
  int64_t get_credit() const {
    return ledgers_.get_ledger().find_committed_account("bank02", "EUR").value().balance_minor;
  }

  LedgerPair ledgers_{make_genesis(3, 1'000'000, 100), small_limits};
};

TEST_P(ExecutionRulesTest, AllSpellingsAreOneReference) {
  const int64_t index = GetParam() ? 2 : 1;  // After the snapshot marker.
  EXPECT_EQ(send_transfer(" invoice ").disposition, appended);
  EXPECT_EQ(send_transfer("invoice"), (TransferResult{retry, {.detail = index}}));
  EXPECT_EQ(send_transfer("invoice ", 2),
            (TransferResult{appended, {.outcome = Outcome::duplicate, .detail = index}}));
  EXPECT_EQ(ledgers_.get_ledger().find_reference("bank01", " invoice "), index);
  EXPECT_EQ(send_transfer(upper_uuid).disposition, appended);
  EXPECT_EQ(send_transfer(lower_uuid).disposition, retry);
  EXPECT_EQ(get_credit(), 2);
}

TEST_P(ExecutionRulesTest, UuidsAndCheckedReferencesArePermanent) {
  for (const char* reference : {lower_uuid, "checked", "plain"}) send_transfer(reference);
  EXPECT_EQ(send_transfer("checked", 1, {true}).disposition, retry);
  EXPECT_EQ(send_transfer("checked", 2, {true}).disposition, reference_used);
  EXPECT_EQ(send_transfer(lower_uuid, 2).result.outcome, Outcome::duplicate);
  pass_window();
  EXPECT_EQ(send_transfer(upper_uuid).disposition, reference_used);
  EXPECT_EQ(send_transfer("checked", 1, {true}).disposition, reference_used);
  const TestTransfer checked{.reference = "checked", .created_at = ledgers_.time};
  EXPECT_EQ(commit_batch(make_test_batch("bank01", {checked}, {ledgers_.time, {true}})).disposition,
            reference_used);
  EXPECT_EQ(commit_batch(make_test_batch("bank01", {{.reference = lower_uuid}})).disposition, reference_used);
  EXPECT_EQ(commit_batch(make_test_batch("bank01", {{.reference = "plain"}})).disposition, too_old);
  EXPECT_NE(send_transfer("plain").result.debtor_sequence, 0);
}

TEST_P(ExecutionRulesTest, ReferenceOfAnIdentityStopsUncheckedTransfersFromVersion5) {
  ledgers_.version = format_version_4;
  send_payment({"old"});
  ledgers_.version = format_version_5;
  send_payment({"new"});
  send_transfer("checked", 1, {true});
  EXPECT_EQ(send_transfer("new", 2).result.outcome, Outcome::duplicate);
  pass_window();
  EXPECT_EQ(send_transfer(" new").disposition, reference_used);
  EXPECT_EQ(send_transfer("checked").disposition, appended);
  EXPECT_EQ(send_transfer("old").disposition, appended);
}

TEST_P(ExecutionRulesTest, HeldReferencePaysOnlyAfterALaterSearch) {
  send_transfer("first");
  const EntryId early_id = get_last_id();
  for (const char* reference : {upper_uuid, "plain"})
    EXPECT_EQ(send_transfer(format_hold_reference(reference, 0)).result.outcome, Outcome::duplicate);
  EXPECT_EQ(send_payment({.reference = lower_uuid, .searched_id = early_id}), search_required);
  pass_horizon();
  const int64_t credit = get_credit();
  EXPECT_EQ(send_payment({lower_uuid}), search_required);
  EXPECT_EQ(send_transfer(" plain"), (TransferResult{appended, {.outcome = Outcome::duplicate}}));
  EXPECT_EQ(send_payment({.reference = lower_uuid, .searched_id = get_last_id()}), appended);
  EXPECT_EQ(get_credit(), credit + 1);
}

TEST_P(ExecutionRulesTest, PlainPaymentWithAnUnknownMessageKeyRequiresASearchForItsAmountOnly) {
  const auto send_plain_payment = [&](uint64_t amount_minor) {
    return commit_batch(make_test_batch("bank01", {{.reference = fmt::format("plain-{}", amount_minor),
                                                    .amount_minor = amount_minor,
                                                    .payload = "<MsgId>&#77;</MsgId><CdtTrfTxInf>"}}))
        .disposition;
  };
  EXPECT_EQ(send_plain_payment(2), appended);
  EXPECT_EQ(send_payment({"a"}), appended);
  EXPECT_EQ(send_plain_payment(1), appended);
  pass_horizon();
  EXPECT_EQ(send_payment({.reference = "b", .message_key = 2}), search_required);
  EXPECT_EQ(send_payment({.reference = "b", .message_key = 2, .searched_id = get_last_id()}), appended);
}

TEST_P(ExecutionRulesTest, OnlyTheFirstMessageOfAKeyNeedsNoSearchAndOnlyWithinTheHorizon) {
  EXPECT_EQ(send_payment({"a"}), appended);
  EXPECT_EQ(send_payment({"b"}), appended);
  EXPECT_EQ(send_payment({.reference = "c", .message_digest = 2}), search_required);
  EXPECT_EQ(send_payment({.reference = "c", .message_digest = 2, .searched_id = get_last_id()}), appended);
  EXPECT_EQ(send_payment({"d"}), search_required);
  EXPECT_EQ(send_payment({.reference = "d", .message_digest = 2}), search_required);
  EXPECT_EQ(send_payment({.reference = "d", .message_key = 2}), appended);
  pass_horizon();
  EXPECT_EQ(send_payment({.reference = "e", .message_key = 2}), search_required);
}

TEST_P(ExecutionRulesTest, CollidingEntryOfAnotherMessageInvalidatesASearch) {
  const EntryId id = get_last_id();
  EXPECT_EQ(send_payment({.reference = "a", .is_weak = true, .searched_id = id}), appended);
  EXPECT_EQ(send_payment({.reference = "b", .message_digest = 2, .is_weak = true, .searched_id = id}),
            appended);
  EXPECT_EQ(send_payment({.reference = "c", .message_digest = 2, .searched_id = id}), search_required);
  EXPECT_EQ(send_payment({.reference = "c", .fingerprint = 2, .searched_id = id}), appended);
  EXPECT_EQ(send_payment({.reference = "d", .fingerprint = 2, .searched_id = id}), appended);
}

TEST_P(ExecutionRulesTest, SearchMustEndInTheLogAndWithinTheHorizon) {
  send_transfer("first");
  const EntryId id = get_last_id();
  EXPECT_EQ(send_payment({.reference = "a", .searched_id = EntryId{id.term, id.index + 9}}), search_required);
  ledgers_.term = 5;
  const EntryId discarded_id{id.term, get_last_id().index + 1};
  for (const char* reference : {"second", "third"}) {
    EXPECT_EQ(send_payment({.reference = "a", .searched_id = discarded_id}), search_required);
    send_transfer(reference);
  }
  EXPECT_EQ(send_payment({.reference = "a", .searched_id = id}), appended);
  EXPECT_EQ(send_payment({.reference = "b", .searched_id = EntryId{3, id.index}, .duplicate_of = 1}),
            search_required);
  const EntryId old_id = get_last_id();
  pass_horizon();
  EXPECT_EQ(send_payment({.reference = "b", .searched_id = old_id}), search_required);
}

TEST_P(ExecutionRulesTest, FlaggedPaymentStopsItsOriginalBeyondTheHorizon) {
  EXPECT_EQ(send_payment({.reference = "resend", .is_flagged = true}), search_required);
  EXPECT_EQ(send_payment({.reference = "resend", .is_flagged = true, .searched_id = get_last_id()}),
            appended);
  pass_horizon();
  EXPECT_EQ(send_payment({.reference = "original", .message_key = 2, .is_weak = true}), search_required);
  EXPECT_EQ(send_payment({.reference = "other", .message_key = 2, .fingerprint = 2}), appended);
}

TEST_P(ExecutionRulesTest, RecordedDuplicateMovesNoMoneyAndHidesNoFirstUse) {
  send_payment({"a"});
  const PaymentFields resend{
      .reference = "b", .message_key = 2, .searched_id = get_last_id(), .duplicate_of = 1};
  EXPECT_EQ(send_payment(resend), appended);
  EXPECT_EQ(send_payment(resend), retry);
  EXPECT_EQ(send_payment({.reference = "b", .message_key = 3}), reference_used);
  EXPECT_EQ(send_payment({.reference = "c", .message_key = 2, .message_digest = 2}), search_required);
  EXPECT_EQ(get_credit(), 1);
  pass_window();
  const PaymentFields late{
      .reference = "a", .message_key = 4, .searched_id = get_last_id(), .duplicate_of = 1};
  EXPECT_EQ(send_payment(late), appended);
  EXPECT_EQ(send_payment(late), retry);
  EXPECT_FALSE(ledgers_.get_ledger().find_reference("bank01", "a"));
}

TEST_P(ExecutionRulesTest, MarkersCountUntilTheFirstPaymentWithAnIdentity) {
  const EntryId id = get_last_id();
  EXPECT_EQ(send_marker(1), appended);
  EXPECT_EQ(send_payment({.reference = "a", .message_key = 2, .searched_id = id}), search_required);
  EXPECT_EQ(send_payment({"a"}), search_required);
  EXPECT_EQ(send_payment({.reference = "a", .message_key = 2, .fingerprint = 77}), search_required);
  EXPECT_EQ(send_payment({.reference = "import",
                          .message_key = 3,
                          .message_digest = 0,
                          .searched_id = get_last_id(),
                          .duplicate_of = 1}),
            appended);
  EXPECT_EQ(send_marker(3), appended);
  EXPECT_EQ(send_payment({.reference = "a", .message_key = 2}), appended);
  EXPECT_EQ(send_marker(4), marker_refused);
  EXPECT_EQ(send_marker(3), retry);
}

TEST_P(ExecutionRulesTest, BatchCannotOvertakeItsPredecessor) {
  EXPECT_EQ(send_in_stream("debit", {1, 2, true}), out_of_order);
  EXPECT_EQ(send_in_stream("funding", {1, 1, false}), appended);
  EXPECT_EQ(send_in_stream("debit", {1, 2, true}), appended);
  EXPECT_EQ(send_in_stream("funding", {1, 1, false}), retry);
  EXPECT_EQ(send_in_stream("later", {1, 5, false}), appended);
  EXPECT_EQ(send_in_stream("withheld", {1, 3, false}), out_of_order);
}

TEST_P(ExecutionRulesTest, ReplayAdvancesItsStreamOnlyInOrder) {
  EXPECT_EQ(send_in_stream("paid", {2, 1, false}), appended);
  EXPECT_EQ(send_in_stream("paid", {1, 2, true}), retry);
  EXPECT_EQ(send_in_stream("debit", {1, 3, true}), out_of_order);
  EXPECT_EQ(send_in_stream("funding", {1, 1, false}), appended);
  EXPECT_EQ(send_in_stream("debit", {1, 3, true}), out_of_order);
  EXPECT_EQ(send_in_stream("paid", {1, 2, true}), retry);
  EXPECT_EQ(send_in_stream("debit", {1, 3, true}), appended);
}

TEST_P(ExecutionRulesTest, BatchThatMayStillExecuteKeepsItsPosition) {
  EXPECT_EQ(send_in_stream("paid", {1, 1, false}), appended);
  const TestTransfer postdated{.reference = "funding", .created_at = test_time + 60 * one_second};
  EXPECT_EQ(commit_batch(make_stream_batch("bank01", {{.reference = "paid"}, postdated}, {{1, 2, true}}))
                .disposition,
            retry);
  EXPECT_EQ(send_in_stream("debit", {1, 3, true}), out_of_order);
}

TEST_P(ExecutionRulesTest, OldReplayEvictsNoNewerStream) {
  for (const uint64_t stream_id : {1, 2, 3})
    EXPECT_EQ(send_in_stream(std::to_string(stream_id), {stream_id, 1}), appended);
  EXPECT_EQ(send_in_stream("1", {1, 1}), retry);
  EXPECT_EQ(send_in_stream("a", {2, 2, true}), appended);
  EXPECT_EQ(send_in_stream("a", {4, 1}), retry);
  EXPECT_EQ(send_in_stream("b", {4, 2, true}), appended);
}

// Otherwise a leader could give two followers different states under one root.
TEST(StreamAdvanceTest, ForcesACheckpointThatCoversTheBatch) {
  const auto execute_replay = [](const StreamPosition& position) {
    Ledger ledger(make_genesis(3, 1000, 100), 1);
    const std::array batches{make_stream_batch("bank01", {{}}, {{1, 1}}),
                             make_stream_batch("bank01", {{}}, position)};
    const FrameOutput output = ledger.execute_frame({.term = 1,
                                                     .ledger_time = test_time,
                                                     .batches = batches,
                                                     .salt_key = SaltKey{},
                                                     .version = format_version_4});
    EXPECT_EQ(output.entry_count, is_stream_advance(output.results.back()) ? 2 : 1);
    return compute_root(ledger.get_tree().get_node_reader(), ledger.get_tree().get_size());
  };
  EXPECT_NE(execute_replay({2, 1}), execute_replay({3, 1}));
  EXPECT_EQ(execute_replay({2, 2, true}), execute_replay({3, 2, true}));
}

TEST_P(ExecutionRulesTest, NewStreamReplacesTheLeastRecentlyUsedOne) {
  for (const StreamPosition& position : std::vector<StreamPosition>{{1, 1}, {2, 1}, {1, 2}, {3, 1}})
    EXPECT_EQ(send_in_stream(std::to_string(get_last_id().index), position), appended);
  EXPECT_EQ(send_in_stream("a", {2, 2, true}), out_of_order);
  EXPECT_EQ(send_in_stream("a", {1, 3, true}), appended);
}

INSTANTIATE_TEST_SUITE_P(WithRestarts, ExecutionRulesTest, testing::Bool());

TEST(VersionChangeTest, RecordsOfOldFramesStillGiveRetries) {
  Ledger ledger(make_genesis(3, 1000, 100), 1);
  const auto execute_transfers = [&](FormatVersion version, const std::vector<TestTransfer>& transfers) {
    return ledger
        .execute_frame({.term = 1,
                        .ledger_time = test_time,
                        .batches = std::array{make_test_batch("bank01", transfers)},
                        .salt_key = SaltKey{},
                        .version = version})
        .results;
  };
  const std::vector<TestTransfer> transfers{
      {.reference = upper_uuid}, {.reference = lower_uuid}, {.reference = upper_uuid, .amount_minor = 2}};
  const std::vector<TestTransfer> checked{{.reference = "checked", .condition = {true}}};
  EXPECT_EQ(execute_transfers(guarded_format_version, transfers).at(1).result.debtor_sequence, 2);
  EXPECT_EQ(execute_transfers(guarded_format_version, checked).at(0).disposition, check_expired);
  execute_transfers(format_version_4, {{.reference = "new"}});
  EXPECT_EQ(
      execute_transfers(format_version_4, transfers),
      (std::vector<TransferResult>{{retry, {.detail = 1}}, {retry, {.detail = 2}}, {retry, {.detail = 3}}}));
  // The keys of the old frames are not imported yet.
  EXPECT_EQ(execute_transfers(format_version_4, checked).at(0).disposition, check_expired);
  EXPECT_THROW(execute_transfers(guarded_format_version, transfers), Error);
}

}  // namespace
}  // namespace lemark
