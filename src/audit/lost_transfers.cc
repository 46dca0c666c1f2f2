#include "audit/lost_transfers.h"

#include "audit/discarded_entries.h"
#include "audit/record_source.h"

namespace lemark {
namespace {

using MemberReference = std::pair<std::string, std::string>;
// With the leaf hash, since the sides of a fork can have equal IDs.
using LeafKey = std::pair<EntryId, Digest>;

MemberReference get_member_reference(const Leaf& leaf) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  return {std::string(fields.member), std::string(fields.reference)};
}

void visit_transfers(const AuditedLedger& ledger, const std::vector<std::filesystem::path>& archives,
                     LogIndex first_index, LogIndex last_index,
                     const std::function<void(const Leaf&, ByteView encoded)>& visit_leaf) {
  if (first_index > last_index) return;
  const size_t position = std::max<size_t>(ledger.locate_checkpoint(first_index), 1) - 1;
  const LedgerSource source{ledger.directory, archives, ledger.branch, ledger.get_checkpoint(position).id};
  read_ledger_frames(source, last_index, [&](const SharedFrame& frame) {
    if (frame->header.get_last_id().index < first_index) return;
    const LeafList leaves = build_frame_leaves(*frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset) {
      const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
      if (has_transfer_body(leaf.kind) && leaf.id.index >= first_index)
        visit_leaf(leaf, leaves.get_leaf(offset));
    }
  });
}

}  // namespace

Json list_lost_transfers(const ConfigurationHistory& history, const std::vector<AuditedLedger>& ledgers,
                         const std::vector<AuditedLedger>& archive_ledgers,
                         const std::vector<std::filesystem::path>& archives) {
  const auto get_progress = [&](const AuditedLedger& ledger) {
    return std::pair(count_common_recoveries(history, *ledger.history), ledger.commit_index);
  };
  const AuditedLedger* recovered = nullptr;
  for (const std::vector<AuditedLedger>* candidates : {&ledgers, &archive_ledgers}) {
    for (const AuditedLedger& ledger : *candidates) {
      if (recovered == nullptr || get_progress(ledger) > get_progress(*recovered)) recovered = &ledger;
    }
  }
  std::map<LeafKey, Json> transfers;
  std::map<MemberReference, std::vector<LeafKey>> keys_by_identity;
  LogIndex first_discarded_index = UINT64_MAX;
  for (const AuditedLedger& ledger : ledgers) {
    const auto tail = find_discarded_tail(history, ledger, recovered);
    if (!tail) continue;
    first_discarded_index = std::min(first_discarded_index, tail->first_index);
    // A later term may have replaced an uncommitted tail, and settled its transfers at lower indexes.
    first_discarded_index = std::min(first_discarded_index, ledger.commit_index + 1);
    const auto add_transfer = [&](const Leaf& leaf, ByteView encoded) {
      const LeafKey key{leaf.id, hash_leaf(encoded)};
      Json& transfer = transfers[key];
      if (transfer.is_null()) {
        transfer = describe_leaf(ledger.history->get_latest(), leaf);
        transfer["certified"] = false;
        transfer["resubmitted_as"] = nullptr;
        keys_by_identity[get_member_reference(leaf)].push_back(key);
      }
      if (leaf.id.index <= ledger.commit_index) transfer["certified"] = true;
    };
    visit_transfers(ledger, archives, tail->first_index, ledger.last_index, add_transfer);
  }
  const auto add_resubmission = [&](const Leaf& leaf, ByteView encoded) {
    const auto keys = keys_by_identity.find(get_member_reference(leaf));
    if (keys == keys_by_identity.end()) return;
    // The sides of a fork can share entries after their last common checkpoint.
    const LeafKey own_key{leaf.id, hash_leaf(encoded)};
    if (transfers.erase(own_key) > 0) {
      std::erase(keys->second, own_key);
      return;
    }
    for (const LeafKey& key : keys->second) {
      Json& resubmission = transfers[key]["resubmitted_as"];
      if (resubmission.is_null()) resubmission = format_transaction_id(leaf.id);
    }
  };
  if (transfers.empty()) return Json::array();
  const auto tail = find_discarded_tail(history, *recovered);
  const LogIndex last_kept_index =
      std::min(recovered->commit_index, tail ? tail->first_index - 1 : UINT64_MAX);
  visit_transfers(*recovered, archives, first_discarded_index, last_kept_index, add_resubmission);
  Json output = Json::array();
  for (auto& [key, transfer] : transfers) output.push_back(std::move(transfer));
  return output;
}

}  // namespace lemark
