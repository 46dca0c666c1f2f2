#include "tools/recovery/salvage.h"

#include <thread>

#include "common/error.h"
#include "receipt/merkle.h"
#include "tools/audit/discarded_entries.h"
#include "tools/audit/ledger_replay.h"
#include "tools/audit/record_source.h"

namespace lemark {
namespace {

// An unsigned tail has the term of the checkpoint before it, since a term starts with a checkpoint.
EntryId get_last_id(const AuditedLedger& ledger) {
  return {ledger.checkpoints.back().checkpoint.id.term, ledger.last_index};
}

void check_branch(const AuditedLedger& selected, const AuditedLedger& other,
                  std::vector<std::string>& warnings) {
  if (const auto tail = find_discarded_tail(*selected.history, other))
    return warnings.push_back(describe_discarded_tail(*tail, other));
  LogIndex common_index = 0;
  for (const auto& [checkpoint, signers] : other.checkpoints) {
    if (selected.holds_checkpoint(checkpoint)) {
      common_index = checkpoint.id.index;
    } else if (signers != 0) {
      throw_error(ErrorCode::corrupt_data,
                  "{} lacks the certified checkpoint {} of {}; `lemark audit` explains the difference",
                  selected.directory.string(), format_transaction_id(checkpoint.id),
                  other.directory.string());
    }
  }
  const size_t next_position = selected.locate_checkpoint(other.last_index);
  const bool is_prefix =
      next_position == selected.checkpoints.size()
          ? get_last_id(other).term == get_last_id(selected).term
          : selected.checkpoints[next_position].checkpoint.id.term == get_last_id(other).term;
  if (other.last_index > common_index && !is_prefix) {
    warnings.push_back(fmt::format("{}: entries {} to {} are left out, because a later term replaced them",
                                   other.directory.string(), common_index + 1, other.last_index));
  }
}

// Appends frames to a new log, and tracks the root.
class LogCopy {
 public:
  LogCopy(const Configuration& genesis, const std::filesystem::path& data_directory,
          const LogStoreOptions& log_options)
      : store_(get_posix_file_system(), data_directory / "log", log_options) {
    store_.replay_records(1, [](const LogRecord& /*record*/) { return false; });
    tree_.append_leaf_hash(hash_leaf(encode_genesis_leaf(compute_configuration_digest(genesis))));
  }

  void append_frame(const SharedFrame& frame) {
    hash_frame(*frame);
    store_.append_record(frame);
    last_frame_ = frame;
  }

  Checkpoint close_log(uint64_t configuration_number) {
    // The source may be the output of an earlier attempt.
    if (!last_frame_->proposal || last_frame_->proposal->signature != Signature{}) {
      const FrameHeader& last = last_frame_->header;
      // The later time makes the checkpoint differ from any that the old leader appended at this index.
      FrameContent content{.header = {last.term, last.term, tree_.get_size(), 1, last.ledger_time + 1},
                           .proposal = CheckpointProposal{},
                           .results = SharedBytes(encode_results({}))};
      content.proposal->checkpoint.id = content.header.get_last_id();
      hash_frame(*encode_frame(content));
      content.proposal->checkpoint.root = compute_root(tree_.get_node_reader(), tree_.get_size());
      content.proposal->checkpoint.configuration_number = configuration_number;
      last_frame_ = encode_frame(content);
      store_.append_record(last_frame_);
    }
    store_.sync_records();
    return last_frame_->proposal->checkpoint;
  }

 private:
  void hash_frame(const Frame& frame) {
    tree_.prune_below(tree_.get_size());
    const LeafList leaves = build_frame_leaves(frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset)
      tree_.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  }

  LogStore store_;
  MerkleTree tree_;
  SharedFrame last_frame_;
};

}  // namespace

SalvagedLedger select_ledger(const ConfigurationHistory& known_configurations,
                             const std::vector<std::filesystem::path>& sources, bool allow_damage) {
  WorkerPool pool(std::thread::hardware_concurrency());
  std::atomic<uint64_t> audited_bytes = 0;
  // The sealed segments of every source fill the gaps of every other.
  const AuditContext context{known_configurations.get_genesis(), sources, pool, audited_bytes,
                             list_recoveries(known_configurations)};
  std::vector<AuditedLedger> ledgers;
  std::vector<std::string> warnings;
  for (const std::filesystem::path& source : sources) {
    const AuditedLedger& ledger = ledgers.emplace_back(replay_ledger(context, source));
    for (const Finding& warning : ledger.warnings)
      warnings.push_back(fmt::format("{}: {}", source.string(), warning.message));
    if (ledger.problems.empty()) continue;
    warnings.push_back(fmt::format("{} is usable only through index {}: {}", source.string(),
                                   ledger.last_index, ledger.problems.front().message));
    if (!allow_damage)
      throw_error(ErrorCode::corrupt_data, "{}; add the missing sources, or pass --allow-damage",
                  warnings.back());
  }
  const ConfigurationHistory& history = select_current_configurations(known_configurations, ledgers);
  const auto get_progress = [&](const AuditedLedger& ledger) {
    return std::pair(count_common_recoveries(history, *ledger.history), get_last_id(ledger));
  };
  const AuditedLedger& selected = *std::ranges::max_element(ledgers, {}, get_progress);
  if (get_progress(selected).first < list_recoveries(history).size()) {
    warnings.push_back(
        fmt::format("no source holds the earlier recovery from {}, so it is discarded with all later entries",
                    format_transaction_id(list_recoveries(history).back().resume_id)));
  }
  if (selected.last_index == 0) throw_error(ErrorCode::not_found, "the sources hold no entry");
  if (selected.history->get_latest().number != selected.checkpoints.back().checkpoint.configuration_number) {
    throw_error(ErrorCode::corrupt_data, "{} is damaged next to a configuration change; leave it out",
                selected.directory.string());
  }
  const std::vector<Recovery> recoveries = list_recoveries(*selected.history);
  LogIndex certified_index = recoveries.empty() ? 0 : recoveries.back().resume_id.index;
  for (const AuditedLedger& other : ledgers) {
    check_branch(selected, other, warnings);
    for (const auto& [checkpoint, signers] : other.checkpoints) {
      if (signers != 0 && selected.holds_checkpoint(checkpoint))
        certified_index = std::max(certified_index, checkpoint.id.index);
    }
  }
  return {{selected.directory, sources, context.known_recoveries},
          *selected.history,
          std::move(warnings),
          selected.last_index,
          certified_index};
}

void copy_ledger(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
                 Proposal& proposal, const LogStoreOptions& log_options) {
  LogCopy copy(ledger.history.get_genesis(), data_directory, log_options);
  read_ledger_frames(ledger.source, ledger.last_index,
                     [&](const SharedFrame& frame) { copy.append_frame(frame); });
  const Checkpoint resume = copy.close_log(ledger.history.get_latest().number);
  proposal.recovery = resume;
  if (ledger.certified_index + 1 < resume.id.index)
    proposal.recovery = UncertifiedRecovery{resume, ledger.certified_index};
}

}  // namespace lemark
