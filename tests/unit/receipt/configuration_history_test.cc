#include "receipt/configuration_history.h"

#include <sstream>

#include "common/codec.h"
#include "receipt/frozen_keys.h"
#include "receipt/proof_file.h"
#include "receipt/shortcut.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

class HistoryTest : public testing::Test {
 protected:
  Proposal start_next_proposal() const { return start_proposal(history_.get_latest()); }
  void append_signed(const SignedProposal& signed_proposal) {
    history_.append_link(make_test_link(history_.get_latest(), signed_proposal));
  }
  void change_configuration(const std::function<void(Configuration&)>& edit) {
    Proposal proposal = start_next_proposal();
    edit(proposal.configuration);
    append_signed(sign_test_proposal(proposal));
  }
  static ReplicaRecord make_learner(ReplicaId id) {
    ReplicaRecord learner = make_test_replica(id);
    learner.is_voter = false;
    return learner;
  }
  void replace_first_replica(ReplicaId new_id) {
    change_configuration([&](Configuration& next) { next.replicas.push_back(make_learner(new_id)); });
    change_configuration([](Configuration& next) {
      std::swap(next.replicas.front().is_voter, next.replicas.back().is_voter);
    });
    change_configuration([](Configuration& next) { next.replicas.erase(next.replicas.begin()); });
  }
  static std::string make_receipt(const Configuration& configuration, ReplicaSet signers,
                                  uint64_t tree_size = 11) {
    return make_test_receipt(configuration, signers, EntryKind::nonce, ByteView(), 5, tree_size);
  }

  const Configuration genesis_ = make_test_genesis(3, 2);
  ConfigurationHistory history_{genesis_};
};

TEST_F(HistoryTest, ReceiptsVerifyFromGenesisAfterEveryReplicaIsReplaced) {
  for (ReplicaId id = 3; id < 6; ++id) replace_first_replica(id);
  const ConfigurationHistory parsed =
      parse_configuration_history(genesis_, format_configuration_history(history_));
  EXPECT_EQ(parsed.get_latest().number, 9);
  EXPECT_EQ(parsed.get_latest().get_voters(), 0b111000);
  verify_receipt(parsed, make_receipt(genesis_, 0b011));
  verify_receipt(parsed, make_receipt(parsed.get_latest(), 0b110000));

  Configuration old_keys = genesis_;
  old_keys.number = 9;
  EXPECT_ERROR(verify_receipt(parsed, make_receipt(old_keys, 0b111)), bad_signature, "0 of 3 voters");
}

TEST_F(HistoryTest, RejectsAMissingLinkAndAReplay) {
  replace_first_replica(3);
  ConfigurationHistory other(genesis_);
  EXPECT_ERROR(other.append_link(history_.get_link(2)), not_found, "history ends at 0");
  other.append_page(1, history_.get_page(1));
  EXPECT_EQ(other.get_latest(), history_.get_latest());
  EXPECT_ERROR(other.append_link(history_.get_link(3)), invalid_argument, "under configuration 3");
  EXPECT_ERROR(append_signed(sign_test_proposal(start_proposal(genesis_))), invalid_argument,
               "current configuration is 3");
  Proposal other_branch = start_next_proposal();
  other_branch.base_digest[0] ^= 1;
  EXPECT_ERROR(append_signed(sign_test_proposal(other_branch)), invalid_argument, "not based on");
}

TEST_F(HistoryTest, NeedsEnoughDistinctGovernors) {
  const Proposal proposal = start_next_proposal();
  EXPECT_ERROR(append_signed(sign_test_proposal(proposal, {"governor1"})), permission_denied, "1 of the 2");
  EXPECT_ERROR(append_signed(sign_test_proposal(proposal, {"governor1", "auditor"})), permission_denied,
               "not a governor");
  SignedProposal repeated = sign_test_proposal(proposal, {"governor1"});
  repeated.signatures.push_back(repeated.signatures.front());
  EXPECT_ERROR(append_signed(repeated), bad_signature, "repeated");
  SignedProposal edited = sign_test_proposal(proposal);
  edited.proposal.configuration.governor_threshold = 1;
  EXPECT_ERROR(append_signed(edited), bad_signature, "does not verify");
  EXPECT_EQ(history_.get_latest().number, 0);
}

TEST_F(HistoryTest, AMemberCanOnlyFreezeItself) {
  EXPECT_ERROR(append_signed(sign_test_proposal(make_freeze_proposal(genesis_, "bank02"), {"bank01"})),
               permission_denied, "not a governor");
  Proposal freeze = make_freeze_proposal(genesis_, "bank01");
  Proposal extended = freeze;
  ++extended.configuration.members[0].debit_caps[0].amount_minor;
  EXPECT_ERROR(append_signed(sign_test_proposal(extended, {"bank01"})), permission_denied, "not a governor");
  append_signed(sign_test_proposal(freeze, {"bank01"}));
  EXPECT_TRUE(history_.get_latest().members[0].is_suspended);
  EXPECT_ERROR(append_signed(sign_test_proposal(start_next_proposal(), {"bank01"})), permission_denied,
               "not a governor");
}

TEST_F(HistoryTest, OnlyTheMembersOwnFreezeBarsItsKey) {
  const PublicKey key = genesis_.members[0].public_key;
  const auto make_resumption = [this] {
    Configuration next = start_next_proposal().configuration;
    next.members[0].is_suspended = false;
    return next;
  };
  append_signed(sign_test_proposal(make_freeze_proposal(genesis_, "bank01"), {"governor1", "governor2"}));
  EXPECT_FALSE(is_key_frozen(history_, key));
  reject_frozen_keys(history_, make_resumption());
  Proposal resumption = start_next_proposal();
  resumption.configuration = make_resumption();
  append_signed(sign_test_proposal(resumption, {"governor1", "governor2"}));

  append_signed(sign_test_proposal(make_freeze_proposal(history_.get_latest(), "bank01"), {"bank01"}));
  EXPECT_TRUE(is_key_frozen(history_, key));
  Configuration next = make_resumption();
  EXPECT_ERROR(reject_frozen_keys(history_, next), invalid_argument, "was frozen");
  next.members[0].public_key = make_test_key("rotated").get_public_key();
  reject_frozen_keys(history_, next);
}

TEST_F(HistoryTest, RejectsForbiddenTransitions) {
  replace_first_replica(3);
  ReplicaRecord reused_key = make_learner(4);
  reused_key.public_key = genesis_.replicas[0].public_key;
  const std::vector<std::pair<std::function<void(Configuration&)>, std::string>> cases = {
      {[](Configuration& next) { next.replicas.push_back(make_test_replica(4)); }, "join as a learner"},
      {[](Configuration& next) { next.replicas.pop_back(); }, "become a learner"},
      {[](Configuration& next) { next.replicas.push_back(make_learner(0)); }, "reuses the ID or key of r0"},
      {[&](Configuration& next) { next.replicas.push_back(reused_key); }, "reuses the ID or key of r0"},
      {[](Configuration& next) { next.replicas[0].public_key[0] ^= 1; }, "cannot change"},
      {[](Configuration& next) { next.members.pop_back(); }, "suspend it instead"},
      {[](Configuration& next) { next.currencies[0].minor_digits = 3; }, "currency EUR"},
      {[](Configuration& next) { next.origin = "another/ledger"; }, "not based on"},
      {[](Configuration& next) { next.governors.resize(1); }, "governor_threshold"},
  };
  for (const auto& test_case : cases)
    EXPECT_ERROR(change_configuration(test_case.first), invalid_argument, test_case.second);
}

TEST_F(HistoryTest, ReusesAnIdOnlyAfterAllHaveBeenUsed) {
  replace_first_replica(3);
  ReplicaRecord successor = make_learner(0);
  const auto add_successor = [&](Configuration& next) { next.replicas.push_back(successor); };
  change_configuration([](Configuration& next) {
    for (ReplicaId id = 4; id < max_replica_count - 1; ++id) next.replicas.push_back(make_learner(id));
  });
  successor.public_key = make_test_key("successor").get_public_key();
  EXPECT_ERROR(change_configuration(add_successor), invalid_argument, "only after all 64");
  change_configuration(
      [](Configuration& next) { next.replicas.push_back(make_learner(max_replica_count - 1)); });
  EXPECT_ERROR(change_configuration([](Configuration& next) { next.replicas.push_back(make_learner(0)); }),
               invalid_argument, "a key is never reused");
  EXPECT_TRUE(history_.list_reassigned_ids().empty());
  change_configuration(add_successor);
  EXPECT_EQ(history_.list_reassigned_ids(), (std::map<uint64_t, ReplicaSet>{{2, 0b1}}));
}

TEST_F(HistoryTest, ShortcutsProveConfigurationsInAnyOrder) {
  const auto change_caps = [&] {
    for (int count = 0; count < 10; ++count)
      change_configuration([](Configuration& next) { ++next.members[0].debit_caps[0].amount_minor; });
  };
  change_caps();
  replace_first_replica(3);
  for (const char* name : {"bank01", "bank02"})
    append_signed(sign_test_proposal(make_freeze_proposal(history_.get_latest(), name), {name}));
  change_caps();
  Proposal recovery = start_next_proposal();
  recovery.recovery = Checkpoint{{1, 100}, {}, history_.get_latest().number};
  recovery.configuration.replicas = {make_test_replica(9)};
  history_.append_link(format_recovery_link(sign_test_proposal(recovery)));
  change_caps();

  for (uint64_t first = 0; first <= history_.get_latest().number; ++first) {
    const uint64_t second = first * 7 % history_.get_latest().number;
    ConfigurationProofFormatter formatter;
    std::string text = formatter.format_header("test", history_);
    for (const uint64_t number : {first, second}) text += formatter.format_lines(history_, number);
    EXPECT_LE(std::ranges::count(text, '\n'), 9);
    std::istringstream input(text);
    ConfigurationHistory proved(genesis_);
    ProofFileReader(input, "test", proved).expect_end();
    for (const uint64_t number : {first, second}) {
      ASSERT_NE(proved.find_configuration(number), nullptr) << number;
      EXPECT_EQ(*proved.find_configuration(number), *history_.find_configuration(number));
    }
    EXPECT_EQ(proved.find_resume_checkpoint(25) != nullptr, std::max(first, second) > 25);
  }
}

TEST_F(HistoryTest, RejectsEveryEditOfAShortcut) {
  for (int count = 0; count < 3; ++count)
    change_configuration([](Configuration& next) { ++next.duplicate_window_seconds; });
  const Bytes shortcut = encode_shortcut(history_, 3, 0);
  for (size_t offset = 0; offset < shortcut.size(); ++offset) {
    Bytes edited = shortcut;
    edited[offset] ^= 1;
    ConfigurationHistory proved(genesis_);
    // An edit can turn one of the three signers into an unknown key, which a verifier ignores.
    if (describe_failure([&] { apply_shortcut(proved, edited); }).empty()) {
      EXPECT_EQ(proved.get_latest(), history_.get_latest()) << offset;
    }
  }
}

TEST_F(HistoryTest, ALongFileIsCheckedLinkByLink) {
  replace_first_replica(3);
  while (history_.get_latest().number < 300)
    change_configuration([](Configuration& next) { ++next.duplicate_window_seconds; });
  const std::string text = format_configuration_history(history_);
  EXPECT_EQ(format_configuration_history(parse_configuration_history(genesis_, text)), text);
  for (const uint64_t number : {100, 257, 300}) {
    const Configuration& base = *history_.find_configuration(number - 1);
    const auto parse_with_link = [&](const SignedProposal& proposal) {
      const std::string_view link = history_.get_link(number);
      return parse_configuration_history(
          genesis_, std::string(text).replace(text.find(link), link.size(), make_test_link(base, proposal)));
    };
    Proposal proposal = start_proposal(base);
    EXPECT_ERROR(parse_with_link(sign_test_proposal(proposal, {"governor1"})), permission_denied,
                 fmt::format("link to configuration {}:", number));
    proposal.configuration.replicas.push_back(make_learner(0));
    EXPECT_ERROR(parse_with_link(sign_test_proposal(proposal)), invalid_argument, "reuses the ID or key");
  }
}

TEST_F(HistoryTest, KeepsTheLinksBeforeATornOne) {
  replace_first_replica(3);
  const std::string text = format_configuration_history(history_);
  ConfigurationHistory loaded = history_.copy_prefix(1);
  EXPECT_THROW(loaded.append_file_text(text.substr(0, text.size() - 300)), Error);
  EXPECT_EQ(loaded.get_latest(), *history_.find_configuration(2));
}

TEST_F(HistoryTest, RecoveryDiscardsLaterCertificatesOfOldReplicas) {
  Proposal recovery = start_next_proposal();
  recovery.recovery = verify_receipt(history_, make_receipt(genesis_, 0b011)).certificate.checkpoint;
  EXPECT_ERROR(history_.append_link(format_recovery_link(sign_test_proposal(recovery))), invalid_argument,
               "keeps r0");
  recovery.configuration.replicas = {make_test_replica(3)};
  EXPECT_ERROR(history_.append_link(format_recovery_link(sign_test_proposal(recovery, {"governor1"}))),
               permission_denied, "1 of the 2");
  history_.append_link(format_recovery_link(sign_test_proposal(recovery)));

  const ConfigurationHistory parsed =
      parse_configuration_history(genesis_, format_configuration_history(history_));
  verify_receipt(parsed, make_receipt(genesis_, 0b011, 10));
  verify_receipt(parsed, make_receipt(genesis_, 0b011, 11));
  verify_receipt(parsed, make_receipt(parsed.get_latest(), 0b1000, 12));
  EXPECT_ERROR(verify_receipt(parsed, make_receipt(genesis_, 0b011, 12)), bad_signature, "discarded");
}

}  // namespace
}  // namespace lemark
