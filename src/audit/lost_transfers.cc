#include "audit/lost_transfers.h"

#include "audit/discarded_entries.h"
#include "audit/record_source.h"

namespace lemark {
namespace {

using MemberReference = std::pair<std::string, std::string>;

MemberReference get_member_reference(const Leaf& leaf) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  return {std::string(fields.member), std::string(fields.reference)};
}

void visit_transfers(const AuditedLedger& ledger, const std::vector<std::filesystem::path>& archives,
                     LogIndex first_index, LogIndex last_index,
                     const std::function<void(const Leaf&)>& visit_leaf) {
  if (first_index > last_index) return;
  const size_t position = std::max<size_t>(ledger.locate_checkpoint(first_index), 1) - 1;
  const LedgerSource source{ledger.directory, archives, ledger.branch, ledger.get_checkpoint(position).id};
  read_ledger_frames(source, last_index, [&](const SharedFrame& frame) {
    if (frame->header.get_last_id().index < first_index) return;
    const LeafList leaves = build_frame_leaves(*frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset) {
      const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
      if (has_transfer_body(leaf.kind) && leaf.id.index >= first_index) visit_leaf(leaf);
    }
  });
}

}  // namespace

Json list_lost_transfers(const ConfigurationHistory& history, const std::vector<AuditedLedger>& ledgers,
                         const std::vector<std::filesystem::path>& archives) {
  std::map<EntryId, Json> transfers;
  std::map<MemberReference, std::vector<EntryId>> ids_by_identity;
  const AuditedLedger* recovered = nullptr;
  LogIndex first_discarded_index = UINT64_MAX;
  for (const AuditedLedger& ledger : ledgers) {
    const auto tail = find_discarded_tail(history, ledger);
    if (!tail) {
      if (recovered == nullptr || ledger.commit_index > recovered->commit_index) recovered = &ledger;
      continue;
    }
    first_discarded_index = std::min(first_discarded_index, tail->first_index);
    // A later term may have replaced an uncommitted tail, and settled its transfers at lower indexes.
    first_discarded_index = std::min(first_discarded_index, ledger.commit_index + 1);
    const auto add_transfer = [&](const Leaf& leaf) {
      Json& transfer = transfers[leaf.id];
      if (transfer.is_null()) {
        transfer = describe_leaf(ledger.history->get_latest(), leaf);
        transfer["certified"] = false;
        transfer["resubmitted_as"] = nullptr;
        ids_by_identity[get_member_reference(leaf)].push_back(leaf.id);
      }
      if (leaf.id.index <= ledger.commit_index) transfer["certified"] = true;
    };
    visit_transfers(ledger, archives, tail->first_index, ledger.last_index, add_transfer);
  }
  const auto add_resubmission = [&](const Leaf& leaf) {
    const auto node = ids_by_identity.extract(get_member_reference(leaf));
    if (node.empty()) return;
    for (const EntryId id : node.mapped()) transfers[id]["resubmitted_as"] = format_transaction_id(leaf.id);
  };
  if (recovered != nullptr && !transfers.empty()) {
    visit_transfers(*recovered, archives, first_discarded_index, recovered->commit_index, add_resubmission);
  }
  Json output = Json::array();
  for (auto& [id, transfer] : transfers) output.push_back(std::move(transfer));
  return output;
}

}  // namespace lemark
