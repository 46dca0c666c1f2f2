#include "pipeline/log_writer.h"

namespace lemark {
namespace {

constexpr size_t max_unwritten_bytes = size_t{32} << 20;
// Less than this waits for the next checkpoint, since the store would only buffer it.
constexpr size_t min_unsynced_job_bytes = size_t{1} << 20;
// For record headers, certificates and the frames of later elections.
constexpr size_t min_spare_bytes = size_t{1} << 20;

// Starting a segment holds up the log for several syncs. With equal sizes, every replica would start one at
// the same frame, and no majority could commit meanwhile.
LogStoreOptions stagger_file_size(LogStoreOptions options, ReplicaId id) {
  options.segment_bytes -= options.segment_bytes / 64 * (id % 16);
  return options;
}

}  // namespace

LogWriter::LogWriter(Runtime& runtime, DiskStatus& status, const Consensus& consensus, ProtocolLog& log)
    : Component(runtime),
      status_(status),
      consensus_(consensus),
      log_(log),
      store_(runtime_.environment.get_waiting_file_system(WritePriority::essential),
             runtime_.options.data_directory / "log",
             stagger_file_size(runtime_.options.log, runtime_.options.id)),
      available_bytes_(read_available_bytes()) {
  publish_space();
}

void LogWriter::publish_space() {
  space_ = runtime_.environment.get_space_status();
  status_ = {.has_space_for_writes = has_space_for_writes(),
             .has_space_for_frames = has_space_for_frames(),
             .log_stall_duration = get_stall_duration()};
}

// A snapshot must leave the half of the reserve in which followers still store frames.
uint64_t LogWriter::get_required_bytes() const {
  const uint64_t min_bytes = runtime_.options.min_available_disk_bytes;
  return std::max(min_bytes, min_bytes / 2 + runtime_.status.snapshots.expected_bytes);
}

std::string_view LogWriter::get_full_directory_name() const {
  return available_bytes_ < get_required_bytes() && !space_.is_waiting ? "data" : space_.directory_name;
}

uint64_t LogWriter::read_available_bytes() const {
  return runtime_.environment.get_file_system().get_available_bytes(runtime_.options.data_directory);
}

void LogWriter::write_frame(const SharedFrame& frame) {
  operations_.emplace_back([frame, &environment = runtime_.environment](LogStore& store) {
    environment.record_format_version(frame->get_version());
    store.append_record(frame);
  });
  queued_bytes_ += frame->encoded.size();
  needs_sync_ = needs_sync_ || frame->proposal.has_value();
}

void LogWriter::write_certificate(std::shared_ptr<const CommitCertificate> certificate) {
  certificate_ = std::move(certificate);
}

void LogWriter::rewrite_log(StoreOperation operation) {
  ++log_epoch_;
  operations_.push_back(std::move(operation));
  needs_sync_ = true;
}

bool LogWriter::has_capacity() const { return queued_bytes_ + running_bytes_ < max_unwritten_bytes; }

bool LogWriter::can_store_frame(const Frame& frame) const {
  const uint64_t byte_count = queued_bytes_ + running_bytes_ + frame.encoded.size() + min_spare_bytes;
  return byte_count <= std::max(preallocated_bytes_, available_bytes_ + space_.reserved_bytes);
}

Duration LogWriter::get_stall_duration() const {
  return is_waiting_for_disk_ ? runtime_.get_time() - job_start_time_ : Duration{};
}

void LogWriter::handle_tick() {
  publish_space();
  if (is_running_ || runtime_.get_time() - job_start_time_ < runtime_.options.heartbeat_interval) return;
  if (certificate_) {
    needs_sync_ = true;
    start_job();
  } else if (!has_space_for_writes() ||
             runtime_.get_time() - job_start_time_ > runtime_.options.election_timeout) {
    start_job();  // An empty job only measures the free space.
  }
}

void LogWriter::make_progress() {
  if (!is_running_ && (needs_sync_ || queued_bytes_ >= min_unsynced_job_bytes)) start_job();
}

void LogWriter::start_job() {
  if (required_snapshot_index_) return;
  if (certificate_) {
    operations_.emplace_back([certificate = std::exchange(certificate_, {})](LogStore& store) {
      store.append_record(*certificate);
    });
  }
  is_running_ = true;
  is_waiting_for_disk_ = true;
  job_start_time_ = runtime_.get_time();
  running_bytes_ = std::exchange(queued_bytes_, 0);
  FileSystem& file_system = runtime_.environment.get_file_system();
  runtime_.submit_job(
      JobQueue::log,
      [this, &file_system, operations = std::exchange(operations_, {}),
       needs_sync = std::exchange(needs_sync_, false), log_epoch = log_epoch_,
       last_id = consensus_.get_last_id()]() -> Completion {
        for (const StoreOperation& operation : operations) operation(store_);
        if (needs_sync) store_.sync_records();
        const uint64_t available_bytes = file_system.get_available_bytes(runtime_.options.data_directory);
        is_waiting_for_disk_ = false;
        return [=, this, stored_index = store_.get_synced_index(),
                preallocated_bytes = store_.get_preallocated_bytes()] {
          is_running_ = false;
          running_bytes_ = 0;
          if (needs_sync) runtime_.record_stage("log_sync", job_start_time_);
          available_bytes_ = available_bytes;
          preallocated_bytes_ = preallocated_bytes;
          publish_space();
          if (needs_sync && log_epoch == log_epoch_ && last_id.index > consensus_.get_durable_id().index) {
            log_.record_sync(last_id, stored_index);
          }
        };
      });
}

}  // namespace lemark
