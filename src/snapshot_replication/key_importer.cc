#include "snapshot_replication/key_importer.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// They keep an import near 256 KiB, so that it delays no transfer by more than a frame does.
constexpr uint64_t max_import_entry_count = 16'384;
constexpr size_t max_import_payment_count = 2048;
// With a shorter delay, the leader would take the signatures of a small ledger for a flood (PeerThrottle).
constexpr Duration import_request_delay = std::chrono::milliseconds(5);
constexpr Duration import_warning_interval = std::chrono::minutes(1);

struct ImportSources {
  const History& history;
  const PieceStore& pieces;
  SharedSnapshot snapshot;  // The certified one, or null.
  WindowKeyReader& window_reader;
};

// A segment's index has the references too, and can outlast its frames. So can the duplicate window, which
// drops no record until the lost ranges are imported (SnapshotStore::build_snapshot).
// Later imports can need the window through `limit_index`.
KeyImportContent read_surviving_references(const ImportSources& sources, IndexRange range,
                                           LogIndex limit_index) {
  if (!sources.snapshot || sources.snapshot->id.last_id.index < range.first_index)
    throw_error(ErrorCode::not_found, "no certified snapshot covers the lost index {}", range.first_index);
  KeyImportContent content{
      .first_index = range.first_index, .last_index = range.last_index, .lacks_keys = true};
  sources.history.read_surviving_segments(range, [&](SegmentReader& segment) {
    const LeafList leaves = segment.read_leaves(intersect_ranges(range, segment.get_range()));
    for (size_t offset = 0; offset < leaves.size(); ++offset) {
      const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
      if (const auto* transfer = std::get_if<TransferBody>(&leaf.body))
        content.add_reference(transfer->fields);
    }
  });
  std::vector<PermanentKey>& names = content.keys.names;
  sources.window_reader.append_keys(sources.pieces, *sources.snapshot, range, limit_index, names);
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return content;
}

KeyImportContent read_import_content(const ImportSources& sources, const KeyImportRequest& request) {
  const History& history = sources.history;
  KeyImportContent content{request.first_index};
  while (true) {
    const LogIndex index = content.last_index + 1;
    if (const auto range = history.get_lost_ranges().find_abandoned_range({index, index})) {
      if (index > request.first_index) return content;
      return read_surviving_references(sources, {index, std::min(range->last_index, request.limit_index)},
                                       range->last_index);
    }
    for (const SharedFrame& frame : history.read_frames(index)) {
      // The previous import has ended within this frame, before a copy of it returned.
      if (frame->header.first_index < index && history.get_lost_ranges().is_signed({index, index}))
        return read_surviving_references(sources, {index, frame->header.get_last_id().index}, index);
      content.add_frame(*frame, decompress_batches(frame->batches));
      if (content.last_index >= request.limit_index || content.keys.names.size() >= max_import_entry_count ||
          content.payments.size() >= max_import_payment_count) {
        return content;
      }
    }
  }
}

}  // namespace

// confirmed_time starts at the ledger time before the first frame of version 4, and never falls. Each signer
// checks its clock here, so that time is not ahead of a majority's clocks.
bool KeyImporter::is_import_allowed() const {
  if (ledger_.get_key_import().is_complete()) return false;
  if (frame_log_.get_log_format_version() >= format_version_4) return true;
  Environment& environment = runtime_.environment;
  const auto is_upgraded = [&](const ReplicaRecord& replica) {
    return environment.get_announced_version(replica.id) >= format_version_4;
  };
  return ledger_.get_time() <= environment.get_wall_time() + max_clock_skew.count() &&
         (!consensus_.is_leader() ||
          std::ranges::all_of(configurations_.get_latest()->replicas, is_upgraded));
}

void KeyImporter::select_request(const KeyImportRequest& request) {
  if (std::exchange(request_, request) == request) return;
  content_.reset();
  read_start_time_ = runtime_.get_time();
}

void KeyImporter::handle_message(const Cause& cause, const KeyImportRequest& message) {
  if (message.first_index == 0 || message.first_index > message.limit_index ||
      message.limit_index - message.first_index >= max_import_entry_count) {
    throw_error(ErrorCode::invalid_argument, "the entries {} to {} are not the range of a key import",
                message.first_index, message.limit_index);
  }
  if (cause.sender != leader_monitor_.get_leader() || !is_import_allowed() ||
      message.limit_index > consensus_.get_commit_id().index) {
    return;
  }
  select_request(message);
  read_content();
  send_signature();
}

void KeyImporter::discard_stale_content() {
  // The replicas abandon a range at different times, and must then agree on the content.
  if (const auto ranges = history_.get_lost_ranges().list_abandoned_ranges();
      std::exchange(abandoned_ranges_, ranges) != ranges)
    content_.reset();
  // Two snapshots differ in the records that a reuse has replaced, so the replicas converge on the latest.
  const LogIndex snapshot_index = window_reader_.get_snapshot_index();
  if (content_ && snapshot_index != 0 && snapshot_index != snapshotter_.get_certified_index() &&
      runtime_.get_time() >= next_rescan_time_) {
    content_.reset();
    window_reader_ = {};
  }
}

void KeyImporter::read_content() {
  if (is_reading_) return;
  discard_stale_content();
  if (content_) return;
  is_reading_ = true;
  const auto& certified = snapshotter_.get_certified();
  const ImportSources sources{history_, snapshotter_.get_store().get_pieces(),
                              certified ? certified->snapshot : nullptr, window_reader_};
  const auto read_range = std::bind_front(read_import_content, sources, request_);
  const Duration start_time = runtime_.get_time();
  runtime_.submit_job(JobQueue::history, [this, request = request_, read_range, start_time]() -> Completion {
    return [this, request, start_time, result = capture_error(read_range)]() mutable {
      is_reading_ = false;
      // Slower peers need time for the same scan.
      const Duration now = runtime_.get_time();
      max_read_duration_ = std::max(max_read_duration_, now - start_time);
      next_rescan_time_ = now + runtime_.options.election_timeout + 2 * max_read_duration_;
      finish_read(request, std::move(result));
    };
  });
}

void KeyImporter::finish_read(const KeyImportRequest& request, Result<KeyImportContent> result) {
  if (request != request_) return read_content();
  if (const auto* error = std::get_if<Error>(&result)) {
    // History indexes an entry shortly after its commit, so the first failures are no cause for a warning.
    const Duration now = runtime_.get_time();
    if (now < std::max(next_warning_time_, read_start_time_ + runtime_.options.election_timeout)) return;
    next_warning_time_ = now + import_warning_interval;
    return spdlog::warn(
        "format version 4 needs the keys of the entries from index {} on, which this replica cannot read: {}",
        request.first_index, error->what());
  }
  content_ = std::move(std::get<KeyImportContent>(result));
  own_signature_ = signer_.attest_key_import(content_->compute_digest());
  send_signature();
}

void KeyImporter::send_signature() {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (content_ && leader != no_replica && leader != runtime_.get_self())
    messenger_.send_message(leader, own_signature_);
}

void KeyImporter::handle_message(const Cause& cause, const KeyImportSignature& message) {
  const auto configuration = ledger_.get_configuration();
  if (!consensus_.is_leader() || ledger_.get_key_import().is_complete() ||
      configuration->number != configuration_number_ ||
      configuration->find_replica(cause.sender) == nullptr) {
    return;
  }
  verify_replica_signatures(*configuration,
                            encode_key_import_statement(runtime_.get_origin(), message.content_digest),
                            {{cause.sender, message.signature}});
  signatures_[cause.sender] = message;
}

std::vector<ReplicaSignature> KeyImporter::collect_majority(const Digest& content_digest) const {
  const ReplicaSet voters = ledger_.get_configuration()->get_voters();
  std::vector<ReplicaSignature> signatures;
  for (const auto& [replica, message] : signatures_) {
    if (message.content_digest == content_digest && contains_replica(voters, replica))
      signatures.push_back({replica, message.signature});
  }
  if (!contains_majority(collect_replicas(signatures), voters)) signatures.clear();
  return signatures;
}

// Imports wait for commits and snapshots, so that they fill neither the log's pipeline nor the memory.
void KeyImporter::append_import() {
  if (!content_ || !log_writer_.has_capacity() || !log_writer_.has_space_for_writes() ||
      snapshotter_.count_overdue_snapshots() > 1 ||
      ledger_.get_committed_key_import().imported_index + 1 != content_->first_index) {
    return;
  }
  signatures_[runtime_.get_self()] = own_signature_;
  std::vector<ReplicaSignature> signatures = collect_majority(own_signature_.content_digest);
  if (signatures.empty()) return;
  const KeyImport key_import{std::move(*content_), std::move(signatures)};
  select_request({});
  proposer_.append_control_entry({EntryKind::key_import, encode_fields(key_import)});
  runtime_.environment.increment_counter("key_import_appended");
  if (ledger_.get_key_import().is_complete())
    spdlog::info("imported the keys of all {} entries before format version 4",
                 key_import.content.last_index);
}

void KeyImporter::hand_over_if_unable_to_read() {
  if (runtime_.get_time() - read_start_time_ <
      runtime_.options.election_timeout * timeouts::key_import_handover) {
    return;
  }
  read_start_time_ = runtime_.get_time();
  if (std::ranges::any_of(signatures_, [&](const auto& entry) {
        const Digest& digest = entry.second.content_digest;
        return (!content_ || digest != own_signature_.content_digest) && !collect_majority(digest).empty();
      }))
    leadership_.hand_over_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
}

void KeyImporter::make_progress() {
  if (!is_reading_ && window_reader_.get_snapshot_index() != 0 &&
      ledger_.get_committed_key_import().is_complete())
    window_reader_ = {};
  if (!snapshotter_.can_append_entry() || !is_import_allowed()) return;
  const auto [imported_index, target_index, lost_key_time] = ledger_.get_key_import();
  const uint64_t entry_count =
      std::clamp<uint64_t>(runtime_.options.snapshots.interval_entry_count, 1, max_import_entry_count);
  const LogIndex limit_index =
      std::min({imported_index + entry_count, target_index, consensus_.get_commit_id().index});
  if (limit_index <= imported_index) return;
  const uint64_t configuration_number = ledger_.get_configuration()->number;
  if (request_.first_index != imported_index + 1 || request_term_ != consensus_.get_term() ||
      configuration_number_ != configuration_number) {
    select_request({imported_index + 1, limit_index});
    request_term_ = consensus_.get_term();
    configuration_number_ = configuration_number;
    signatures_.clear();
    next_request_time_ = runtime_.get_time() + import_request_delay;
    timer_.schedule_wakeup(runtime_, next_request_time_);
  }
  if (runtime_.get_time() >= next_request_time_) {
    next_request_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
    messenger_.broadcast_message(request_);
    read_content();
  }
  append_import();
  hand_over_if_unable_to_read();
}

}  // namespace lemark
