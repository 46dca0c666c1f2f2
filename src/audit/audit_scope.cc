#include "audit/audit_scope.h"

#include "audit/discarded_entries.h"
#include "audit/saved_result.h"
#include "audit/snapshot_directory.h"
#include "common/text.h"
#include "crypto/key_file.h"

namespace lemark {
namespace {

auto load_option_value(std::string_view option_name, const std::filesystem::path& directory,
                       const auto& load_value) {
  try {
    return load_value();
  } catch (const Error& error) {
    throw_error(error.get_code(), "{} {}: {}", option_name, directory.string(), error.what());
  }
}

void reject_discarded_snapshot(const ConfigurationHistory& configurations, const StoredSnapshot& snapshot) {
  const ConfigurationHistory& history = snapshot.get_configurations();
  if (history.is_drill() && history.get_latest().origin != configurations.get_latest().origin)
    throw_error(ErrorCode::permission_denied, "its snapshot is from a recovery DRILL");
  if (is_discarded_snapshot(configurations, snapshot)) {
    throw_error(ErrorCode::invalid_argument,
                "a disaster recovery has discarded its snapshot at {}; use an earlier one",
                format_transaction_id(snapshot.id.last_id));
  }
}

SharedStoredSnapshot load_snapshot_option(WorkerPool& pool, const ConfigurationHistory& configurations,
                                          std::string_view option_name,
                                          const std::filesystem::path& argument) {
  const auto directory = locate_snapshot_directory(argument);
  return load_option_value(option_name, argument, [&] {
    SharedStoredSnapshot snapshot = load_certified_snapshot(pool, configurations.get_genesis(), directory);
    reject_discarded_snapshot(configurations, *snapshot);
    return snapshot;
  });
}

PublicKey get_trusted_key(const ScopeOptions& options, const AuditScope& scope,
                          const Configuration& configuration) {
  if (options.signer_name.empty()) {
    if (!scope.key)
      throw_error(ErrorCode::invalid_argument, "--key or --signer must say whose result to trust");
    return scope.key->get_public_key();
  }
  const auto auditor = std::ranges::find(configuration.auditors, options.signer_name, &PartyRecord::name);
  if (auditor == configuration.auditors.end()) {
    throw_error(ErrorCode::invalid_argument, "--signer {} is not an auditor of configuration {}",
                quote_text(options.signer_name), configuration.number);
  }
  return auditor->public_key;
}

void resume_result(WorkerPool& pool, const ScopeOptions& options, const ConfigurationHistory& configurations,
                   AuditScope& scope) {
  const auto [result, snapshot] =
      load_audit_result(pool, options.resume_directory, configurations.get_genesis(),
                        get_trusted_key(options, scope, configurations.get_latest()));
  if (snapshot) reject_discarded_snapshot(configurations, *snapshot);
  scope.ranges.start = snapshot;
  scope.first_index = result.first_index;
  scope.required_checkpoints.push_back({options.resume_directory, result.checkpoint});
}

}  // namespace

AuditScope load_audit_scope(WorkerPool& pool, const ScopeOptions& options,
                            const ConfigurationHistory& configurations) {
  AuditScope scope;
  LedgerRanges& ranges = scope.ranges;
  if (!options.key_source.empty()) scope.key = load_signing_key(options.key_source, options.passphrase_path);
  if (!options.resume_directory.empty()) {
    load_option_value("--resume", options.resume_directory,
                      [&] { resume_result(pool, options, configurations, scope); });
  }
  if (!options.start_directory.empty()) {
    ranges.start = load_snapshot_option(pool, configurations, "--from-snapshot", options.start_directory);
    scope.first_index = ranges.get_indexes().first_index;
  }
  if (!options.end_directory.empty()) {
    ranges.end = load_snapshot_option(pool, configurations, "--to-snapshot", options.end_directory);
    const LogIndex audited_index = scope.required_checkpoints.empty()
                                       ? scope.first_index - 1
                                       : scope.required_checkpoints.front().checkpoint.id.index;
    if (ranges.end->id.last_id.index <= audited_index) {
      throw_error(ErrorCode::invalid_argument, "--to-snapshot is at index {}, expected one after {}",
                  ranges.end->id.last_id.index, audited_index);
    }
    scope.required_checkpoints.push_back({options.end_directory, ranges.end->get_checkpoint()});
  }
  for (const std::filesystem::path& directory : options.split_directories) {
    const SharedStoredSnapshot snapshot = load_snapshot_option(pool, configurations, "--split-at", directory);
    const LogIndex index = snapshot->id.last_id.index;
    if (!ranges.get_indexes().contains_index(index)) continue;
    scope.required_checkpoints.push_back({directory, snapshot->get_checkpoint()});
    if (index != ranges.get_indexes().last_index) ranges.splits[index] = snapshot;
  }
  if (!options.result_directory.empty()) prepare_result_directory(options.result_directory);
  return scope;
}

void save_audited_ledger(WorkerPool& pool, const ScopeOptions& options, const AuditScope& scope,
                         const AuditedLedger& ledger) {
  AuditResult result{compute_ledger_digest(ledger.history->get_genesis(), ledger.history->is_drill()),
                     scope.first_index, ledger.get_checkpoint(ledger.locate_checkpoint(ledger.commit_index))};
  if (ledger.attested_snapshot) result.snapshot = ledger.attested_snapshot->id;
  save_audit_result(pool, options.result_directory, {result, ledger.attested_snapshot}, scope.key.value());
}

}  // namespace lemark
