#include "trace/trace_appender.h"

#include "common/named_thread.h"

namespace lemark {
namespace {

constexpr size_t file_page_bytes = 4096;
constexpr auto max_store_duration = std::chrono::milliseconds(100);
// Well below the election timeout, and well above the delay of a runnable thread.
constexpr auto write_timeout = std::chrono::milliseconds(20);
// Beyond this, the caller waits for the disk. It is over a million events.
constexpr uint64_t max_unwritten_bytes = uint64_t{64} << 20;

}  // namespace

bool TraceAppender::append_records(const MappedFile& segment, TracePosition position, ByteView records) {
  if (slow_sync_count_ > 0 || written_bytes_ != queued_bytes_)
    return queue_records(segment, position, records);
  const auto start_time = std::chrono::steady_clock::now();
  store_records(segment, position, records);
  // No anchor is published before the first header.
  if (position.offset > 0 && std::chrono::steady_clock::now() - start_time > max_store_duration)
    record_slow_disk();
  return true;
}

void TraceAppender::store_records(const MappedFile& segment, TracePosition position, ByteView records) {
  uint8_t* output = segment.get_bytes().data() + position.offset;
  std::memcpy(output + 1, records.data() + 1, records.size() - 1);
  // The first size makes the records visible, so a kill never leaves a partial one.
  std::atomic_ref(*output).store(records[0], std::memory_order_release);
  anchor_.add_records(position, records);
}

bool TraceAppender::queue_records(const MappedFile& segment, TracePosition position, ByteView records) {
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), "trace-write");
      set_thread_class(ThreadClass::relay);
      run_writes(stop_token);
    });
  }
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return error_ || queued_bytes_ - written_bytes_ < max_unwritten_bytes; });
  const bool was_idle = written_bytes_ == queued_bytes_;
  if (pending_writes_.empty() || position.offset == 0)
    pending_writes_.push_back({segment.get_path(), position});
  ByteWriter(pending_writes_.back().records).write_raw(records);
  queued_bytes_ += records.size();
  changed_.notify_all();
  if (was_idle)
    changed_.wait_for(lock, write_timeout, [&] { return error_ || written_bytes_ == queued_bytes_; });
  if (error_) throw Error(*error_);
  return written_bytes_ == queued_bytes_;
}

void TraceAppender::run_writes(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!error_ && changed_.wait(lock, stop_token, [&] { return !pending_writes_.empty(); })) {
    const PendingWrite write = std::move(pending_writes_.front());
    pending_writes_.pop_front();
    lock.unlock();
    const auto start_time = std::chrono::steady_clock::now();
    const std::string failure = describe_failure([&] { write_records(write); });
    if (std::chrono::steady_clock::now() - start_time > max_store_duration) record_slow_disk();
    lock.lock();
    if (failure.empty()) {
      written_bytes_ += write.records.size();
    } else {
      error_.emplace(ErrorCode::io_failure, failure);
    }
    changed_.notify_all();
  }
}

void TraceAppender::write_records(const PendingWrite& write) {
  if (std::exchange(open_file_number_, write.position.file_number) != write.position.file_number)
    segment_file_ = file_system_.open_file(write.path, OpenMode::read_write);
  if (!anchor_file_) anchor_file_ = file_system_.open_file(anchor_.get_path(), OpenMode::read_write);
  // A kill can end a write at any page boundary, and a reader takes more than one invisible record for
  // damage. So a record that crosses a boundary gets its size last, and the others of a page need one write.
  uint64_t offset = write.position.offset;
  for (ByteView records = write.records; !records.empty();) {
    size_t size = 0;
    while (size < records.size() && offset % file_page_bytes + size + records[size] <= file_page_bytes)
      size += records[size];
    if (size > 0) {
      segment_file_->write_at(offset, records.first(size));
    } else {
      size = records[0];
      segment_file_->write_at(offset + 1, records.subspan(1, size - 1));
      segment_file_->write_at(offset, records.first(1));
    }
    offset += size;
    records = records.subspan(size);
  }
  anchor_.add_records(write.position, write.records, anchor_file_.get());
}

void TraceAppender::wait_for_writes() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock,
                [&, end_bytes = queued_bytes_.load()] { return error_ || written_bytes_ >= end_bytes; });
  if (error_) throw Error(*error_);
}

void TraceAppender::save_synced_position(TracePosition position) {
  const std::shared_ptr<File> file =
      slow_sync_count_ > 0 ? file_system_.open_file(anchor_.get_path(), OpenMode::read_write) : nullptr;
  anchor_.save_synced_position(position, file.get());
}

void TraceAppender::record_fast_sync() {
  if (int count = slow_sync_count_; count > 0) slow_sync_count_.compare_exchange_strong(count, count - 1);
}

}  // namespace lemark
