#include "service/admission.h"

#include "ledger/prefetch.h"
#include "runtime/timeouts.h"
#include "service/refusals.h"

namespace lemark {
namespace {

// Their cache lines fit the second-level cache.
constexpr size_t max_prefetched_submission_count = 256;
// Through the first reference of a typical batch.
constexpr size_t batch_header_bytes = 192;

}  // namespace

bool Admission::accepts_submissions(bool may_forward) const {
  if (runtime_.status.fork.has_proof) return false;
  if (proposer_.accepts_batches()) return true;
  return may_forward && !consensus_.is_recovering() && !leader_stream_.is_lagging() &&
         !runtime_.status.log.is_outdated(consensus_.get_last_id()) && leader_stream_.expects_leader();
}

void Admission::prefetch_submissions(std::span<const Submission> submissions) const {
  submissions = submissions.first(std::min(submissions.size(), max_prefetched_submission_count));
  for (const Submission& submission : submissions) {
    prefetch_bytes(get_object_bytes(std::span(submission.batch.get(), 1)));
    prefetch_address(submission.ticket.get());
  }
  for (const Submission& submission : submissions) {
    const SignedBatch& batch = *submission.batch;
    prefetch_bytes(get_object_bytes(std::span(batch.items).first(1)));
    prefetch_bytes(batch.encoded.get_view().first(std::min(batch.encoded.size(), batch_header_bytes)));
  }
  for (const Submission& submission : submissions) ledger_.prefetch_original(submission.batch->items.front());
}

void Admission::submit_batch(Submission submission) {
  // Execution itself checks the references of a batch of version 4.
  const bool is_self_checking =
      submission.batch->get_version() >= format_version_4 && submission.reference_checks.empty();
  if ((is_self_checking && !reference_checker_.has_waiting_batch(submission.batch->member)) ||
      !accepts_submissions(submission.may_forward))
    return admit_checked_batch(std::move(submission));
  reference_checker_.check_batch(std::move(submission),
                                 [this](Submission checked) { admit_checked_batch(std::move(checked)); });
}

void Admission::admit_checked_batch(Submission submission) {
  if (try_answer_batch(submission, {})) return;
  retry_lookup_.look_up_originals(std::move(submission),
                                  [this](Submission found, const BatchLookup* originals) {
                                    if (originals == nullptr || !try_answer_batch(found, *originals))
                                      enqueue_submission(std::move(found));
                                  });
}

bool Admission::try_answer_batch(Submission& submission, const BatchLookup& lookup) {
  const SignedBatch& batch = *submission.batch;
  if (!accepts_submissions(submission.may_forward)) {
    submission.callback(leader_stream_.create_redirection());
  } else if (auto error = find_member_error(ledger_.get_configuration_state()->configuration, batch)) {
    submission.callback(create_refusal(std::move(*error)));
  } else if (const auto open = open_batches_.find_batch(batch);
             open && !leader_stream_.try_drop_for_retry(*open, batch)) {
    runtime_.environment.increment_counter("retry_joined");
    if (submission.ticket) submission.ticket->leave_queue();
    leader_stream_.add_retry(open, submission.stream_number);
    if (batch.signature_commitment != open->queued.batch->signature_commitment)
      open_batches_.record_replay(submission.batch, submission.lookup_index);
    open->submissions.push_back(std::move(submission));
  } else if (const auto results = ledger_.find_originals(batch, consensus_.get_commit_id().index, lookup)) {
    if (submission.ticket) submission.ticket->leave_queue();
    open_batches_.record_replay(submission.batch, submission.lookup_index, /*is_committed=*/true);
    batch_answers_.answer_committed_batch(std::move(submission), {*results});
  } else {
    return false;
  }
  return true;
}

void Admission::enqueue_submission(Submission submission) {
  const SignedBatch& batch = *submission.batch;
  if (auto error = find_admission_error(batch)) return submission.callback(create_refusal(std::move(*error)));
  if (!batch.salt_seed && batch.items.size() > 1)
    runtime_.environment.increment_counter("unsalted_batch_admitted");
  const QueuedBatch queued{submission.batch, runtime_.get_self(), submission.lookup_index,
                           open_batches_.create_submission_id()};
  OpenBatch& open = leader_stream_.enqueue_batch(queued, submission.stream_number);
  open.submissions.push_back(std::move(submission));
}

std::optional<Error> Admission::find_admission_error(const SignedBatch& batch) {
  if (batch.get_version() > frame_log_.get_format_version()) {
    return Error(ErrorCode::unavailable,
                 fmt::format("not every replica reads batch version {} yet", batch.get_version()));
  }
  if (!runtime_.status.disk.has_space_for_writes || leader_stream_.is_leader_disk_full()) {
    runtime_.environment.increment_counter("write_refused_for_full_disk");
    return create_full_disk_error();
  }
  const size_t waiting_bytes = open_batches_.get_waiting_bytes(batch.member);
  if (waiting_bytes < runtime_.options.max_member_queue_bytes)
    return list_limiter_.charge_batch(batch, runtime_.get_time());
  runtime_.environment.increment_counter("write_refused_for_overload");
  return Error(ErrorCode::overloaded,
               fmt::format("{} bytes from {} are waiting", waiting_bytes, batch.member));
}

// The peer waits to see the batch in its log, so even a committed one is ordered again.
void Admission::forward_batch(const QueuedBatch& queued, ReplicaId leader, Duration age) {
  const size_t max_batch_count = proposer_.accepts_batches() ? forwarding_window_batch_count : 1;
  const SignedBatch& batch = *queued.batch;
  const ReplicaId current_leader =
      proposer_.accepts_batches() ? runtime_.get_self() : leader_monitor_.get_leader();
  if (leader != current_leader || !accepts_submissions(true) ||
      open_batches_.get_batch_count(queued.sender) >= max_batch_count || open_batches_.find_batch(batch) ||
      find_member_error(*ledger_.get_configuration(), batch) || find_admission_error(batch)) {
    return;
  }
  if (!proposer_.accepts_batches()) {
    Duration& next_forward_time = next_forward_times_.at(queued.sender);
    if (runtime_.get_time() < next_forward_time)
      return runtime_.environment.increment_counter("forwarded_batch_dropped");
    next_forward_time =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::min_batch_forward_interval;
  }
  leader_stream_.enqueue_batch(queued, queued.sender).delivery = leader_stream_.create_delivery(leader, age);
}

// A replica that takes no batches may lag, or may not know the format version yet.
void Admission::check_references(std::string member, ReferenceQuery query,
                                 Callback<ReferenceAnswer> callback) {
  if (!accepts_submissions(/*may_forward=*/true))
    return callback(Error(ErrorCode::unavailable, "this replica lags, recovers or knows no leader"));
  reference_checker_.check_references(std::move(member), std::move(query), std::move(callback));
}

}  // namespace lemark
