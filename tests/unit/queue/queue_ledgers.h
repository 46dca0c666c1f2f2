#pragma once

#include <gtest/gtest.h>

#include "common/codec.h"
#include "execution_model/execution_model.h"
#include "ledger/frame_check.h"
#include "snapshot/snapshot_store.h"
#include "testing/simulated_file_system.h"
#include "testing/test_history.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {

inline Configuration make_queue_genesis(size_t member_count, uint64_t debit_cap_minor) {
  Configuration genesis = make_genesis(member_count, debit_cap_minor, /*window_seconds=*/20);
  genesis.rules_version = queue_rules_version;
  return genesis;
}

// Commits each frame on three ledgers and both modes of the execution model, which must all agree. The leader
// also executes frames that it rolls back. The follower checks the encoded frames, and restarts from its
// snapshots. The third ledger puts each batch in a frame of its own.
class QueueLedgers {
 public:
  explicit QueueLedgers(const Configuration& genesis, const ExecutionLimits& limits = {},
                        FormatVersion initial_version = max_format_version)
      : version(initial_version),
        limits_(limits),
        leader_(genesis, 1),
        follower_(genesis, 2),
        splitter_(genesis, 3),
        model_(genesis, {},
               {limits.open_payment_count, limits.scheduler_step_count, limits.netting_candidate_count}),
        audit_model_(genesis, {},
                     {limits.open_payment_count, limits.scheduler_step_count, limits.netting_candidate_count,
                      /*examines_every_queue=*/false}) {
    for (Ledger* ledger : {&leader_, &follower_, &splitter_}) ledger->set_limits(limits);
  }

  const Ledger& get_ledger() const { return leader_; }
  Ledger& get_follower() { return follower_; }
  // Every committed leaf from index 1 on.
  const std::vector<Leaf>& get_leaves() const { return leaves_; }
  const SharedFrame& get_last_frame() const { return last_frame_; }

  FrameOutput commit_batches(const std::vector<SharedBatch>& batches, bool ends_with_checkpoint = true) {
    return commit_frame(make_input({}, batches, ends_with_checkpoint));
  }

  // Calls `read_state` while the frame is uncommitted.
  void roll_back_frame(const std::vector<SharedBatch>& batches, const std::function<void()>& read_state) {
    FrameInput input = make_input({}, batches, true);
    input.ledger_time += 3 * one_second;
    const LogIndex first_index = leader_.execute_frame(input).first_index;
    read_state();
    leader_.roll_back_to(first_index - 1);
  }

  void restart_follower() {
    const ControlEntry marker{EntryKind::snapshot, encode_snapshot_marker(format_version_4)};
    commit_frame(make_input({&marker, 1}, {}, true));
    const BuiltSnapshot built = follower_store_.build_snapshot({}, follower_.take_deltas().at(0));
    EXPECT_EQ(leader_store_.build_snapshot({}, leader_.take_deltas().at(0)).snapshot->id, built.snapshot->id);
    LoadedSnapshot loaded = follower_store_.load_snapshot(built.snapshot, leaves_.size());
    follower_ = std::move(loaded.ledger);
    follower_.set_limits(limits_);
    follower_store_.reset_builder(std::move(loaded.builder_state));
  }

  // A checkpoint lies between the two entries of the change.
  void change_configuration(const std::function<void(Configuration&)>& edit_configuration) {
    const Configuration base = *leader_.get_configuration();
    Proposal proposal = start_proposal(base);
    edit_configuration(proposal.configuration);
    commit_control_entry({EntryKind::governance, encode_fields(sign_test_proposal(proposal))});
    commit_batches({});
    const PendingChange& pending = leader_.get_configuration_state()->pending.value();
    ReceiptRange range{.first_index = pending.index};
    range.leaves.append_encoded(pending.leaf);
    range.range_proof =
        build_range_proof(leader_.get_tree().get_node_reader(), pending.index, 1, leaves_.size() + 1);
    range.certificate = std::make_shared<const CommitCertificate>(
        make_test_certificate(compute_checkpoint(leader_, leaves_.back().id), base.get_voters()));
    commit_control_entry(
        {EntryKind::configuration, to_bytes(to_byte_view(format_receipt(base, range, pending.index)))});
  }

  // A disaster recovery that loses no entry.
  void recover_ledger() {
    FrameInput input = make_input({}, {}, true);
    input.is_resume_checkpoint = true;
    commit_frame(input);
    Proposal proposal = start_proposal(*leader_.get_configuration());
    proposal.configuration.replicas = {make_test_replica(proposal.configuration.replicas.back().id + 1)};
    proposal.recovery = compute_checkpoint(leader_, leaves_.back().id);
    ++term_;
    commit_control_entry({EntryKind::governance, encode_fields(sign_test_proposal(proposal))});
  }

  Timestamp time = test_time;  // Of the next frame.
  Timestamp clock_time = 0;    // Of its TimeReport.
  FormatVersion version;

 private:
  FrameInput make_input(std::span<const ControlEntry> entries, std::span<const SharedBatch> batches,
                        bool ends_with_checkpoint) const {
    return {.term = term_,
            .ledger_time = time,
            .control_entries = entries,
            .batches = batches,
            .ends_with_checkpoint = ends_with_checkpoint,
            .salt_key = SaltKey{},
            .version = version,
            .time_report = {clock_time}};
  }

  void commit_control_entry(const ControlEntry& entry) { commit_frame(make_input({&entry, 1}, {}, true)); }

  FrameOutput commit_frame(const FrameInput& input) {
    FrameOutput output = leader_.execute_frame(input);
    if (output.entry_count == 0) return output;
    const EntryId last_id{term_, output.first_index + output.entry_count - 1};
    FrameContent content = make_frame_content(input, output);
    content.results = SharedBytes(encode_results(output.results));
    if (content.proposal)
      content.proposal = {compute_checkpoint(leader_, last_id),
                          {input.is_resume_checkpoint ? uint8_t{0} : uint8_t{1}}};
    last_frame_ = parse_frame(encode_frame(content)->encoded);
    reexecute_frame(follower_, *last_frame_, {{input.batches.begin(), input.batches.end()}});

    for (const SharedBatch& batch : input.batches)
      splitter_.execute_frame(make_input({}, {&batch, 1}, false));
    FrameInput last_part = input;
    last_part.batches = {};
    splitter_.execute_frame(last_part);
    EXPECT_EQ(compute_checkpoint(splitter_, last_id), compute_checkpoint(leader_, last_id));
    for (Ledger* ledger : {&leader_, &follower_, &splitter_}) ledger->commit_through(last_id.index);

    std::vector<SignedItem> items =
        list_signed_items(input.control_entries.size(), input.batches, output.results);
    items.resize(output.entry_count);
    const LeafList& encoded = encoded_leaves_.emplace_back(output.leaves);
    for (size_t offset = 0; offset < encoded.size(); ++offset) {
      KeyedLeaf leaf(leaves_.emplace_back(parse_leaf(encoded.get_leaf(offset))), version, items[offset]);
      leaf.is_resume_checkpoint = input.is_resume_checkpoint;
      leaf.time_report = read_time_report(parse_leaf(encoded.get_leaf(encoded.size() - 1)));
      model_.check_leaf(leaf);
      audit_model_.check_leaf(leaf);
    }
    return output;
  }

  ExecutionLimits limits_;
  Term term_ = 1;
  SimulatedFileSystem file_system_{1};
  SnapshotStore leader_store_{file_system_, "/leader"};
  SnapshotStore follower_store_{file_system_, "/follower"};
  Ledger leader_;
  Ledger follower_;
  Ledger splitter_;
  ExecutionModel model_;
  ExecutionModel audit_model_;
  std::deque<LeafList> encoded_leaves_;
  std::vector<Leaf> leaves_;
  SharedFrame last_frame_;
};

inline TestTransfer make_command(Operation operation, std::string reference, std::string_view account,
                                 std::string_view currency, const Bytes& payload) {
  TestTransfer command = make_account_operation(operation, std::move(reference), std::string(account));
  command.currency = currency;
  command.payload = to_string_view(payload);
  return command;
}

inline SharedBatch make_owner_batch(const std::vector<TestTransfer>& transfers) {
  return make_stream_batch(get_account_owner(transfers.front().debtor_account), transfers, std::nullopt);
}

}  // namespace lemark
