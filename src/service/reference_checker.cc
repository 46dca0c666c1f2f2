#include "service/reference_checker.h"

#include <algorithm>

#include "api/reference.h"
#include "history/key_search.h"
#include "ledger/permanent_keys.h"
#include "liveness/backlog_monitor.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// Small batches share a job up to this size.
constexpr size_t max_job_transfer_count = 256;
// A check_time does not guard against an unchecked use that this replica lacks, so check_references needs a
// barrier of at most this age. Continuous checks renew it in advance, and so do not wait.
constexpr Duration max_barrier_age = std::chrono::seconds(1);
constexpr Duration barrier_renewal_interval = max_barrier_age / 4;
// Per member, about 18 MiB. Further checks wait for a barrier only for options.read_timeout.
constexpr size_t max_held_reference_count = 65'536;
// Per member, about 70 MiB. Further checks that would wait for a barrier are refused.
constexpr size_t max_waiting_reference_count = 4 * max_held_reference_count;
// The known_index from format version 4 on, where execution itself compares spellings.
constexpr LogIndex all_spellings_known = variants_only_flag - 1;

// One spelling of the reference of the transfer at `offset`.
struct Probe {
  uint32_t offset = 0;
  std::string other_spelling;  // Empty for the transfer's own.
  bool may_be_in_history = false;
  SearchKey history_key = 0;  // Set if a search of the history has to decide may_be_in_history.
};

ReferenceCheck get_strictest_check(const Submission& submission) {
  const std::vector<ReferenceCheck>& checks = submission.reference_checks;
  return checks.empty() ? ReferenceCheck::none : std::ranges::max(checks);
}

// Returns the spellings of `reference` that `stored` has for `member`. A reference is printable ASCII, so
// those of one that is not a UUID differ only in their surrounding spaces.
std::vector<std::string> find_stored_paddings(const StoredReferences& stored, std::string_view member,
                                              std::string_view reference) {
  std::vector<std::string> spellings;
  std::vector<RecordKey> keys;
  for (size_t width = reference.size() + 1; width <= max_reference_bytes; ++width) {
    for (size_t offset = 0; offset + reference.size() <= width; ++offset) {
      const std::string& spelling =
          spellings.emplace_back(width, ' ').replace(offset, reference.size(), reference);
      keys.push_back(compute_identity_key(member, spelling));
    }
  }
  std::vector<std::string> stored_spellings;
  for (const ReferenceRecord& record : stored.find_records(keys))
    stored_spellings.push_back(spellings.at(std::ranges::find(keys, record.key) - keys.begin()));
  return stored_spellings;
}

// Stands for the batch of a ReferenceQuery. Its items have only a member and a reference.
struct UnsignedBatch {
  std::string member;
  ReferenceQuery query;
  SignedBatch batch;
};

}  // namespace

struct ReferenceChecker::Check {
  Submission submission;
  std::deque<SharedCheck>* queue = nullptr;
  Continuation continuation;
  bool is_finished = false;
  size_t first_probe = 0;  // In its job.
  size_t end_probe = 0;
  LogIndex known_index = 0;          // The probes have every spelling through it.
  bool probes_all_paddings = false;  // The history that would show the member's spellings is lost.
  std::optional<SubmitUpdate> refusal;
  // Only for check_references, which has no queue.
  const ReferenceQuery* query = nullptr;
  Callback<ReferenceAnswer> query_callback;

  uint64_t get_transfer_tag(uint32_t offset) const {
    return query != nullptr ? query->items[offset].content_tag
                            : get_content_tag(submission.batch->items[offset].transfer_digest);
  }
  bool has_lookup_through(uint32_t offset, LogIndex index) const {
    return query != nullptr && query->items[offset].lookup_index >= index;
  }
};

// Covers the entries through stored_index. Each of their references is in the stored references, or has a
// created_at before `horizon`.
struct ReferenceChecker::CheckJob {
  BatchLookup lookup;  // It has one identity key per probe.
  LogIndex stored_index = 0;
  Timestamp horizon = 0;
  std::vector<SharedCheck> checks;
  std::deque<Probe> probes;
  std::vector<PermanentKey> permanent_keys;  // One per probe, after look_up_keys.
  bool is_lookup_complete = true;
  LogIndex last_old_index = 0;  // No later entry through stored_index has a created_at before `horizon`.

  std::vector<std::string> list_other_spellings(const History& history, const Check& check,
                                                std::string_view reference) {
    const std::string_view member = check.submission.batch->member;
    std::vector<std::string> spellings = history.get_spellings().list_spellings(member, reference);
    if (!check.probes_all_paddings || lookup.source == nullptr) return spellings;
    auto paddings = try_lookup([&] { return find_stored_paddings(*lookup.source, member, reference); });
    if (paddings) std::ranges::move(*paddings, std::back_inserter(spellings));
    is_lookup_complete = is_lookup_complete && paddings.has_value();
    return spellings;
  }

  // From format version 4 on, the permanent keys cover every spelling at any age.
  void look_up_keys() {
    for (const SharedCheck& check : checks) {
      const SignedBatch& batch = *check->submission.batch;
      check->known_index = all_spellings_known;
      check->first_probe = probes.size();
      for (uint32_t offset = 0; offset < batch.items.size(); ++offset) {
        if (check->submission.reference_checks[offset] != ReferenceCheck::any_age) continue;
        probes.push_back({offset});
        lookup.identity_keys.push_back(
            compute_identity_key(batch.member, normalize_reference(batch.items[offset].fields.reference)));
        permanent_keys.push_back(to_permanent_key(lookup.identity_keys.back()));
      }
      check->end_probe = probes.size();
    }
    if (lookup.source == nullptr) return;
    set_records(try_lookup([&] {
      const std::vector<PermanentKey> found_keys = lookup.source->find_keys(KeySet::names, permanent_keys);
      std::vector<RecordKey> used_keys;
      for (size_t index = 0; index < probes.size(); ++index) {
        probes[index].may_be_in_history = std::ranges::binary_search(found_keys, permanent_keys[index]);
        if (probes[index].may_be_in_history) used_keys.push_back(lookup.identity_keys[index]);
      }
      return lookup.source->find_records(used_keys);
    }));
  }

  void set_records(std::optional<std::vector<ReferenceRecord>> records) {
    is_lookup_complete = is_lookup_complete && records.has_value();
    if (records) lookup.records = std::move(*records);
    std::ranges::sort(lookup.records, {}, &ReferenceRecord::key);
  }

  void look_up_spellings(const History& history) {
    last_old_index = history.estimate_last_index_created_by(horizon, stored_index);
    for (const SharedCheck& check : checks) {
      const SignedBatch& batch = *check->submission.batch;
      check->known_index = history.get_spellings().get_known_index(batch.member);
      const bool has_patterns =
          check->probes_all_paddings || history.get_spellings().has_patterns(batch.member);
      check->first_probe = probes.size();
      for (uint32_t offset = 0; offset < batch.items.size(); ++offset) {
        const ReferenceCheck kind = check->submission.reference_checks[offset];
        if (kind == ReferenceCheck::none || (kind == ReferenceCheck::spellings && !has_patterns)) continue;
        const TransferFields& fields = batch.items[offset].fields;
        const auto add_probe = [&](std::string other_spelling, bool includes_history) {
          Probe& probe = probes.emplace_back(Probe{offset, std::move(other_spelling)});
          const std::string_view spelling =
              probe.other_spelling.empty() ? fields.reference : probe.other_spelling;
          lookup.identity_keys.push_back(compute_identity_key(batch.member, spelling));
          probe.may_be_in_history = includes_history && last_old_index > 0;
          // A frame of version 4 is indexed under the normalised spelling, which is then not probed.
          if (probe.may_be_in_history && is_normalized_reference(fields.reference))
            probe.history_key = compute_reference_key(batch.member, spelling);
        };
        add_probe({}, kind == ReferenceCheck::any_age);
        if (!has_patterns) continue;
        for (std::string& spelling : list_other_spellings(history, *check, fields.reference))
          add_probe(std::move(spelling), kind == ReferenceCheck::any_age || fields.created_at < horizon);
      }
      check->end_probe = probes.size();
    }
    if (lookup.source != nullptr)
      set_records(try_lookup([&] { return lookup.source->find_records(lookup.identity_keys); }));
  }
};

std::optional<Error> ReferenceChecker::find_input_error(const Submission& submission) const {
  const SignedBatch& batch = *submission.batch;
  if (const size_t count = submission.reference_checks.size(); count > 0 && count != batch.items.size()) {
    return Error(ErrorCode::invalid_argument,
                 fmt::format("reference_checks has {} elements for {} transfers", count, batch.items.size()));
  }
  const SpellingIndex& spellings = history_.get_spellings();
  if (has_permanent_keys() || !spellings.has_max_exceptions(batch.member)) return std::nullopt;
  for (const BatchItem& item : batch.items) {
    if (!spellings.is_new_exception(batch.member, item.fields.reference)) continue;
    return Error(ErrorCode::invalid_argument,
                 fmt::format("{} has stored {} references in irregular spellings; send '{}' without "
                             "surrounding spaces, and a UUID in lower case",
                             batch.member, SpellingIndex::max_member_exception_count, item.fields.reference));
  }
  return std::nullopt;
}

LogIndex ReferenceChecker::get_known_index(std::string_view member) const {
  return has_permanent_keys() ? all_spellings_known : history_.get_spellings().get_known_index(member);
}

bool ReferenceChecker::needs_check(const Submission& submission, LogIndex known_index) const {
  const ReferenceCheck check = get_strictest_check(submission);
  return check == ReferenceCheck::any_age ||
         (check == ReferenceCheck::spellings && !has_permanent_keys() &&
          (known_index < ledger_.get_variant_base_index() ||
           history_.get_spellings().has_patterns(submission.batch->member)));
}

std::optional<SubmitUpdate> ReferenceChecker::check_recent_variants(Submission& submission,
                                                                    LogIndex known_index) const {
  const ReferenceCheck check = get_strictest_check(submission);
  if (check == ReferenceCheck::none ||
      (check == ReferenceCheck::spellings && known_index == all_spellings_known))
    return std::nullopt;
  // should_redirect and find_used_references deal with the variants before the base index.
  const LogIndex checked_index = std::max(known_index, ledger_.get_variant_base_index());
  if (ledger_.is_lookup_stale(*submission.batch, checked_index | variants_only_flag)) {
    return SubmitUpdate{
        .error = Error(ErrorCode::unavailable, "a reference of the batch was just sent in another spelling"),
        .is_final = true,
        .is_lookup_stale = true};
  }
  LogIndex index = consensus_.get_commit_id().index;
  if (check == ReferenceCheck::spellings) index |= variants_only_flag;
  submission.lookup_index = std::min(submission.lookup_index.value_or(index), index);
  return std::nullopt;
}

bool ReferenceChecker::lacks_spellings(LogIndex known_index) const {
  return known_index < ledger_.get_variant_base_index();
}

// The ledger must take writes without history that every voter has lost. A new leader has yet to hear from
// them.
bool ReferenceChecker::should_redirect(LogIndex known_index) const {
  return lacks_spellings(known_index) &&
         (!consensus_.is_leader() || consensus_.get_commit_id().term < consensus_.get_term() ||
          leadership_.has_whole_history());
}

void ReferenceChecker::check_batch(Submission submission, Continuation continuation) {
  const SignedBatch& batch = *submission.batch;
  if (auto error = find_input_error(submission))
    return submission.callback({.error = std::move(error), .is_final = true});
  const LogIndex known_index = get_known_index(batch.member);
  const bool has_check = needs_check(submission, known_index);
  if (!has_check) {
    if (auto refusal = check_recent_variants(submission, known_index))
      return submission.callback(std::move(*refusal));
  }
  auto position = queues_.find(batch.member);
  if (!has_check && (position == queues_.end() || position->second.empty()))
    return continuation(std::move(submission));
  if (position == queues_.end()) position = queues_.try_emplace(std::string(batch.member)).first;
  std::deque<SharedCheck>& queue = position->second;
  queue.push_back(
      std::make_shared<Check>(Check{std::move(submission), &queue, std::move(continuation), !has_check}));
  if (has_check) unstarted_checks_.push_back(queue.back());
}

void ReferenceChecker::check_references(std::string member, ReferenceQuery query,
                                        Callback<ReferenceAnswer> callback) {
  const auto owner = std::make_shared<UnsignedBatch>(UnsignedBatch{std::move(member), std::move(query)});
  owner->batch.member = owner->member;
  for (const ReferenceQuery::Item& item : owner->query.items)
    owner->batch.items.push_back({{.member = owner->member, .reference = item.reference}});
  const std::vector checks(owner->batch.items.size(), ReferenceCheck::any_age);
  const auto check = std::make_shared<Check>(
      Check{.submission = {.batch = {owner, &owner->batch}, .reference_checks = checks},
            .query = &owner->query,
            .query_callback = std::move(callback)});
  // A barrier also ages while this replica is paused, which runtime_.get_time() omits.
  const Duration now = runtime_.environment.get_monotonic_time();
  if (confirmed_time_ < now - max_barrier_age) {
    size_t& waiting_count = waiting_reference_counts_[owner->member];
    if (waiting_count >= max_waiting_reference_count) {
      return check->query_callback(Error(
          ErrorCode::overloaded,
          fmt::format("{} references from {} are waiting for a majority", waiting_count, owner->member)));
    }
    waiting_count += owner->query.items.size();
    return start_barrier(check);
  }
  unstarted_checks_.push_back(check);
  if (barrier_request_time_ < now - barrier_renewal_interval) start_barrier(nullptr);
}

void ReferenceChecker::start_barrier(const SharedCheck& check) {
  barrier_request_time_ = runtime_.environment.get_monotonic_time();
  // A retry would need a new barrier, so a check waits for as long as slow links may delay a commit.
  size_t held_count = 0;
  if (check != nullptr) {
    size_t& total_count = held_reference_counts_[std::string(check->submission.batch->member)];
    if (total_count < max_held_reference_count) held_count = check->query->items.size();
    total_count += held_count;
  }
  const Duration min_timeout = held_count > 0
                                   ? runtime_.options.election_timeout * timeouts::max_slow_link_duration
                                   : Duration::zero();
  read_barrier_.wait_for_barrier(
      /*min_commit_index=*/0,
      [this, check, held_count, time = barrier_request_time_](const std::optional<Error>& error) {
        if (!error) confirmed_time_ = std::max(confirmed_time_, time);
        if (check == nullptr) return;
        const std::string member(check->submission.batch->member);
        held_reference_counts_[member] -= held_count;
        waiting_reference_counts_[member] -= check->query->items.size();
        if (error) return check->query_callback(*error);
        unstarted_checks_.push_back(check);
      },
      min_timeout);
}

void ReferenceChecker::make_progress() {
  while (!unstarted_checks_.empty() &&
         (has_permanent_keys() || !history_indexer_.is_awaiting_index(ledger_.get_stored_index())))
    start_job();
}

std::vector<ReferenceChecker::SharedCheck> ReferenceChecker::take_job_checks(
    std::deque<SharedCheck>& unstarted) {
  std::vector<SharedCheck> checks;
  for (size_t transfer_count = 0; !unstarted.empty(); unstarted.pop_front()) {
    transfer_count += unstarted.front()->submission.batch->items.size();
    if (transfer_count > max_job_transfer_count && !checks.empty()) break;
    checks.push_back(std::move(unstarted.front()));
  }
  return checks;
}

void ReferenceChecker::start_job() {
  const auto job = std::make_shared<CheckJob>(
      CheckJob{{ledger_.get_stored_references()},
               ledger_.get_stored_index(),
               std::max(ledger_.get_retention_horizon(), ledger_.get_committed_retention_horizon())});
  job->checks = take_job_checks(unstarted_checks_);
  for (const SharedCheck& check : job->checks) {
    const LogIndex known_index = get_known_index(check->submission.batch->member);
    check->probes_all_paddings = lacks_spellings(known_index) && !should_redirect(known_index);
  }
  runtime_.submit_job(JobQueue::pool,
                      [this, &history = history_, job, uses_keys = has_permanent_keys()]() -> Completion {
                        uses_keys ? job->look_up_keys() : job->look_up_spellings(history);
                        return [this, job] { search_history(job); };
                      });
}

// After an error, the clients look the references up.
void ReferenceChecker::search_history(const std::shared_ptr<CheckJob>& job) {
  std::vector<SearchKey> keys;
  for (const Probe& probe : job->probes) {
    if (probe.history_key != 0) keys.push_back(probe.history_key);
  }
  if (keys.empty()) return finish_job(*job);
  history_queries_.run_query<std::vector<KeyHit>>(
      "reference checks", /*last_index=*/0,
      [keys = std::move(keys), last_index = job->last_old_index](const History& history) {
        return search_keys(history, keys, {1, last_index});
      },
      [this, job](Result<std::vector<KeyHit>> result) {
        if (auto* hits = std::get_if<std::vector<KeyHit>>(&result)) {
          std::ranges::sort(*hits, {}, &KeyHit::key);
          for (Probe& probe : job->probes) {
            if (probe.history_key != 0)
              probe.may_be_in_history =
                  std::ranges::binary_search(*hits, probe.history_key, {}, &KeyHit::key);
          }
        }
        finish_job(*job);
      });
}

void ReferenceChecker::finish_job(const CheckJob& job) {
  // A snapshot has moved records from the tables in memory to the stored references.
  if (job.lookup.source != ledger_.get_stored_references() ||
      job.stored_index != ledger_.get_stored_index()) {
    unstarted_checks_.insert(unstarted_checks_.begin(), job.checks.begin(), job.checks.end());
    return;
  }
  for (const SharedCheck& check : job.checks) {
    if (check->query != nullptr) {
      check->query_callback(answer_query(job, *check));
      continue;
    }
    if (check->probes_all_paddings ? should_redirect(check->known_index)
                                   : lacks_spellings(check->known_index)) {
      runtime_.environment.increment_counter("batch_redirected_for_unknown_spellings");
      check->refusal = {.error = Error(ErrorCode::not_leader, "this replica is still reading the history"),
                        .is_final = true};
    } else if (auto used_references = find_used_references(job, *check); !used_references.empty()) {
      runtime_.environment.increment_counter("batch_refused_for_used_reference");
      check->refusal = {
          .error = Error(ErrorCode::unavailable, "a reference of the batch may have been used before"),
          .is_final = true,
          .used_references = std::move(used_references)};
    } else {
      check->refusal = check_recent_variants(check->submission, check->known_index);
    }
    check->is_finished = true;
    release_submissions(*check->queue);
  }
}

Result<ReferenceAnswer> ReferenceChecker::answer_query(const CheckJob& job, const Check& check) const {
  if (check.known_index < ledger_.get_variant_base_index())
    return Error(ErrorCode::unavailable, "this replica is still reading the history");
  if (ledger_.is_lookup_stale(*check.submission.batch, check.known_index | variants_only_flag))
    return Error(ErrorCode::unavailable, "a reference of the batch was just sent in another spelling");
  return ReferenceAnswer{frame_log_.get_format_version(), ledger_.get_committed_time(),
                         find_used_references(job, check)};
}

// The tables in memory hold every reference after stored_index, expired or not. The lookup of any spelling
// finds all, but a client of format version 2 looks up only the reported one and the transfer's own. So a
// certain use takes precedence over a possible one.
std::vector<UsedReference> ReferenceChecker::find_used_references(const CheckJob& job,
                                                                  const Check& check) const {
  std::vector<UsedReference> used_references;
  std::optional<uint32_t> decided_offset;
  for (size_t index = check.first_probe; index < check.end_probe; ++index) {
    const auto& [offset, other_spelling, may_be_in_history, history_key] = job.probes[index];
    if (offset == decided_offset) continue;
    const BatchItem& item = check.submission.batch->items[offset];
    const ReferenceRecord* record = ledger_.find_record(job.lookup.identity_keys[index], job.lookup);
    const bool is_any_age = check.submission.reference_checks[offset] == ReferenceCheck::any_age;
    const bool has_use = record != nullptr &&
                         (is_any_age || record->created_at >= std::min(job.horizon, item.fields.created_at));
    const bool may_have_use = may_be_in_history || !job.is_lookup_complete ||
                              (!job.permanent_keys.empty() &&
                               ledger_.find_key_in_memory(KeySet::names, job.permanent_keys[index])) ||
                              (is_any_age && check.known_index < ledger_.get_variant_base_index());
    if (!has_use && (!may_have_use || check.has_lookup_through(offset, job.stored_index))) continue;
    if (has_use) decided_offset = offset;
    // Execution recognises an exact retry, and any retained use of the transfer's own spelling.
    const bool is_retry = has_use && record->content_tag == check.get_transfer_tag(offset);
    if (other_spelling.empty() && (is_retry || !is_any_age)) continue;
    if (used_references.empty() || used_references.back().offset != offset)
      used_references.push_back({offset});
    if (has_use || used_references.back().spelling.empty()) used_references.back().spelling = other_spelling;
  }
  return used_references;
}

void ReferenceChecker::release_submissions(std::deque<SharedCheck>& queue) {
  while (!queue.empty() && queue.front()->is_finished) {
    const SharedCheck check = std::move(queue.front());
    queue.pop_front();
    if (check->refusal) {
      check->submission.callback(std::move(*check->refusal));
    } else {
      check->continuation(std::move(check->submission));
    }
  }
}

}  // namespace lemark
