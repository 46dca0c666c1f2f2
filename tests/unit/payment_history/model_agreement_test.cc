// The audit's model accepts every entry that execution appends, from whichever entry it starts.

#include <random>

#include "execution_model/memory_model.h"
#include "ledger/frame_check.h"
#include "ledger/message_marker.h"
#include "ledger/payment_hold.h"
#include "ledger/permanent_keys.h"
#include "unit/payment_history/ledger_pair.h"

namespace lemark {
namespace {

PaymentIdentity create_identity(ShortDigest value) {
  return {.message_digest = value, .fingerprints = {{FingerprintKind::values, value}}};
}

// Checks each committed frame against the whole model, and keeps the uses of its references.
class CheckedLedger {
 public:
  explicit CheckedLedger(FormatVersion version) { ledgers.version = version; }

  TransferResult send_transfer(TestTransfer transfer) {
    const std::vector batches{make_test_batch("bank01", {std::move(transfer)})};
    const FrameOutput output = ledgers.commit_batches(batches);
    if (output.entry_count == 0) return output.results.at(0);
    const KeyedLeaf leaf(parse_leaf(output.leaves.get_leaf(0)), ledgers.version,
                         list_signed_items(0, batches, output.results).at(0));
    execution_.append_uses(leaf, uses);
    execution_.check_leaf(leaf);
    model_.check_leaf(leaf);
    return output.results.at(0);
  }

  const Configuration genesis = make_genesis(3, 1'000'000, 100);
  LedgerPair ledgers{genesis, {}};
  std::vector<ReferenceUse> uses;

 private:
  MemoryModel model_{genesis};
  ExecutionModel execution_{genesis};
};

Disposition send_search_with_forged_term(FormatVersion version) {
  CheckedLedger ledger(version);
  const PaymentIdentity identity = create_identity(7);
  ledger.send_transfer({.reference = "zeroth"});
  ledger.send_transfer({.reference = "first", .condition = {true, identity}});
  const Term term(compute_flag_key("bank01", identity.fingerprints[0]).high);
  return ledger
      .send_transfer({.reference = "second", .condition = {true, create_identity(8), EntryId{term, 1}}})
      .disposition;
}

TEST(ModelAgreementTest, OnlyVersion4TakesAFingerprintForATerm) {
  EXPECT_EQ(send_search_with_forged_term(format_version_4), Disposition::appended);
  EXPECT_EQ(send_search_with_forged_term(format_version_5), Disposition::search_required);
}

TEST(ModelAgreementTest, SearchMayPrecedeAMarkerOfAnEarlierVersion) {
  Ledger ledger(make_genesis(3, 1'000'000, 100), 1);
  const auto create_leaf = [&](const SharedBatch& batch, LeafList& leaves, FormatVersion stated_version) {
    const FrameOutput output = ledger.execute_frame({.term = 1,
                                                     .ledger_time = test_time,
                                                     .batches = std::span(&batch, 1),
                                                     .salt_key = SaltKey{},
                                                     .version = format_version_4});
    leaves = output.leaves;
    return KeyedLeaf(parse_leaf(leaves.get_leaf(0)), stated_version, {batch.get(), batch->items.data()});
  };
  const SharedBatch payment = make_test_batch(
      "bank01", {{.reference = "payment", .condition = {true, create_identity(7), EntryId{1, 1}}}});
  const SharedBatch marker = make_test_batch(
      "bank01",
      {make_account_operation(Operation::open_account, format_first_marker_reference(5), "bank01")});
  LeafList payment_leaves;
  LeafList marker_leaves;
  ledger.execute_frame({.term = 1,
                        .ledger_time = test_time,
                        .batches = std::array{make_test_batch("bank01", {{.reference = "first"}})},
                        .salt_key = SaltKey{},
                        .version = format_version_4});
  KeyedLeaf payment_leaf = create_leaf(payment, payment_leaves, format_version_4);
  payment_leaf.id.index = 3;
  ledger.roll_back_to(1);
  for (const FormatVersion version : {guarded_format_version, format_version_4}) {
    ConditionModel model;
    std::vector<IdentityUse> uses;
    model.check_leaf(create_leaf(marker, marker_leaves, version), uses);
    ledger.roll_back_to(1);
    EXPECT_EQ(describe_failure([&] { model.check_leaf(payment_leaf, uses); }).empty(),
              version < format_version_4);
  }
}

TestTransfer draw_transfer(std::mt19937_64& random, const LedgerPair& ledgers) {
  constexpr std::array spellings{"{}", "{}", "{}", " {}", "lemark-message/held/0/{}"};
  TestTransfer transfer{
      .reference = fmt::format(fmt::runtime(spellings[random() % spellings.size()]), random() % 12),
      .created_at = ledgers.time - random() % 110 * one_second,
      .amount_minor = 1 + random() % 2};
  const EntryId last_id = ledgers.get_last_id();
  if (random() % 2 == 0 || last_id.index == 0) return transfer;
  transfer.condition = {true, create_identity(1 + random() % 20)};
  if (random() % 4 == 0) return transfer;
  transfer.condition.searched_id = last_id;
  if (random() % 3 == 0)
    transfer.condition.searched_id = {Term(random() % (last_id.term.get_number() + 2)),
                                      1 + random() % last_id.index};
  if (random() % 3 != 0)
    transfer.condition.duplicate_of = 1 + random() % transfer.condition.searched_id->index;
  return transfer;
}

// As an audit from a snapshot does, it knows only the records that are retained at `first_use`.
void check_later_uses(const std::vector<ReferenceUse>& uses,
                      std::vector<ReferenceUse>::const_iterator first_use,
                      const std::vector<ReferenceUse>& summaries) {
  ReferenceModel model;
  for (const ReferenceUse& summary : summaries) model.check_use(summary);
  std::for_each(first_use, uses.end(), [&](const ReferenceUse& use) { model.check_use(use); });
}

std::vector<ReferenceUse> list_retained_records(const Ledger& ledger) {
  std::vector<ReferenceUse> summaries;
  for (int number = 0; number < 12; ++number) {
    for (const std::string& reference :
         {fmt::format("{}", number), fmt::format("lemark-message/held/0/{}", number)}) {
      const ReferenceRecord* record = ledger.find_record(compute_identity_key("bank01", reference), {});
      if (record == nullptr || record->created_at < ledger.get_retention_horizon()) continue;
      summaries.push_back({.key = compute_name_key("bank01", reference),
                           .original_index = record->index,
                           .created_at = record->created_at});
    }
  }
  return summaries;
}

TEST(ModelAgreementTest, GeneratedHistoriesPassFromAnyStart) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    CheckedLedger ledger(format_version_4);
    std::map<size_t, std::vector<ReferenceUse>> summaries_by_offset;
    for (uint64_t step = 0; step < 200; ++step) {
      if (step == seed) ledger.ledgers.version = format_version_5;
      if (random() % 20 == 0) ++ledger.ledgers.term;
      ledger.ledgers.time += random() % 10 * one_second;
      ledger.send_transfer(draw_transfer(random, ledger.ledgers));
      if (step % 20 == 0)
        summaries_by_offset[ledger.uses.size()] = list_retained_records(ledger.ledgers.get_ledger());
    }
    for (const auto& [offset, summaries] : summaries_by_offset)
      check_later_uses(ledger.uses, ledger.uses.begin() + static_cast<ptrdiff_t>(offset), summaries);
  }
}

}  // namespace
}  // namespace lemark
