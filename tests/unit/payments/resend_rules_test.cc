#include "payments/resend_rules.h"

#include <gtest/gtest.h>

#include <random>

namespace lemark {
namespace {

// Each number stands for a text. 0 is an absent identifier, and the MsgId 9 is a placeholder.
struct TransactionFields {
  std::string reference = "A";
  int64_t message_id = 1;
  int64_t transaction_id = 0;
  int64_t instruction_id = 0;
  int64_t end_to_end_id = 0;
  int64_t text = 0;
  int64_t date = 0;
  int64_t creditor = 0;
  bool is_flagged = false;
};

PaymentTransaction create_transaction(const TransactionFields& fields) {
  return {fields.reference,
          {.value_key = 1000 + 10 * fields.text + fields.end_to_end_id,
           .transaction_id_key = fields.transaction_id,
           .date_key = 2000 + fields.date,
           .instruction_key = 3000 + 10 * fields.instruction_id + fields.end_to_end_id,
           .message_key = fields.message_id,
           .has_instruction_id = fields.instruction_id != 0,
           .has_end_to_end_id = fields.end_to_end_id != 0,
           .creditor_key = fields.creditor,
           .instructed_agent_key = fields.creditor,
           .has_placeholder_message_id = fields.message_id == 9},
          fields.is_flagged};
}

RecordedPayment create_entry(const TransactionFields& fields, LogIndex index = 1,
                             LogIndex original_index = 0) {
  return {.transaction = create_transaction(fields),
          .ledger_reference = fields.reference,
          .id = {1, index},
          .original_index = original_index,
          .is_rejected = original_index != 0,
          .is_identified = true};
}

MessageSummary summarize_fields(const std::vector<TransactionFields>& transactions) {
  MessageSummary message;
  for (const TransactionFields& fields : transactions)
    message.add_transaction(fields.reference, create_transaction(fields).keys);
  message.finish_message();
  return message;
}

// Returns 0 for a new payment.
LogIndex find_original_index(const TransactionFields& fields, const std::vector<RecordedPayment>& payments) {
  std::vector<const RecordedPayment*> candidates;
  candidates.reserve(payments.size());
  for (const RecordedPayment& payment : payments) candidates.push_back(&payment);
  const RecordedPayment* original = find_links({create_transaction(fields)}, candidates).original;
  return original == nullptr ? 0 : original->id.index;
}

std::string_view answer_resend(const TransactionFields& original, TransactionFields resend) {
  resend.reference = "B";
  const RecordedPayment entry = create_entry(original);
  const PaymentLinks links = find_links({create_transaction(resend)}, std::array{&entry});
  if (links.original == nullptr) return "new";
  if (links.is_unannounced) return "AM05";
  return is_replay_of_original(create_entry(resend, 2, 1), create_entry(original)) ? "replay" : "AM05";
}

TEST(MessageSummary, DigestCoversMessageIdReferencesAndFingerprintsInAnyOrder) {
  const auto compute_digest = [](const std::vector<TransactionFields>& transactions) {
    return summarize_fields(transactions).create_identity({}).message_digest;
  };
  EXPECT_EQ(compute_digest({{"A"}, {"B"}}), compute_digest({{"B"}, {.reference = "A", .date = 1}}));
  EXPECT_NE(compute_digest({{"A"}}), compute_digest({{"A"}, {"B"}}));
  for (const auto& fields : std::vector<TransactionFields>{
           {"B"}, {.message_id = 2}, {.transaction_id = 1}, {.instruction_id = 1}, {.text = 1}})
    EXPECT_NE(compute_digest({{"A"}}), compute_digest({fields}));
}

TEST(MessageSummary, EqualSalariesAreAmbiguousSiblings) {
  const MessageSummary message = summarize_fields({{"A"}, {"B"}, {.reference = "C", .text = 1}});
  const PaymentTransaction transaction = create_transaction({"A"});
  EXPECT_TRUE(message.create_identity(transaction).is_ambiguous);
  EXPECT_FALSE(message.create_identity(create_transaction({.text = 1})).is_ambiguous);
  EXPECT_TRUE(message.contains_transaction(create_transaction({"B"})));
  EXPECT_FALSE(message.contains_transaction(create_transaction({"D"})));
  EXPECT_FALSE(message.contains_transaction(create_transaction({"C"})));
}

TEST(MessageSummary, CopiesWithAUniqueIdentifierHaveDigestsOfTheirOwn) {
  const std::vector<TransactionFields> transactions = {
      {"A", 1, 1}, {.reference = "B", .transaction_id = 1, .date = 1}, {"C", 1, 2}, {"D", 1, 3}};
  const MessageSummary message = summarize_fields(transactions);
  std::set<ShortDigest> digests;
  for (const TransactionFields& fields : transactions)
    digests.insert(message.create_identity(create_transaction(fields)).message_digest);
  EXPECT_EQ(digests.size(), 3);
}

TEST(ResendRules, UnpaidHoldIsALinkAndNoOriginal) {
  RecordedPayment hold = create_entry({"B"});
  hold.is_hold = true;
  const RecordedPayment attempt{create_transaction({})};
  const PaymentLinks links = find_links(attempt, std::array{&std::as_const(hold)});
  EXPECT_EQ(links.original, nullptr);
  EXPECT_EQ(links.unpaid_holds.size(), 1);
}

TEST(ResendRules, EqualTransactionIdsAreAReplayOnlyWithTheMessageIdOrAFlag) {
  const TransactionFields original{.transaction_id = 1};
  EXPECT_EQ(answer_resend(original, original), "replay");
  EXPECT_EQ(answer_resend(original, {.transaction_id = 1, .text = 1}), "AM05");
  EXPECT_EQ(answer_resend(original, {.transaction_id = 1, .date = 1}), "AM05");
  EXPECT_EQ(answer_resend(original, {.transaction_id = 1, .creditor = 1}), "AM05");
  EXPECT_EQ(answer_resend(original, {.message_id = 2, .transaction_id = 1, .is_flagged = true}), "replay");
  EXPECT_EQ(answer_resend(original, {.message_id = 2, .transaction_id = 1}), "AM05");
  EXPECT_EQ(answer_resend(original, {.message_id = 2, .transaction_id = 1, .text = 1}), "new");
  EXPECT_EQ(answer_resend(original, {.message_id = 2, .transaction_id = 1, .date = 1}), "new");
  const TransactionFields without_message_id{.message_id = 0, .transaction_id = 1};
  EXPECT_EQ(answer_resend(without_message_id, without_message_id), "AM05");
}

TEST(ResendRules, DifferentTransactionIdsNeedAnInstructionIdOrAFlaggedRerun) {
  EXPECT_EQ(answer_resend({.transaction_id = 1}, {.transaction_id = 2}), "new");
  EXPECT_EQ(answer_resend({.transaction_id = 1}, {.transaction_id = 2, .is_flagged = true}), "AM05");
  const TransactionFields original{.transaction_id = 1, .instruction_id = 1};
  EXPECT_EQ(answer_resend(original, {.transaction_id = 2, .instruction_id = 1}), "AM05");
  EXPECT_EQ(answer_resend(original, {.transaction_id = 2, .instruction_id = 1, .date = 1}), "new");
}

TEST(ResendRules, ReplayNeedsAnIdentifier) {
  EXPECT_EQ(answer_resend({}, {}), "AM05");
  EXPECT_EQ(answer_resend({}, {.text = 1}), "AM05");
  EXPECT_EQ(answer_resend({}, {.text = 1, .creditor = 1}), "new");
  EXPECT_EQ(answer_resend({.end_to_end_id = 1}, {.end_to_end_id = 1}), "replay");
  RecordedPayment ambiguous = create_entry({.end_to_end_id = 1});
  ambiguous.is_identified = false;
  EXPECT_FALSE(is_replay_of_original(create_entry({.reference = "B", .end_to_end_id = 1}, 2, 1), ambiguous));
}

TEST(ResendRules, PlaceholderMessageIdLinksOnlyEqualIdentifiers) {
  const TransactionFields original{.message_id = 9, .instruction_id = 1};
  EXPECT_EQ(answer_resend(original, original), "replay");
  EXPECT_EQ(answer_resend(original, {.message_id = 9, .instruction_id = 2}), "new");
  EXPECT_EQ(answer_resend(original, {.message_id = 9}), "AM05");
}

TEST(ResendRules, FlaggedPaymentStopsEveryLateOriginal) {
  const TransactionFields flagged{.end_to_end_id = 1, .is_flagged = true};
  EXPECT_EQ(answer_resend(flagged, {.message_id = 2, .end_to_end_id = 1}), "AM05");
  EXPECT_EQ(answer_resend(flagged, {.message_id = 2, .instruction_id = 1, .end_to_end_id = 1}), "AM05");
  EXPECT_EQ(answer_resend(flagged, {.message_id = 2, .end_to_end_id = 2}), "new");

  std::vector payments = {create_entry({.transaction_id = 1, .is_flagged = true})};
  payments.push_back(create_entry({.reference = "B", .message_id = 2, .transaction_id = 1}, 2, 1));
  EXPECT_EQ(find_original_index({.reference = "C", .message_id = 3, .transaction_id = 1}, payments), 1);
  EXPECT_EQ(find_original_index({.reference = "C", .message_id = 3, .transaction_id = 2}, payments), 0);
}

TEST(ResendRules, FlaggedResendOfARecordedPaymentStopsNoRecurringPayment) {
  const std::vector payments = {create_entry({}),
                                create_entry({.reference = "B", .message_id = 2, .is_flagged = true}, 2, 1)};
  EXPECT_EQ(find_original_index({.reference = "C", .message_id = 3}, payments), 0);
}

TEST(ResendRules, SettledAttemptPrecedesARejectedOneOfAnotherMessage) {
  std::vector payments = {create_entry({.transaction_id = 1}),
                          create_entry({.reference = "B", .message_id = 2, .transaction_id = 1}, 2)};
  payments[0].is_rejected = true;
  TransactionFields resend{.reference = "C", .message_id = 3, .transaction_id = 1, .is_flagged = true};
  EXPECT_EQ(find_original_index(resend, payments), 2);
  resend.message_id = 1;
  EXPECT_EQ(find_original_index(resend, payments), 1);
}

TEST(ResendRules, RecordOfAMarkerStopsResendsButNotItsOwnReference) {
  const MarkerRecord record{.reference = "A",
                            .ledger_reference = "A",
                            .keys = create_transaction({.transaction_id = 1}).keys,
                            .is_unflagged = true,
                            .is_origin = true};
  const std::vector<MarkerRecord> records = decode_marker_records(encode_fields(uint8_t{1}, record, 'x'));
  ASSERT_EQ(records.size(), 1);
  std::vector payments = {describe_marker_record(records[0], {1, 1})};
  const TransactionFields resend{.reference = "B", .transaction_id = 1};
  EXPECT_EQ(find_original_index(resend, payments), 1);
  payments.push_back(create_entry(resend, 2, 1));
  EXPECT_EQ(find_original_index({.transaction_id = 1}, payments), 0);
  EXPECT_TRUE(is_marker(Operation::open_account, format_first_marker_reference(1)));
  EXPECT_FALSE(is_marker(Operation::transfer, format_first_marker_reference(1)));
  EXPECT_FALSE(is_marker(Operation::open_account, "lemark-message/import"));
}

TransactionFields generate_fields(std::mt19937_64& random, std::string reference) {
  const auto draw_number = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  return {std::move(reference), 3 * draw_number(4), draw_number(3), draw_number(3),     draw_number(3),
          draw_number(2),       draw_number(2),     draw_number(2), draw_number(2) == 0};
}

TEST(ResendRules, MatchWithAFlagIsIndependentOfTheOrderOfArrival) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const TransactionFields original = generate_fields(random, "A");
    TransactionFields resend = generate_fields(random, "B");
    resend.is_flagged = true;
    ASSERT_EQ(find_original_index(resend, {create_entry(original)}),
              find_original_index(original, {create_entry(resend)}))
        << iteration;
  }
}

TEST(ResendRules, ProbesFindEveryMatch) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  size_t match_count = 0;
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const RecordedPayment payment = create_entry(generate_fields(random, "A"));
    const TransactionFields resend = generate_fields(random, "B");
    if (find_original_index(resend, {payment}) == 0) continue;
    ++match_count;
    const auto finds_payment = [&](const PaymentProbe& probe) {
      return probe.finds_transaction(payment.transaction);
    };
    ASSERT_TRUE(std::ranges::any_of(list_payment_probes(create_transaction(resend)), finds_payment))
        << iteration;
  }
  EXPECT_GT(match_count, 10'000);
}

}  // namespace
}  // namespace lemark
