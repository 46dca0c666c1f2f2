#include "receipt/batch.h"

#include "common/codec.h"
#include "crypto/known_keys.h"
#include "receipt/amount.h"
#include "receipt/authorization.h"
#include "receipt/batch_signatures.h"
#include "receipt/leaf.h"
#include "testing/error_matchers.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

SharedBatch make_two_transfer_batch() {
  return make_test_batch("bank01",
                         {{.reference = "a", .payload = "<xml/>"}, {.reference = "b", .amount_minor = 7}});
}

void verify_encoded_batch(ByteView encoded) {
  verify_batch_signature(test_origin, *parse_batch(SharedBytes(to_bytes(encoded))));
}

TEST(BatchTest, ParsesWhatWasSigned) {
  const SharedBatch batch = make_two_transfer_batch();
  const SharedBatch parsed = parse_batch(batch->encoded);
  verify_batch_signature(test_origin, *parsed);
  ASSERT_EQ(parsed->items.size(), 2);
  EXPECT_EQ(to_string_view(parsed->items[0].payload), "<xml/>");
  EXPECT_EQ(parsed->items[1].fields.amount_minor, 7);
  EXPECT_EQ(parsed->signature_commitment, batch->signature_commitment);
  EXPECT_ERROR(verify_batch_signature("another/ledger", *parsed), bad_signature, "another/ledger");
}

TEST(BatchTest, FindsForgedBatchAtEveryIndexOfGroup) {
  std::vector<SharedBatch> batches(130, make_two_transfer_batch());
  register_known_key(batches[0]->public_key);
  verify_batch_signatures(test_origin, {});
  verify_batch_signatures(test_origin, batches);
  const auto forged = std::make_shared<SignedBatch>(*batches[0]);
  forged->member = "bank02";
  for (size_t forged_index = 0; forged_index < batches.size(); ++forged_index) {
    std::vector<SharedBatch> group = batches;
    group[forged_index] = forged;
    EXPECT_ERROR(verify_batch_signatures(test_origin, group), bad_signature, "member bank02");
    const auto errors = find_batch_signature_errors(test_origin, group);
    for (size_t index = 0; index < group.size(); ++index) {
      EXPECT_EQ(errors.at(index).has_value(), index == forged_index);
    }
  }
}

TEST(BatchTest, RejectsEveryFlippedBitAndTruncation) {
  const Bytes encoded = to_bytes(make_two_transfer_batch()->encoded.get_view());
  for (size_t bit = 0; bit < encoded.size() * 8; ++bit) {
    Bytes corrupt = encoded;
    corrupt[bit / 8] ^= 1 << (bit % 8);
    EXPECT_THROW(verify_encoded_batch(corrupt), Error) << "bit " << bit;
  }
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_ERROR(verify_encoded_batch(ByteView(encoded).first(size)), invalid_argument, "truncated");
  }
}

TEST(BatchTest, SignatureCoversTheCondition) {
  const SharedBatch batch =
      make_test_batch("bank01", {{.reference = "a"}, {.reference = "b"}}, {test_time, {false, true}});
  const SharedBatch parsed = parse_batch(batch->encoded);
  verify_batch_signature(test_origin, *parsed);
  EXPECT_EQ(parsed->check_time, test_time);
  EXPECT_TRUE(!parsed->items[0].condition.is_checked && parsed->items[1].condition.is_checked);
  Bytes encoded = to_bytes(batch->encoded.get_view());
  for (size_t bit = 0; bit < encoded.size() * 8; ++bit) {
    Bytes corrupt = encoded;
    corrupt[bit / 8] ^= 1 << (bit % 8);
    EXPECT_THROW(verify_encoded_batch(corrupt), Error) << "bit " << bit;
  }
  encoded.front() = salted_format_version;
  encoded.resize(encoded.size() - sizeof(Timestamp) - batch->items.size());
  EXPECT_ERROR(verify_encoded_batch(encoded), bad_signature, "bank01");
}

TransferCondition make_full_condition() {
  return {true,
          PaymentIdentity{1, 2, true, false, {{FingerprintKind::values, 3, true}}},
          EntryId{4, 6},
          5,
          9,
          PaymentOptions{.priority = Priority::high}};
}

TEST(BatchTest, SignatureCoversTheConditionsAndTheStream) {
  const StreamPosition stream{7, 8, true};
  const SharedBatch batch = make_stream_batch(
      "bank01", {{.reference = "a"}, {.reference = "b", .condition = make_full_condition()}}, stream);
  const SharedBatch parsed = parse_batch(batch->encoded);
  verify_batch_signature(test_origin, *parsed);
  EXPECT_EQ(parsed->get_version(), format_version_4);
  EXPECT_EQ(parsed->stream, stream);
  EXPECT_EQ(parsed->items[0].condition, TransferCondition{});
  EXPECT_EQ(parsed->items[1].condition, make_full_condition());
  EXPECT_EQ(encode_fields(make_full_condition()).size(), max_condition_bytes);
  for (size_t bit = 0; bit < batch->encoded.size() * 8; ++bit) {
    Bytes corrupt = to_bytes(batch->encoded.get_view());
    corrupt[bit / 8] ^= 1 << (bit % 8);
    EXPECT_THROW(verify_encoded_batch(corrupt), Error) << "bit " << bit;
  }
}

TEST(BatchTest, ProvesTheConditionOfOneTransfer) {
  const SharedBatch batch = make_test_batch(
      "bank01",
      {{.reference = "a"}, {.reference = "b"}, {.reference = "c", .condition = make_full_condition()}});
  ConditionProof proof = build_condition_proof(*batch, 2).value();
  verify_condition_proof(build_authorization(*batch, 2), proof);
  EXPECT_NE(proof.nonce, batch->salt_seed);
  EXPECT_ERROR(verify_condition_proof(build_authorization(*batch, 1), proof), bad_signature, "condition");
  proof.condition.duplicate_of.reset();
  EXPECT_ERROR(verify_condition_proof(build_authorization(*batch, 2), proof), bad_signature, "condition");
}

TEST(BatchTest, RejectsInconsistentConditions) {
  const auto identity = make_full_condition().identity;
  for (const TransferCondition& condition : std::vector<TransferCondition>{{false, identity},
                                                                           {true, {}, EntryId{}},
                                                                           {true, identity, {}, 1},
                                                                           {true, identity, EntryId{1, 1}, 2},
                                                                           {true, PaymentIdentity{}}}) {
    EXPECT_THROW(validate_transfer_condition(condition), Error);
  }
}

TEST(BatchTest, EnforcesLimits) {
  const std::vector<std::pair<TestTransfer, std::string>> cases = {
      {{.reference = ""}, "reference"},
      {{.reference = std::string(65, 'r')}, "reference"},
      {{.reference = "a\nb"}, "reference"},
      {{.debtor_account = "b\xc3\xa4nk"}, "debtor_account"},
      {{.creditor_account = ""}, "creditor_account"},
      {{.created_at = max_timestamp + 1}, "created_at"},
      {{.amount_minor = max_amount_minor + 1}, "amount_minor"},
      {{.currency = "eur"}, "currency"},
      {{.payload = std::string(max_payload_bytes + 1, 'p')}, "payload"},
      {{.operation = Operation::open_account}, "empty creditor_account"},
      {{.operation = Operation{static_cast<uint8_t>(Operation::resume_payments) + 1}}, "unknown operation"},
  };
  for (const auto& test_case : cases) {
    EXPECT_ERROR(make_test_batch("bank01", {test_case.first}), invalid_argument, test_case.second);
  }
  EXPECT_ERROR(make_test_batch("bank01", {}), invalid_argument, "0 transfers");
  EXPECT_ERROR(make_test_batch("bank01", std::vector<TestTransfer>(1025)), invalid_argument,
               "1025 transfers");
  EXPECT_EQ(make_test_batch("bank01", std::vector<TestTransfer>(1024))->items.size(), 1024);
  const std::vector<TestTransfer> large_transfers(35, {.payload = std::string(max_payload_bytes, 'p')});
  EXPECT_ERROR(make_test_batch("bank01", large_transfers), invalid_argument, "the limit is 2097152");
}

TEST(LeafTest, ParsesWhatWasAppended) {
  const SharedBatch batch = make_two_transfer_batch();
  const TransferBody body{
      batch->items[0].fields, batch->signature_commitment, {Outcome::duplicate, 1, 2, -3}};
  Bytes encoded;
  append_leaf({EntryKind::transfer, {3, 9}, test_time, body}, encoded);
  const Leaf leaf = parse_leaf(encoded);
  EXPECT_EQ(leaf.id, (EntryId{3, 9}));
  EXPECT_EQ(leaf.ledger_time, test_time);
  EXPECT_EQ(encode_fields(std::get<TransferBody>(leaf.body)), encode_fields(body));
  EXPECT_EQ(get_reason_code(body.result.outcome), "AM05");

  encoded[15] = static_cast<uint8_t>(EntryKind::event);
  EXPECT_ERROR(parse_leaf(encoded), invalid_argument, "entry kind 9 cannot have operation 1");
  encoded[encoded.size() - 25] = static_cast<uint8_t>(Outcome::queued);
  EXPECT_TRUE(is_opening_event(parse_leaf(encoded)));
  encoded[15] = static_cast<uint8_t>(EntryKind::transfer);
  EXPECT_ERROR(parse_leaf(encoded), invalid_argument, "entry kind 1 cannot have operation 1 with outcome 11");
  encoded[encoded.size() - 25] = 15;
  EXPECT_ERROR(parse_leaf(encoded), invalid_argument, "unknown outcome 15");
  encoded[15] = 10;
  EXPECT_ERROR(parse_leaf(encoded), invalid_argument, "unknown entry kind 10");
  encoded[14] = '2';
  EXPECT_ERROR(parse_leaf(encoded), invalid_argument, "lemark/leaf/v2");
}

TEST(LeafTest, ConvertsTransactionIds) {
  EXPECT_EQ(format_transaction_id(parse_transaction_id("2.1045")), "2.1045");
  for (const char* text : {"", "2", "2.", ".5", "2.3.4", "-1.2"}) {
    EXPECT_ERROR(parse_transaction_id(text), invalid_argument, "transaction ID") << text;
  }
}

TEST(AmountTest, ConvertsExactly) {
  EXPECT_EQ(parse_amount("12.50", 2), 1250);
  EXPECT_EQ(parse_amount("12.5", 2), 1250);
  EXPECT_EQ(parse_amount("012", 2), 1200);
  EXPECT_EQ(parse_amount("12.00", 0), 12);
  EXPECT_EQ(parse_amount("9999999999999999.99", 2), max_amount_minor);
  EXPECT_EQ(format_amount(-5, 2), "-0.05");
  EXPECT_EQ(format_amount(1250, 0), "1250");
  EXPECT_EQ(format_amount(INT64_MIN, 2), "-92233720368547758.08");
}

TEST(AmountTest, RejectsWhatWouldNeedAGuess) {
  for (const char* text : {"", ".", "-1", "+1", "1,000", "12,50", "1e3", "1.2.3", " 1"}) {
    EXPECT_ERROR(parse_amount(text, 2), invalid_argument, "unsigned decimal") << text;
  }
  EXPECT_ERROR(parse_amount("1.005", 2), invalid_argument, "2 decimal places");
  EXPECT_ERROR(parse_amount("10000000000000000", 2), invalid_argument, "exceeds");
  EXPECT_ERROR(parse_amount("18446744073709551617", 0), invalid_argument, "exceeds");
}

TEST(BatchBuilder, GivesEachBatchOfTheSameTransferItsOwnSignature) {
  const auto sign_transfer = [] {
    BatchBuilder builder("bank01", 0);
    builder.add_transfer({Operation::transfer, "rent", 1, "bank01", "bank02", 1, "EUR", {}});
    return std::move(builder).sign_batch(test_origin, make_test_key("bank01"), salted_format_version);
  };
  EXPECT_NE(sign_transfer()->signature_commitment, sign_transfer()->signature_commitment);
}

}  // namespace
}  // namespace lemark
