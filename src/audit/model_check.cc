#include "audit/model_check.h"

#include <numeric>

#include "common/varint.h"
#include "ledger/frame_check.h"
#include "ledger/key_import.h"
#include "receipt/entry_configurations.h"

namespace lemark {
namespace {

constexpr size_t group_leaf_count = 1024;
constexpr size_t max_task_count = 16;
// Each holds one partition of the references in memory.
constexpr size_t partition_thread_count = 4;

constexpr size_t prefetch_distance = 8;

using KeyedFrame = std::vector<KeyedLeaf>;

std::vector<KeyedFrame> parse_frame_leaves(const std::vector<ModelFrame>& frames) {
  std::vector<KeyedFrame> keyed_frames;
  for (const ModelFrame& frame : frames) {
    const LeafList& encoded = frame.leaves->leaves;
    std::vector<SignedItem> items =
        list_signed_items(frame.control_entry_count, frame.batches, decode_results(frame.results.get_view()));
    items.resize(encoded.size());
    KeyedFrame& leaves = keyed_frames.emplace_back();
    leaves.reserve(encoded.size());
    for (size_t offset = 0; offset < encoded.size(); ++offset)
      leaves.emplace_back(parse_leaf(encoded.get_leaf(offset)), frame.version, items[offset]);
    const TimeReport time_report = read_time_report(leaves.back());
    for (KeyedLeaf& leaf : leaves) leaf.time_report = time_report;
    leaves.back().is_resume_checkpoint = frame.is_resume_checkpoint;
  }
  return keyed_frames;
}

struct ModelUses {
  std::vector<ReferenceUse> references;
  std::vector<IdentityUse> identities;
};

ModelUses check_frames(ExecutionModel& model, ConditionModel& conditions,
                       const std::vector<KeyedFrame>& frames) {
  ModelUses uses;
  uses.references.reserve(2 * group_leaf_count);
  for (const KeyedFrame& leaves : frames) {
    for (size_t offset = 0; offset < leaves.size(); ++offset) {
      if (offset + prefetch_distance < leaves.size())
        model.prefetch_accounts(leaves[offset + prefetch_distance]);
      model.append_uses(leaves[offset], uses.references);
      conditions.check_leaf(leaves[offset], uses.identities);
      model.check_leaf(leaves[offset]);
    }
    model.finish_frame();
  }
  return uses;
}

TimeModel create_time_model(const LedgerTime& time) {
  const FinalityState& finality = time.finality;
  TimeModel model{time.ledger_time,
                  time.retention_horizon,
                  time.confirmed_time,
                  finality.is_active,
                  finality.final_horizon,
                  finality.expiry_horizon,
                  finality.running_time,
                  {},
                  finality.max_lost_created_at,
                  finality.awaits_resumption};
  for (const auto& [length, deadline] : finality.jumps) {
    if (length != 0) model.unproven_jumps.push_back({length, deadline});
  }
  return model;
}

}  // namespace

ModelCheck::ModelCheck(WorkerPool& pool, const Configuration& genesis, const SharedStoredSnapshot& start)
    : pool_(pool),
      model_(start ? start->get_configurations().get_latest() : genesis,
             start ? create_time_model(start->manifest.summary.time) : TimeModel{},
             {.examines_every_queue = false}) {
  if (!start) return;
  const ConfigurationHistory& history = start->get_configurations();
  for (uint64_t number = history.get_genesis().number + 1; number <= history.get_latest().number; ++number)
    model_.restore_configuration_start(find_configuration_start(history, number));
  tasks_.push_back(run_on_pool(account_thread_, [this, start] { restore_accounts(*start); }));
  tasks_.push_back(run_on_pool(reference_thread_, [this, start] { restore_references(*start); }));
}

void ModelCheck::restore_accounts(const StoredSnapshot& snapshot) {
  for (const TablePiece& piece : snapshot.manifest.table_pieces) {
    if (piece.end_index == 0) model_.restore_table_piece(snapshot.read_piece(piece.id));
  }
  for (const AccountGroupDescriptor& group : snapshot.manifest.account_groups) {
    const Bytes names = snapshot.read_piece(group.names);
    const Bytes balances = snapshot.read_piece(group.balances);
    ByteReader balance_reader(balances);
    for (ByteReader name_reader(names); !name_reader.get_remaining().empty();) {
      const auto [name, currency] = name_reader.read_value<AccountName>();
      model_.restore_account(name, currency,
                             {decode_zigzag(read_varint(balance_reader)), read_varint(balance_reader)});
    }
  }
}

void ModelCheck::restore_references(const StoredSnapshot& snapshot) {
  for (const RunDescriptor& run : snapshot.manifest.references.runs) {
    const Bytes records = snapshot.read_piece(run.records);
    for (ByteReader reader(records); !reader.get_remaining().empty();) {
      ReferenceUse summary;
      uint64_t content_tag = 0;
      reader.read_fields(summary.key, content_tag, summary.original_index, summary.created_at);
      if (summary.created_at >= snapshot.manifest.summary.time.get_final_horizon())
        references_.add_use(summary);
    }
  }
}

void ModelCheck::add_frame(const Frame& frame, std::span<const SharedBatch> batches,
                           SharedHashedLeaves leaves) {
  for (const ControlEntry& entry : frame.control_entries) {
    const std::optional<KeyImport> key_import = parse_key_import(entry);
    if (!key_import || !key_import->content.lacks_keys) continue;
    const LostKeyRange range{key_import->content.first_index, key_import->content.last_index};
    tasks_.push_back(
        run_on_pool(reference_thread_, [this, range] { references_.add_lost_key_range(range); }));
  }
  leaf_count_ += leaves->leaves.size();
  frames_.push_back({std::move(leaves),
                     frame.version,
                     frame.control_entries.size(),
                     {batches.begin(), batches.end()},
                     frame.results,
                     frame.has_resume_checkpoint()});
  if (leaf_count_ >= group_leaf_count) start_group();
  while (tasks_.size() > max_task_count) finish_oldest_task();
}

void ModelCheck::start_group() {
  leaf_count_ = 0;
  auto leaves = run_on_pool(pool_, [frames = frames_] { return parse_frame_leaves(frames); });
  // The parsed leaves point into `frames`.
  auto uses = run_on_pool(account_thread_,
                          [this, frames = std::exchange(frames_, {}), leaves = std::move(leaves)]() mutable {
                            return check_frames(model_, conditions_, leaves.get());
                          });
  tasks_.push_back(run_on_pool(reference_thread_, [this, uses = std::move(uses)]() mutable {
    const ModelUses group_uses = uses.get();
    for (const ReferenceUse& use : group_uses.references) references_.add_use(use);
    for (const IdentityUse& use : group_uses.identities) identities_.add_use(use);
  }));
}

void ModelCheck::finish_oldest_task() {
  std::future<void> task = std::move(tasks_.front());
  tasks_.pop_front();
  task.get();
}

void ModelCheck::finish_check() {
  start_group();
  while (!tasks_.empty()) finish_oldest_task();
  std::array<size_t, ModelPartitions<ReferenceModel>::partition_count> numbers{};
  std::iota(numbers.begin(), numbers.end(), 0);
  std::mutex mutex;
  std::optional<ModelViolation> first_violation;
  WorkerPool pool(partition_thread_count);
  visit_on_pool(pool, numbers, [&](size_t number) {
    try {
      references_.check_partition(number);
      identities_.check_partition(number);
    } catch (const ModelViolation& violation) {
      const std::lock_guard lock(mutex);
      if (!first_violation || violation.get_index() < first_violation->get_index())
        first_violation = violation;
    }
  });
  if (first_violation) throw ModelViolation(*first_violation);
}

}  // namespace lemark
