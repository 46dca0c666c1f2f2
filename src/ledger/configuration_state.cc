#include "ledger/configuration_state.h"

#include "common/codec.h"
#include "ledger/ledger.h"
#include "receipt/frozen_keys.h"

namespace lemark {
namespace {

constexpr size_t nonce_entry_bytes = sizeof(ReplicaId) + sizeof(uint64_t);

SharedConfigurationState append_link(const ConfigurationState& state, std::string_view link) {
  ConfigurationHistory history = state.history;
  // A restored history has no expects_drill. DisasterRecovery refuses the frame of an unexpected drill.
  history.append_link(link, /*accepts_drill=*/true);
  return make_configuration_state(std::move(history), state.frozen_keys);
}

void check_rules_version(const Configuration& configuration) {
  if (configuration.rules_version > max_rules_version) {
    throw_error(
        ErrorCode::invalid_argument,
        "configuration {} needs rules_version {}, but this program implements up to {}; upgrade it first",
        configuration.number, configuration.rules_version, max_rules_version);
  }
}

SharedConfigurationState apply_recovery(const ConfigurationState& state, const SignedProposal& recovery,
                                        EntryId id, const MerkleTree& tree) {
  const Checkpoint& resume = *recovery.proposal.find_resume_checkpoint();
  if (resume.get_tree_size() != tree.get_size() || resume.id.term >= id.term ||
      resume.root != compute_root(tree.get_node_reader(), tree.get_size())) {
    throw_error(ErrorCode::invalid_argument,
                "the frame of the recovery does not follow its resume_checkpoint {}",
                format_transaction_id(resume.id));
  }
  check_rules_version(recovery.proposal.configuration);
  return append_link(state, format_recovery_link(recovery));
}

SharedConfigurationState apply_governance_entry(const ConfigurationState& state, const Leaf& leaf,
                                                const MerkleTree& tree) {
  auto signed_proposal = decode_value<SignedProposal>(std::get<ByteView>(leaf.body));
  if (signed_proposal.proposal.find_resume_checkpoint() != nullptr)
    return apply_recovery(state, signed_proposal, leaf.id, tree);
  auto next_state = std::make_shared<ConfigurationState>(state);
  if (const MemberRecord* member = verify_suspended_freeze(state.configuration, signed_proposal)) {
    if (state.pending || state.has_frozen_key(member->public_key))
      throw_error(ErrorCode::invalid_argument, "the key of {} is frozen, or a change is pending",
                  member->name);
    next_state->frozen_keys.push_back(member->public_key);
    return next_state;
  }
  validate_governance(state, signed_proposal);
  next_state->pending = PendingChange{std::move(signed_proposal.proposal.configuration), leaf.id.index, {}};
  append_leaf(leaf, next_state->pending->leaf);
  return next_state;
}

// The entry's body is the receipt of the pending governance entry, under a joint certificate.
SharedConfigurationState apply_configuration_entry(const ConfigurationState& state, std::string_view link) {
  if (!state.pending) throw_error(ErrorCode::invalid_argument, "no configuration change is pending");
  const VerifiedReceipt receipt = verify_receipt(state.history, link);
  if (receipt.leaf != state.pending->leaf) {
    throw_error(ErrorCode::invalid_argument, "the receipt is not for the governance entry at index {}",
                state.pending->index);
  }
  const ReplicaSet signers = collect_replicas(receipt.certificate.signatures);
  if (!contains_majority(signers, state.pending->next_configuration.get_voters())) {
    throw_error(ErrorCode::invalid_argument,
                "the certificate lacks a majority of the voters of configuration {}",
                state.pending->next_configuration.number);
  }
  return append_link(state, link);
}

SharedConfigurationState apply_control_entry(const SharedConfigurationState& state, const Leaf& leaf,
                                             const MerkleTree& tree) {
  switch (leaf.kind) {
    case EntryKind::term_start:
    case EntryKind::key_import:
      return state;
    case EntryKind::nonce:
      // No signature covers the body, so a larger one would let a leader commit content of its choice.
      if (const size_t size = std::get<ByteView>(leaf.body).size(); size != nonce_entry_bytes) {
        throw_error(ErrorCode::invalid_argument, "the nonce entry has {} bytes, expected {}", size,
                    nonce_entry_bytes);
      }
      return state;
    case EntryKind::snapshot:
      // The configuration entry needs the tree nodes of its governance entry, which a snapshot lacks.
      if (state->pending) throw_error(ErrorCode::invalid_argument, "a configuration change is pending");
      return state;
    case EntryKind::governance:
      return apply_governance_entry(*state, leaf, tree);
    case EntryKind::configuration:
      return apply_configuration_entry(*state, to_string_view(std::get<ByteView>(leaf.body)));
    default:
      throw_error(ErrorCode::invalid_argument, "unsupported kind {}", static_cast<int>(leaf.kind));
  }
}

}  // namespace

SharedConfigurationState make_configuration_state(ConfigurationHistory history,
                                                  std::vector<PublicKey> frozen_keys) {
  check_rules_version(history.get_latest());
  Configuration configuration = history.get_latest();
  return std::make_shared<const ConfigurationState>(
      ConfigurationState{std::move(configuration), std::move(history), std::nullopt, std::move(frozen_keys)});
}

void verify_configuration_state(const Configuration& genesis, const ConfigurationState& state) {
  ConfigurationHistory history(genesis);
  for (uint64_t number = 1; state.history.find_configuration(number) != nullptr; ++number) {
    history.append_link(state.history.get_link(number));
  }
  if (encode_fields(*make_configuration_state(std::move(history))) != encode_fields(state)) {
    throw_error(ErrorCode::bad_signature, "configuration {} does not follow from genesis",
                state.configuration.number);
  }
}

void validate_governance(const ConfigurationState& state, const SignedProposal& signed_proposal) {
  if (state.pending) {
    throw_error(ErrorCode::unavailable, "the change to configuration {} is still pending",
                state.pending->next_configuration.number);
  }
  if (signed_proposal.proposal.find_resume_checkpoint() != nullptr) {
    throw_error(ErrorCode::invalid_argument, "a recovery proposal cannot be submitted to a running ledger");
  }
  validate_proposal_base(state.configuration, signed_proposal.proposal);
  verify_proposal_signatures(state.configuration, signed_proposal);
  state.history.validate_proposal(signed_proposal.proposal);
  check_rules_version(signed_proposal.proposal.configuration);
  for (const MemberRecord& member : signed_proposal.proposal.configuration.members) {
    if (!member.is_suspended && state.has_frozen_key(member.public_key))
      throw create_frozen_key_error(member);
  }
}

SharedConfigurationState apply_control_entries(const SharedConfigurationState& state, const FrameInput& input,
                                               const MerkleTree& tree) {
  SharedConfigurationState next_state = state;
  EntryId id{input.term, tree.get_size()};
  for (const ControlEntry& entry : input.control_entries) {
    try {
      auto entry_state =
          apply_control_entry(next_state, {entry.kind, id, input.ledger_time, ByteView(entry.body)}, tree);
      // Elections compare checkpoints, so the quorum may change only at one, and by one step.
      if (entry_state != next_state && (next_state != state || !input.ends_with_checkpoint)) {
        throw_error(ErrorCode::invalid_argument,
                    "a frame may change the configuration once, and only with a checkpoint");
      }
      next_state = std::move(entry_state);
    } catch (const Error& error) {
      throw_error(ErrorCode::invalid_argument, "control entry {}: {}", format_transaction_id(id),
                  error.what());
    }
    ++id.index;
  }
  // A receipt verifier counts only the old voters, who cannot commit a transfer alone during a change.
  if (next_state->pending && !input.batches.empty()) {
    throw_error(ErrorCode::invalid_argument,
                "the frame has transfers while the change to configuration {} is pending",
                next_state->pending->next_configuration.number);
  }
  return next_state;
}

std::vector<std::string_view> list_resumed_members(const Configuration& previous, const Configuration& next) {
  std::vector<std::string_view> names;
  for (const MemberRecord& member : next.members) {
    const MemberRecord* record = previous.find_member(member.name);
    if (!member.is_suspended && (record == nullptr || record->is_suspended)) names.push_back(member.name);
  }
  return names;
}

uint64_t get_debit_cap(const Configuration& configuration, std::string_view name, std::string_view currency) {
  const MemberRecord* member = configuration.find_member(name);
  if (member == nullptr) return 0;
  for (const DebitCap& cap : member->debit_caps) {
    if (cap.currency == currency) return cap.amount_minor;
  }
  return 0;
}

bool is_batch_authorized(const Configuration& configuration, const SignedBatch& batch) {
  const MemberRecord* member = configuration.find_member(batch.member);
  return member != nullptr && !member->is_suspended && member->public_key == batch.public_key &&
         batch.rules_version <= configuration.rules_version;
}

}  // namespace lemark
