#include "validator/directory_validation.h"

#include <deque>

#include "trace/trace_anchor.h"

namespace lemark {
namespace {

// Small enough that the events are still in the cache when they are replayed.
constexpr size_t chunk_bytes = size_t{16} << 10;
constexpr uint64_t low_pending_event_count = 64;
constexpr uint64_t progress_interval_polls = 256;
constexpr int max_attempt_count = 3;

struct TraceSource {
  ReplicaId replica = 0;
  TraceReader reader;
  // The start of a record whose append a kill interrupted.
  std::optional<TracePosition> interrupted_position;
  bool has_reached_end = false;
};

TraceFileHeader read_first_header(const std::filesystem::path& directory) {
  TraceDecoder decoder;
  TraceConsumer consumer;
  try {
    decoder.decode_chunk(TraceReader(directory, {}).read_chunk(max_trace_record_bytes), consumer);
  } catch (const Error&) {
    // The validation reports the damage.
    return {};
  }
  return decoder.get_header();
}

bool is_pruned(const std::filesystem::path& directory) {
  return read_first_header(directory).previous_end != TraceFileEnd::none;
}

// Returns `directory`.1, `directory`.2 and so on, and then `directory`.
std::deque<std::filesystem::path> list_holder_directories(const std::filesystem::path& directory) {
  std::deque<std::filesystem::path> paths;
  do {
    paths.emplace_back(fmt::format("{}.{}", directory.string(), paths.size() + 1));
  } while (is_directory(paths.back()));
  paths.back() = directory;
  return paths;
}

using FileNumbers = std::map<ReplicaId, uint64_t>;

// Omits the replicas without a segment.
FileNumbers list_first_file_numbers(const std::filesystem::path& directory) {
  FileNumbers numbers;
  for (const auto& [replica, path] : find_trace_directories(directory)) {
    if (const uint64_t number = read_first_header(path).file_number; number != 0) numbers[replica] = number;
  }
  return numbers;
}

// Whether the report rejects a trace whose replica has started or pruned it during the validation.
bool rejects_changed_trace(const ValidationReport& report, const FileNumbers& before,
                           const FileNumbers& after) {
  return std::ranges::any_of(report.violations, [&](const Violation& violation) {
    const ReplicaId replica = violation.charged_replica;
    if (!after.contains(replica)) return false;
    return !before.contains(replica) || (!violation.record && before.at(replica) != after.at(replica));
  });
}

class DirectoryValidator {
 public:
  explicit DirectoryValidator(const DirectoryValidationOptions& options)
      : options_(options), chunks_(options.trusted_keys, {}), validator_(chunks_.get_validator()) {}

  DirectoryValidation run_validation() {
    open_sources();
    const uint64_t checkpoint_event_count = validator_.get_report().event_count;
    while (!is_finished()) {
      const uint64_t poll = validator_.start_poll();
      if (!read_sources(poll, false)) read_sources(poll, true);
      mark_absent_traces_complete(poll);
      validator_.replay_global_parts();
      if (options_.report_progress && poll % progress_interval_polls == 0) {
        options_.report_progress(validator_.get_report().event_count);
      }
    }
    for (const TraceSource& source : sources_) chunks_.add_chunk(source.replica, {}, SealCheck::immediate);
    reject_absent_traces();
    DirectoryValidation result{.checkpoint_event_count = checkpoint_event_count};
    for (const ReplicaVerdict& verdict : validator_.get_report().replicas) {
      if (is_unstarted_replica(verdict) || try_confirm_tail(verdict.replica)) continue;
      validator_.report_unconfirmed_tail(verdict.replica);
      result.unsealed_event_count += chunks_.get_decoder(verdict.replica).get_context().unsealed_event_count;
    }
    for (const TraceSource& source : sources_) {
      result.is_authenticated &= options_.trusted_keys.replica_keys.contains(source.replica);
    }
    result.report = validator_.get_report();
    std::erase_if(result.report.replicas,
                  [this](const ReplicaVerdict& verdict) { return is_unstarted_replica(verdict); });
    if (has_copied_trace_ && result.report.get_verdict() == "partial")
      add_checkpoint_violations(result.report);
    return result;
  }

 private:
  // The checkpoint lists every replica whose stream the live validator has awaited.
  bool is_unstarted_replica(const ReplicaVerdict& verdict) const {
    return !contains_replica(present_replicas_, verdict.replica) && validator_.is_unstarted_replica(verdict);
  }

  // The live validator may have checked steps that a copy lacks.
  void add_checkpoint_violations(ValidationReport& report) const {
    const auto checkpoint_path = get_checkpoint_path(options_.directory / "validator");
    if (!exists(checkpoint_path)) return;
    ChunkValidator checkpoint(options_.trusted_keys, {});
    checkpoint.load_checkpoint(checkpoint_path);
    report.violations = checkpoint.get_validator().get_report().violations;
    for (ReplicaVerdict& verdict : report.replicas) {
      verdict.is_charged =
          std::ranges::count(report.violations, verdict.replica, &Violation::charged_replica) > 0;
      verdict.is_suspected = std::ranges::any_of(report.violations, &Violation::is_unattributed);
    }
  }

  void open_sources() {
    if (options_.accepts_pruned_traces) chunks_.accept_pruned_traces();
    for (const auto& [replica, directory] : find_trace_directories(options_.directory))
      directories_[replica] = list_holder_directories(directory);
    const auto checkpoint_path = get_checkpoint_path(options_.directory / "validator");
    if (exists(checkpoint_path) && std::ranges::any_of(directories_, [](const auto& entry) {
          return std::ranges::any_of(entry.second, is_pruned);
        })) {
      chunks_.load_checkpoint(checkpoint_path);
    }
    if (!exists(checkpoint_path)) chunks_.require_checkpoint();
    for (const auto& [replica, directories] : directories_) {
      skip_earlier_holders(replica);
      sources_.push_back(open_source(replica));
      present_replicas_ |= to_replica_set(replica);
      validator_.set_silent(replica, false);
    }
    for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
      if (contains_replica(options_.lost_replicas & ~present_replicas_, replica)) {
        validator_.report_lost_tail(replica);
      }
    }
  }

  TraceSource open_source(ReplicaId replica) {
    chunks_.add_pruning_permit(replica, load_pruning_permit(get_trace_directory(replica)));
    const std::filesystem::path directory = get_trace_directory(replica);
    const TraceDecoder& decoder = chunks_.get_decoder(replica);
    uint64_t last_file_number = 0;
    for (const uint64_t number :
         decoder.is_resumed() ? list_trace_files(directory) : std::vector<uint64_t>()) {
      if (is_trace_file_started(directory, number)) last_file_number = number;
    }
    const ResumePoint point = chunks_.get_resume_point(replica);
    const TracePosition position =
        find_resume_position(directory, last_file_number, point.position, point.incarnation);
    return {replica, TraceReader(directory, position), find_interrupted_append(replica)};
  }

  // Skips the holders of the ID whose traces the checkpoint covers, or are absent.
  void skip_earlier_holders(ReplicaId replica) {
    const auto entry = options_.trusted_keys.replica_keys.find(replica);
    if (entry == options_.trusted_keys.replica_keys.end() || entry->second.size() < 2) return;
    const std::vector<PublicKey>& keys = entry->second;
    const TraceDecoder& decoder = chunks_.get_decoder(replica);
    const bool is_started = decoder.get_position().file_number != 0;
    const auto checked_key =
        is_started ? std::ranges::find(keys, decoder.get_header().public_key) : keys.begin();
    const auto find_next_key = [&] {
      return std::ranges::find(keys, read_first_header(get_trace_directory(replica)).public_key);
    };
    while (directories_[replica].size() > 1 && find_next_key() < checked_key)
      directories_[replica].pop_front();
    const bool may_be_absent =
        is_started || options_.accepts_pruned_traces || contains_replica(options_.lost_replicas, replica);
    if (may_be_absent && find_next_key() > checked_key)
      chunks_.start_successor(replica, decoder.get_end() != TraceFileEnd::stopped);
  }

  void open_successor(TraceSource& source, bool is_lost) {
    const ReplicaId replica = source.replica;
    chunks_.add_chunk(replica, {}, SealCheck::immediate);
    if (!try_confirm_tail(replica)) validator_.report_unconfirmed_tail(replica);
    chunks_.start_successor(replica, is_lost);
    directories_[replica].pop_front();
    source = open_source(replica);
  }

  bool is_finished() const {
    return !validator_.get_oldest_pending_time() &&
           std::ranges::all_of(sources_, &TraceSource::has_reached_end);
  }

  // Reads the traces that have run out of events, or all if the replay is stalled. Returns whether any had
  // data.
  bool read_sources(uint64_t poll, bool is_stalled) {
    const uint64_t limit = is_stalled ? Validator::max_pending_event_count : low_pending_event_count;
    bool has_data = false;
    for (TraceSource& source : sources_) {
      if ((is_stalled || !source.has_reached_end) && validator_.get_pending_count(source.replica) < limit) {
        has_data |= read_source(source, poll);
      }
    }
    return has_data;
  }

  std::optional<TraceAnchor> load_anchor(ReplicaId replica) const {
    if (options_.signers_directory.empty() || contains_replica(options_.lost_replicas, replica))
      return std::nullopt;
    return load_trace_anchor(
        get_anchor_path(options_.signers_directory / get_trace_directory(replica).filename()));
  }

  std::filesystem::path get_trace_directory(ReplicaId replica) const {
    return directories_.contains(replica) ? directories_.at(replica).front()
                                          : options_.directory / format_replica_name(replica);
  }

  std::optional<TracePosition> find_interrupted_append(ReplicaId replica) const {
    const std::optional<TraceAnchor> anchor = load_anchor(replica);
    if (!anchor || !has_interrupted_append(get_trace_directory(replica), *anchor)) return std::nullopt;
    return anchor->written_position;
  }

  TraceChunk read_chunk(TraceSource& source) const {
    // A running replica has completed the append since.
    if (source.interrupted_position == source.reader.get_position()) {
      source.interrupted_position = find_interrupted_append(source.replica);
    }
    return source.interrupted_position ? source.reader.read_chunk(chunk_bytes, *source.interrupted_position)
                                       : source.reader.read_chunk(chunk_bytes);
  }

  bool read_source(TraceSource& source, uint64_t poll) {
    const bool is_lost = contains_replica(options_.lost_replicas, source.replica);
    try {
      if (!validator_.is_rejected(source.replica)) {
        const TraceChunk chunk = read_chunk(source);
        chunks_.add_chunk(source.replica, chunk, SealCheck::deferred);
        if (!chunk.records.empty()) return true;
        if (!source.has_reached_end && !is_lost && !source.interrupted_position) {
          source.reader.check_end(chunks_.get_decoder(source.replica));
        }
      }
    } catch (const Error& error) {
      validator_.reject_trace(source.replica, error.what());
    }
    if (directories_[source.replica].size() > 1) {
      open_successor(source, is_lost);
      return true;
    }
    if (!source.has_reached_end && is_lost) validator_.report_lost_tail(source.replica);
    if (!source.has_reached_end) report_end_of_copy(source.replica);
    source.has_reached_end = true;
    validator_.mark_complete(source.replica, poll);
    return false;
  }

  void report_end_of_copy(ReplicaId replica) {
    const std::optional<TraceAnchor> anchor = load_anchor(replica);
    if (!anchor || !anchor->is_copy || validator_.is_rejected(replica)) return;
    has_copied_trace_ = true;
    if (chunks_.get_decoder(replica).get_end() == TraceFileEnd::stopped) {
      validator_.report_stopped_copy(replica);
    } else {
      validator_.report_copied_tail(replica);
    }
  }

  void mark_absent_traces_complete(uint64_t poll) {
    for (ReplicaSet absent = validator_.get_known_replicas() & ~present_replicas_; absent != 0;
         absent &= absent - 1) {
      validator_.mark_complete(static_cast<ReplicaId>(std::countr_zero(absent)), poll);
    }
  }

  void reject_absent_traces() {
    for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
      if (contains_replica(validator_.get_expected_replicas() & ~options_.lost_replicas, replica) &&
          chunks_.get_decoder(replica).get_position().file_number == 0) {
        validator_.reject_trace(replica,
                                "the trace is missing; if its machine was lost, name it with --lost");
      }
    }
  }

  // Returns whether the replica's anchor covers everything that was read. Rejects a trace that contradicts
  // it.
  bool try_confirm_tail(ReplicaId replica) {
    const std::optional<TraceAnchor> anchor = load_anchor(replica);
    if (!anchor || validator_.is_rejected(replica)) return false;
    const TracePosition end = chunks_.get_decoder(replica).get_position();
    // An old copy of the anchor can describe a tail that a power loss has taken since.
    if (anchor->written_position.file_number < end.file_number) return false;
    try {
      verify_anchored_file(get_trace_directory(replica), *anchor);
    } catch (const Error& error) {
      validator_.reject_trace(
          replica, fmt::format("{}; if its machine lost power, name it with --lost", error.what()));
      return false;
    }
    return anchor->written_position >= end || anchor->synced_position >= end;
  }

  const DirectoryValidationOptions& options_;
  ChunkValidator chunks_;
  Validator& validator_;
  // For each ID, the directory that is being read, and those of its later holders.
  std::map<ReplicaId, std::deque<std::filesystem::path>> directories_;
  std::vector<TraceSource> sources_;
  ReplicaSet present_replicas_ = 0;
  bool has_copied_trace_ = false;
};

}  // namespace

std::map<ReplicaId, std::filesystem::path> find_trace_directories(const std::filesystem::path& directory) {
  std::map<ReplicaId, std::filesystem::path> directories;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    const std::filesystem::path path = directory / format_replica_name(replica);
    if (is_directory(path)) directories[replica] = path;
  }
  if (directories.empty()) {
    throw_error(ErrorCode::not_found, "{} holds no replica's trace directory, such as r0",
                directory.string());
  }
  return directories;
}

DirectoryValidation validate_trace_directory(const DirectoryValidationOptions& options) {
  DirectoryValidation result;
  for (int attempt = 1;; ++attempt) {
    const FileNumbers before = list_first_file_numbers(options.directory);
    result = DirectoryValidator(options).run_validation();
    const FileNumbers after = list_first_file_numbers(options.directory);
    if (result.report.is_valid() || before == after) break;
    // Running replicas may have pruned segments before they were read, or a new one has joined.
    if (attempt < max_attempt_count) continue;
    if (!rejects_changed_trace(result.report, before, after)) break;
    throw_error(ErrorCode::unavailable,
                "the replicas pruned segments in {} before they were read, in each of {} attempts; validate "
                "the output of lemark incident collect",
                options.directory.string(), max_attempt_count);
  }
  if (result.report.event_count == 0 && result.report.violations.empty()) {
    throw_error(ErrorCode::not_found, "the traces in {} hold no event", options.directory.string());
  }
  return result;
}

}  // namespace lemark
