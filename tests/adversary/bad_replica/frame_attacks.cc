// Forged frames. Each has the root of its own leaves and a proposal by the bad replica, so that only the
// check which the attack aims at can refuse it.

#include "adversary/bad_replica/bad_replica.h"
#include "common/compression.h"
#include "receipt/proposal.h"

namespace lemark::adversary {
namespace {

using FrameEdit = void (*)(const Interception&, FrameContent&);

// Returns the outgoing frame if it ends with a checkpoint and its first transfer settles.
SharedFrame find_settling_frame(Interception& interception) {
  const auto* delivery = interception.find_outgoing<FrameDelivery>();
  if (delivery == nullptr) return nullptr;
  SharedFrame frame = parse_frame(delivery->tail);
  const std::vector<TransferResult> results = decode_results(frame->results.get_view());
  const bool is_settling = !results.empty() && results[0].disposition == Disposition::appended &&
                           results[0].result.debtor_sequence != 0 && results[0].result.creditor_sequence != 0;
  return is_settling && frame->proposal ? frame : nullptr;
}

// The edit comes before the root is computed and signed.
Attack make_forgery(std::string_view name, AttackRole role, FrameEdit edit_frame) {
  return {name, role, [edit_frame](Interception& interception) {
            const SharedFrame frame = find_settling_frame(interception);
            auto tree =
                frame ? copy_tree_prefix(interception.components, frame->header.first_index) : std::nullopt;
            if (!tree) return false;
            FrameContent content = *frame;
            edit_frame(interception, content);
            interception.find_outgoing<FrameDelivery>()->tail =
                seal_forged_frame(interception, std::move(content), *tree)->encoded;
            return true;
          }};
}

// The edit is sent as it is.
Attack make_alteration(std::string_view name, AttackRole role, FrameEdit edit_frame) {
  return {name, role, [edit_frame](Interception& interception) {
            const SharedFrame frame = find_settling_frame(interception);
            if (!frame) return false;
            FrameContent content = *frame;
            edit_frame(interception, content);
            interception.find_outgoing<FrameDelivery>()->tail = encode_frame(content)->encoded;
            return true;
          }};
}

void edit_results(FrameContent& content, const std::function<void(std::vector<TransferResult>&)>& edit) {
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  edit(results);
  content.results = SharedBytes(encode_results(results));
}

// Raises the first transfer's amount, and signs the batch with the replica's key.
void replace_first_batch(const Interception& interception, FrameContent& content, bool keeps_member_key) {
  std::vector<SharedBatch> batches = decompress_batches(content.batches);
  const SharedBatch original = batches.front();
  std::vector<Transfer> transfers;
  for (const auto& [fields, payload, digest, condition] : original->items) {
    transfers.push_back({fields.operation, fields.reference, fields.created_at, fields.debtor_account,
                         fields.creditor_account, fields.amount_minor, fields.currency, payload});
  }
  ++transfers.front().amount_minor;
  const SigningKey key = load_own_key(interception.components);
  Bytes encoded =
      to_bytes(sign_batch(interception.components.runtime.get_origin(), original->member, key, transfers)
                   ->encoded.get_view());
  if (keeps_member_key) {
    std::ranges::copy(encode_fields(original->public_key, original->signature),
                      std::search(encoded.begin(), encoded.end(), key.get_public_key().begin(),
                                  key.get_public_key().end()));
  }
  batches.front() = parse_batch(SharedBytes(std::move(encoded)));
  content.batches = compress_batches(batches);
}

void alter_transfer(const Interception& interception, FrameContent& content) {
  replace_first_batch(interception, content, true);
}

void forge_transfer(const Interception& interception, FrameContent& content) {
  replace_first_batch(interception, content, false);
}

void repeat_transfers(const Interception& /*interception*/, FrameContent& content) {
  std::vector<SharedBatch> batches = decompress_batches(content.batches);
  batches.push_back(batches.front());
  content.batches = compress_batches(batches);
  edit_results(content, [&](auto& results) {
    for (size_t offset = 0; offset < batches.front()->items.size(); ++offset) {
      results.push_back(TransferResult(results[offset]));
    }
  });
}

void alter_outcome(const Interception& /*interception*/, FrameContent& content) {
  edit_results(content, [](auto& results) { results[0].result = {Outcome::insufficient_funds}; });
}

void forge_skip_mark(const Interception& /*interception*/, FrameContent& content) {
  edit_results(content, [](auto& results) { results[0] = {Disposition::too_old}; });
}

void alter_root(const Interception& interception, FrameContent& content) {
  content.proposal->checkpoint.root[0] ^= 1;
  content.proposal->signature = interception.sign_proposal(content.proposal->checkpoint);
}

// The replica makes itself the only governor, and signs that in the name of every governor.
void forge_governance(const Interception& interception, FrameContent& content) {
  const auto configuration = interception.components.ledger.get_configuration();
  const SigningKey key = load_own_key(interception.components);
  SignedProposal forged{start_proposal(*configuration)};
  forged.proposal.configuration.governors = {{"intruder", SigningKey(KeySeed{}).get_public_key()}};
  forged.proposal.configuration.governor_threshold = 1;
  for (const PartyRecord& governor : configuration->governors) add_signature(forged, governor.name, key);
  content.control_entries = {{EntryKind::governance, encode_fields(forged)}};
  content.batches = {};
  content.results = {};
}

void forge_configuration(const Interception& /*interception*/, FrameContent& content) {
  content.control_entries.push_back({EntryKind::configuration, to_bytes(to_byte_view("no receipt"))});
}

void forge_snapshot_digest(const Interception& interception, FrameContent& content) {
  const SnapshotId snapshot{content.header.get_previous_id(),
                            content.proposal->checkpoint.configuration_number};
  const Bytes statement = encode_snapshot_statement(interception.components.runtime.get_origin(), snapshot);
  const SnapshotAttestation attestation{snapshot, {interception.sign_statement(statement)}};
  content.control_entries.push_back({EntryKind::snapshot, encode_fields(attestation)});
}

void forge_term_start(const Interception& interception, FrameContent& content) {
  const ReplicaComponents& components = interception.components;
  const EntryId previous_id = content.header.get_previous_id();
  const Ballot ballot{
      ++content.header.term,
      components.runtime.get_self(),
      {previous_id, compute_root(components.ledger.get_tree().get_node_reader(), previous_id.index + 1),
       content.proposal->checkpoint.configuration_number}};
  const ElectionCertificate election{
      ballot, {interception.sign_statement(encode_vote_statement(components.runtime.get_origin(), ballot))}};
  content.control_entries = {{EntryKind::term_start, encode_fields(election)}};
}

void pad_nonce_entry(const Interception& /*interception*/, FrameContent& content) {
  content.control_entries.push_back({EntryKind::nonce, Bytes(4096, 'x')});
}

void advance_ledger_time(const Interception& /*interception*/, FrameContent& content) {
  content.header.ledger_time += Duration(std::chrono::hours(1)).count();
}

void rewind_ledger_time(const Interception& /*interception*/, FrameContent& content) {
  content.header.ledger_time -= Duration(std::chrono::hours(1)).count();
}

void shift_ledger_time(const Interception& /*interception*/, FrameContent& content) {
  ++content.header.ledger_time;
}

void inflate_batches(const Interception& /*interception*/, FrameContent& content) {
  static const SharedBytes compressed_zeros = compress_bytes(Bytes(4 * max_frame_batch_bytes), 1);
  content.batches = compressed_zeros;
}

// No root covers this certificate, and a follower that is up to date stores it without needing it.
void forge_embedded_certificate(const Interception& interception, FrameContent& content) {
  const Checkpoint checkpoint{{1, 1}};
  content.certificate = {checkpoint, {interception.cosign_checkpoint(checkpoint)}};
}

}  // namespace

std::vector<Attack> list_frame_attacks() {
  using enum AttackRole;
  return {make_forgery("alter_transfer", leader, alter_transfer),
          make_forgery("forge_transfer", leader, forge_transfer),
          make_forgery("repeat_transfers", leader, repeat_transfers),
          make_forgery("alter_outcome", leader, alter_outcome),
          make_forgery("forge_skip_mark", leader, forge_skip_mark),
          make_forgery("forge_governance", leader, forge_governance),
          make_forgery("forge_configuration", leader, forge_configuration),
          make_forgery("forge_snapshot_digest", leader, forge_snapshot_digest),
          make_forgery("pad_nonce_entry", leader, pad_nonce_entry),
          make_forgery("advance_ledger_time", leader, advance_ledger_time),
          make_forgery("rewind_ledger_time", leader, rewind_ledger_time),
          make_alteration("alter_root", leader, alter_root),
          make_alteration("inflate_batches", leader, inflate_batches),
          make_alteration("forge_embedded_certificate", leader, forge_embedded_certificate),
          make_forgery("forge_proposal", relay, shift_ledger_time),
          make_forgery("forge_term_start", relay, forge_term_start),
          make_alteration("alter_relayed_frame", relay, shift_ledger_time)};
}

}  // namespace lemark::adversary
