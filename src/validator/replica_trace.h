#pragma once

#include "model/replica_checker.h"
#include "validator/bounded_tail.h"
#include "validator/event_queue.h"
#include "validator/owed_cosignatures.h"
#include "validator/report.h"

namespace lemark {

// The events of one process.
struct Incarnation {
  uint64_t id = 0;
  uint64_t first_event_number = 0;
  uint64_t event_count = 0;
  uint64_t highest_cited_sequence = 0;  // Only set beyond event_count.
  bool is_tail_lost = false;
  bool is_tail_bounded = false;
  Timestamp last_event_time = 0;  // Only set with is_tail_lost.

  static uint32_t get_field_version(size_t index) { return index < 5 ? 1 : 2; }
  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.first_event_number, self.event_count, self.highest_cited_sequence,
                    self.is_tail_lost, self.is_tail_bounded, self.last_event_time);
  }
};

// An event of another replica that cites an event which had not arrived, because its sender was silent
// or its sender's queue was full.
struct OpenCitation {
  ReplicaId receiver = 0;
  QueuedEvent event;

  static auto tie_fields(auto& self) { return std::tie(self.receiver, self.event); }
};

// The position of a lost tail. Its sends may be rebuilt only once the events before it have been replayed,
// which keeps each replica's steps in their order.
struct LostTail {
  uint64_t next_event_number = 0;
  // The first intact signer state after it, which bounds what the lost events can have sent.
  std::optional<model::SignerState> next_signer;
  bool was_signer_lost = false;  // Then next_signer is the restored state.

  static auto tie_fields(auto& self) {
    return std::tie(self.next_event_number, self.next_signer, self.was_signer_lost);
  }
};

// A process that has started with an unconfirmed or lost signer state, as it does after a restore.
struct PossibleRollback {
  uint64_t start_event_number = 0;
  // The state once its nonce has committed, which bounds what the abandoned events can have sent.
  std::optional<model::SignerState> confirmed_signer;
  bool is_assumed = false;  // Another trace needs an abandoned event.

  void add_to_model(model::GlobalState& state, ReplicaId replica) const;
  static auto tie_fields(auto& self) {
    return std::tie(self.start_event_number, self.confirmed_signer, self.is_assumed);
  }
};

enum class CitationStatus : uint8_t {
  replayed,  // The cited event has been replayed.
  pending,   // It, or the events before a lost tail, await replay.
  lost,      // It is in a lost tail.
  altered,   // It has another Lamport time.
  missing,   // It has not arrived.
};

// What the validator knows of one replica.
struct ReplicaTrace {
  bool is_next_event_late() const { return queue.get_replayed_count() < late_end_number; }
  bool expects_late_events() const { return complete_poll < late_end_poll; }
  // Whether the replay has every event that it may wait for before an event that arrived during
  // `arrival_poll`.
  bool has_all_events_before(uint64_t arrival_poll) const {
    return complete_poll > arrival_poll || is_silent || is_rejected;
  }
  // Declares that an event which arrived during `arrival_poll` was replayed without this replica's events.
  // Those that can precede it are then late.
  void mark_events_late(uint64_t arrival_poll);
  void add_lost_tail();
  void add_bounded_tail();
  void add_unconfirmed_tail();
  void mark_tail_lost(bool is_bounded);
  // Declares that the latest gap does not end before the next event to arrive.
  void extend_gap() { gap_end_number = queue.get_received_count() + 1; }
  // Declares that the latest gap does not end before the next process start.
  void skip_to_process_start() { gap_end_number = UINT64_MAX; }
  bool is_skipping_to_process_start() const {
    return gap_end_number == UINT64_MAX || (event_count == 0 && has_lost_tail);
  }
  // Whether the replay has yet to pass the end of the latest lost or unconfirmed tail.
  bool is_in_gap() const { return queue.get_replayed_count() < gap_end_number; }
  // Whether the replay has reached a lost tail that no intact signer state follows yet.
  bool is_after_unbounded_tail() const;
  // Whether, at the position of the replay, the replica may have sent anything without a trace of it.
  bool has_open_gap() const;
  // Appends an event that has passed its local check, and returns the queue's copy.
  TraceRecord& enqueue_record(const TraceRecord& record, uint64_t arrival_poll);
  // Returns nullptr if there is none.
  Incarnation* find_incarnation(uint64_t incarnation_id);
  // Also counts the events that a citation shows to be lost.
  CitationStatus match_citation(const Stamp& stamp);
  bool can_add_lost_incarnation(uint64_t incarnation_id);
  // After a lost tail, takes a citation of an unknown process to mean that all of its events were lost.
  bool try_add_lost_incarnation(uint64_t incarnation_id);
  // Declares that all events of the process are lost, unless it is known.
  void add_unread_incarnation(uint64_t incarnation_id);
  bool has_unread_incarnation() const;
  // Keeps the highest citation of each incarnation.
  void add_open_citation(ReplicaId receiver, const QueuedEvent& event);
  // `record` is a reject_message step.
  void count_refusal(const TraceRecord& record);
  // For each process, the cited events that have not arrived.
  std::vector<LostWindow> list_awaited_windows() const;

  // These are in rollbacks.cc. The first replays a restart with an earlier signer state as roll_back_signer.
  void check_restart(TraceEvent event);
  // Call it after the local check of each event, and before enqueue_record.
  void track_possible_rollbacks(const TraceEvent& event);
  void assume_rollback(PossibleRollback& rollback);
  // Returns nullptr unless the cited event is missing, and a rollback that is not yet assumed explains that.
  PossibleRollback* find_explaining_rollback(const Stamp& cited_stamp);
  // Returns false unless a lost tail or a possible rollback now explains the missing event.
  bool try_assume_event_lost(const Stamp& cited_stamp);
  // Returns false unless a possible rollback can have abandoned that co-signature.
  bool try_assume_rollback(EntryId cosigned_id);
  void add_rewind();
  bool has_pending_rewind() const { return queue.get_replayed_count() < rewind_event_number; }
  // The events after a rewind can precede those before it, which then keep them from being replayed. So a
  // stall makes them all late, and a gap until the replay reaches the rewind. Returns false without a change.
  bool try_mark_unordered();
  bool is_unordered() const {
    return has_pending_rewind() && has_lost_tail && late_end_number >= rewind_event_number;
  }
  // Whether a process with this ID was read before the latest rewind, so that a restore can repeat it.
  bool precedes_rewind(uint64_t incarnation_id);

  ReplicaId id = 0;
  ReplicaChecker checker;
  EventQueue queue;
  std::vector<Incarnation> incarnations;  // The last is the current one.
  std::vector<OpenCitation> open_citations;
  std::vector<LostTail> lost_tails;  // Those that the history does not have yet.
  uint64_t event_count = 0;          // Includes those after a violation.
  uint64_t last_order_time = 0;
  // Events below this number may be replayed after their effects. It covers every event that arrives
  // before complete_poll reaches late_end_poll.
  uint64_t late_end_number = 0;
  uint64_t late_end_poll = 0;
  // Every event that preceded the start of this poll has arrived.
  uint64_t complete_poll = 0;
  bool has_lost_tail = false;
  bool has_unconfirmed_tail = false;
  bool is_silent = false;
  bool is_charged = false;   // A violation is charged to the replica.
  bool is_rejected = false;  // Its own trace is illegal, and its later events are ignored.
  uint64_t gap_end_number = 0;
  OwedCosignatures owed_cosignatures;
  bool has_inherited_cosignatures = false;  // Some of those may be of the ID's earlier holder.
  std::vector<BoundedTail> bounded_tails;   // Those that the history does not have yet.
  // Since its last complete poll, a message was rebuilt although each silent replica had stopped cleanly.
  bool has_assumed_restart = false;
  std::vector<PossibleRollback> possible_rollbacks;
  std::vector<RefusedMessages> refused_messages;  // One element per sender.
  // The number of events that had arrived when the reader last went back, to another branch of the trace.
  uint64_t rewind_event_number = 0;
  // An event that cites the current process was replayed before it arrived, and the reader has not reached
  // its end since.
  bool is_process_late = false;

  static uint32_t get_field_version(size_t index) {
    return index < 15 ? 1 : index < 18 ? 2 : index < 19 ? 3 : index < 21 ? 4 : 5;
  }
  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.checker, self.queue, self.incarnations, self.open_citations,
                    self.event_count, self.last_order_time, self.late_end_number, self.late_end_poll,
                    self.complete_poll, self.has_lost_tail, self.has_unconfirmed_tail, self.lost_tails,
                    self.is_charged, self.is_rejected, self.gap_end_number, self.owed_cosignatures,
                    self.bounded_tails, self.has_assumed_restart, self.possible_rollbacks,
                    self.refused_messages, self.rewind_event_number, self.is_process_late);
  }
};

}  // namespace lemark
