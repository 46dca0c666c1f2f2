// Random edits of real traces, as if the replica's own key had signed them. docs/traces.md explains the edits
// that remain valid.

#include <gtest/gtest.h>

#include <set>

#include "model/event_text.h"
#include "unit/validator/recordings.h"

namespace lemark {
namespace {

using simulation::RandomSource;

constexpr int edit_count_per_seed = 100;

// Applies an edit at `index`, and returns its name, or "" if it does not apply there.
using Edit = std::function<std::string(Recording&, size_t index, RandomSource&)>;

// Returns the names of the edits after which a trace was still valid.
std::set<std::string> find_surviving_edits(const Edit& apply_edit) {
  std::map<std::string, uint64_t> survivor_counts;
  uint64_t edit_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count(6); ++seed) {
    const Recording recording = record_complete_simulation(100 * seed);
    // Each kind of step is edited equally often, although some are rare.
    std::map<Step, std::vector<size_t>> indexes_by_step;
    for (size_t index = 0; index < recording.size(); ++index)
      indexes_by_step[recording[index].event->step].push_back(index);
    RandomSource random(seed);
    for (int count = 0; count < edit_count_per_seed; ++count) {
      const auto& [step, indexes] = *std::next(indexes_by_step.begin(), count % std::ssize(indexes_by_step));
      Recording edited = recording;
      const std::string name = apply_edit(edited, random.draw_element(indexes), random);
      if (name.empty()) continue;
      ++edit_count;
      if (validate_recording(edited).is_valid_or_partial()) ++survivor_counts[name];
    }
  }
  EXPECT_GT(edit_count, edit_count_per_seed);
  fmt::print("{} edits\n", edit_count);
  std::set<std::string> names;
  for (const auto& [name, count] : survivor_counts) {
    fmt::print("  {} survived {} times\n", name, count);
    names.insert(name);
  }
  return names;
}

// The index of the next event of the same process.
std::optional<size_t> find_successor(const Recording& recording, size_t index) {
  for (size_t next = index + 1; next < recording.size(); ++next) {
    if (recording[next].event->stamp.incarnation == recording[index].event->stamp.incarnation) return next;
  }
  return std::nullopt;
}

ptrdiff_t count_attestations(const Recording& recording, LogIndex index) {
  return std::ranges::count_if(recording, [&](const RecordedEvent& recorded) {
    return recorded.event->step == Step::attest_snapshot && recorded.event->arguments[1] == index;
  });
}

void change_value(auto& value, RandomSource& random) {
  const auto old_value = static_cast<uint64_t>(value);
  const std::array new_values{old_value + 1, old_value - 1,
                              old_value ^ (uint64_t{1} << random.draw_in_range(0, 7))};
  value = static_cast<std::remove_reference_t<decltype(value)>>(random.draw_element(new_values));
}

TEST(EditFuzzTest, RejectsEveryDeletionBeforeTheEndOfAProcess) {
  const auto survivors = find_surviving_edits([](Recording& recording, size_t index, RandomSource&) {
    if (!find_successor(recording, index)) return "";
    recording.erase(recording.begin() + static_cast<ptrdiff_t>(index));
    return "deletion";
  });
  EXPECT_TRUE(survivors.empty());
}

TEST(EditFuzzTest, RejectsEveryDuplicate) {
  const auto survivors = find_surviving_edits([](Recording& recording, size_t index, RandomSource& random) {
    const RecordedEvent duplicate = recording[index];
    const auto offset = static_cast<ptrdiff_t>(random.draw_in_range(index, recording.size()));
    recording.insert(recording.begin() + offset, duplicate);
    return "duplicate";
  });
  EXPECT_TRUE(survivors.empty());
}

TEST(EditFuzzTest, RejectsEveryReordering) {
  const auto survivors = find_surviving_edits([](Recording& recording, size_t index, RandomSource&) {
    const std::optional<size_t> next = find_successor(recording, index);
    if (next) std::swap(recording[index], recording[*next]);
    return next ? "reordering" : "";
  });
  EXPECT_TRUE(survivors.empty());
}

TEST(EditFuzzTest, RejectsEveryEditOfTheStateOrOfAnIdentity) {
  const auto survivors = find_surviving_edits([](Recording& recording, size_t index, RandomSource& random) {
    TraceEvent& event = *recording[index].event;
    if (!find_successor(recording, index)) return std::string();
    const auto fields = std::tuple_cat(
        StateSummary::tie_fields(event.state), std::tie(event.stamp.incarnation, event.stamp.sequence),
        std::tie(event.argument_count, event.cause.stamp.incarnation, event.cause.stamp.sequence));
    const size_t field_count =
        std::tuple_size_v<decltype(fields)> - (event.cause.sender == no_replica ? 2 : 0);
    const size_t field_index = random.draw_in_range(0, field_count - 1);
    size_t position = 0;
    std::apply(
        [&](auto&... field) { ((position++ == field_index ? change_value(field, random) : void()), ...); },
        fields);
    return fmt::format("field {} of {}", field_index, format_step_name(event.step));
  });
  EXPECT_TRUE(survivors.empty());
}

TEST(EditFuzzTest, RejectsEditedArgumentsUnlessTheResultIsAnotherLegalRun) {
  const auto survivors = find_surviving_edits([](Recording& recording, size_t index, RandomSource& random) {
    TraceEvent& event = *recording[index].event;
    if (event.argument_count == 0) return std::string();
    const size_t argument_index = random.draw_in_range(0, event.argument_count - 1);
    change_value(event.arguments[argument_index], random);
    std::string name = format_step_name(event.step) + "." + get_argument_name(event.step, argument_index);
    if (name == "attest_snapshot.digest" && count_attestations(recording, event.arguments[1]) == 1)
      return std::string("attest_snapshot.only_digest");
    return name;
  });
  const std::set<std::string> explained_edits{
      // Another majority that also signed.
      "advance_commit.signers", "become_leader.voters", "restore_signer.signers", "restore_signer.index",
      // A send that nobody used.
      "answer_barrier.nonce", "answer_barrier.requester", "append_nonce.nonce", "append_nonce.requester",
      "append_nonce.index", "send_vote.checkpoint_index", "send_vote.checkpoint_term", "start_barrier.nonce",
      "lose_signer.nonce", "append_frame.is_checkpoint", "append_frame.root", "deny_checkpoint.term",
      "deny_checkpoint.index", "deny_checkpoint.root", "attest_snapshot.index", "attest_catalog.last_index",
      "attest_catalog.digest", "suspect_signer.nonce",
      // A digest that no other event has, for comparison.
      "attest_snapshot.only_digest",
      // Another answer that is also true.
      "answer_status.index", "answer_status.term", "send_receipts.last_index", "send_receipts.signers",
      "answer_pending.first_index", "answer_pending.last_index", "answer_query.state_index",
      "answer_query.min_index", "confirm_barrier.index", "confirm_barrier.term", "confirm_barrier.responder",
      // Another reason that is also sufficient.
      "truncate_log.certified_index", "truncate_log.certified_term", "sync_log.stored_index",
      "confirm_absence.created_at", "confirm_absence.horizon", "answer_query.needs_barrier",
      "answer_query.arrival_nonce", "answer_query.barrier_index",
      // A search or a barrier whose result no answer used.
      "confirm_absence.reference", "resume_barrier.nonce",
      // A stronger promise than the replica had made.
      "restart.mark_index", "restart.mark_term", "restart.signed_index", "restart.signed_term"};
  for (const std::string& name : survivors) EXPECT_TRUE(explained_edits.contains(name)) << name;
}

}  // namespace
}  // namespace lemark
