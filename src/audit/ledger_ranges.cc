#include "audit/ledger_ranges.h"

#include "audit/key_import_check.h"
#include "audit/snapshot_recomputation.h"

namespace lemark {
namespace {

// Checks what the entries of `range` state about those before it, which `ledger` has.
void check_earlier_statements(const AuditedLedger& range, AuditedLedger& ledger) {
  for (const auto& [checkpoint, signers] : range.earlier_certificates) {
    if (checkpoint.id.index < ledger.start_index || ledger.try_add_certificate(checkpoint, signers)) continue;
    ledger.problems.push_back({fmt::format("the stored certificate of {} is for another ledger",
                                           format_transaction_id(checkpoint.id))});
  }
  for (const SnapshotId& attested : range.earlier_attestations) {
    if (attested.last_id.index < ledger.start_index) continue;
    const std::string message = describe_failure([&] { check_snapshot_digest(ledger.snapshots, attested); });
    if (!message.empty()) ledger.problems.push_back({message});
  }
}

void append_range(AuditedLedger range, AuditedLedger& ledger) {
  ledger.problems = std::move(range.problems);
  check_earlier_statements(range, ledger);
  if (const auto [checkpoint, signers] = range.checkpoints.get_element(0); signers != 0)
    ledger.try_add_certificate(checkpoint, signers);
  ledger.checkpoints.append_elements(range.checkpoints, 1);
  ledger.snapshots.append_elements(range.snapshots, 1);
  ledger.transfer_indexes.append_elements(range.transfer_indexes, 0);
  ledger.key_imports.append_elements(range.key_imports, 0);
  ledger.attested_snapshot = std::move(range.attested_snapshot);
  ledger.history = std::move(range.history);
  ledger.branch = std::move(range.branch);
  ledger.terms = std::move(range.terms);
  ledger.resume_indexes = std::move(range.resume_indexes);
  ledger.elections.merge(range.elections);
  ledger.last_index = range.last_index;
  ledger.commit_index = std::max(ledger.commit_index, range.commit_index);
  ledger.transfer_count += range.transfer_count;
  ledger.snapshot_count += range.snapshot_count;
  ++ledger.range_count;
  append_new_findings(range.warnings, ledger.warnings);
  append_new_findings(range.damage, ledger.damage);
}

}  // namespace

AuditedLedger replay_ranges(const AuditContext& context, WorkerPool& range_pool,
                            const std::filesystem::path& directory, const LedgerRanges& ranges) {
  SnapshotsByIndex ends = ranges.splits;
  if (ranges.end) ends[ranges.end->id.last_id.index] = ranges.end;
  const auto start_replay = [&](const SharedStoredSnapshot& start) {
    return run_on_pool(range_pool, [&, start] { return replay_ledger(context, directory, start, ends); });
  };
  std::future<AuditedLedger> first_replay = start_replay(ranges.start);
  std::map<LogIndex, std::future<AuditedLedger>> later_replays;
  for (const auto& [index, snapshot] : ranges.splits) later_replays[index] = start_replay(snapshot);
  for (const auto& [index, replay] : later_replays) replay.wait();

  AuditedLedger ledger = first_replay.get();
  for (auto& [index, replay] : later_replays) {
    if (ledger.problems.empty() && ledger.get_last_checkpoint() == ranges.splits.at(index)->get_checkpoint())
      append_range(replay.get(), ledger);
  }
  if (ledger.problems.empty()) check_key_imports(context, ledger);
  return ledger;
}

}  // namespace lemark
