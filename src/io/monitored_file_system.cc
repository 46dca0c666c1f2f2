#include "io/monitored_file_system.h"

#include <optional>

namespace lemark {

class MonitoredFileSystem::PendingRead {
 public:
  explicit PendingRead(MonitoredFileSystem& owner) : owner_(owner), position_(add_start_time(owner)) {}
  PendingRead(const PendingRead&) = delete;
  PendingRead& operator=(const PendingRead&) = delete;
  ~PendingRead() {
    const std::lock_guard lock(owner_.mutex_);
    owner_.read_start_times_.erase(position_);
  }

 private:
  using Position = decltype(read_start_times_)::iterator;

  static Position add_start_time(MonitoredFileSystem& owner) {
    const std::lock_guard lock(owner.mutex_);
    return owner.read_start_times_.insert(owner.read_start_times_.end(), std::chrono::steady_clock::now());
  }

  MonitoredFileSystem& owner_;
  Position position_;
};

class MonitoredFileSystem::MonitoredFile final : public File {
 public:
  MonitoredFile(MonitoredFileSystem& owner, std::shared_ptr<File> file)
      : owner_(owner), file_(std::move(file)) {}

  // A large read is timed in parts, so that its size is not taken for a stall.
  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    constexpr size_t max_part_bytes = size_t{4} << 20;
    size_t total_bytes = 0;
    for (size_t part_bytes = max_part_bytes; part_bytes == max_part_bytes; total_bytes += part_bytes) {
      const PendingRead read(owner_);
      part_bytes =
          file_->read_at(offset + total_bytes,
                         output.subspan(total_bytes, std::min(max_part_bytes, output.size() - total_bytes)));
    }
    return total_bytes;
  }
  void prefetch_range(uint64_t offset, size_t size) const override { file_->prefetch_range(offset, size); }
  void write_at(uint64_t offset, ByteView data) override { file_->write_at(offset, data); }
  void write_content(ByteView content) override { file_->write_content(content); }
  void allocate_space(uint64_t size) override { file_->allocate_space(size); }
  void truncate_to(uint64_t size) override { file_->truncate_to(size); }
  void sync_data() override { file_->sync_data(); }
  uint64_t get_size() const override { return file_->get_size(); }
  Bytes get_identity() const override { return file_->get_identity(); }
  void evict_cached_prefix(uint64_t size) override { file_->evict_cached_prefix(size); }
  void acquire_lock() override { file_->acquire_lock(); }

 private:
  MonitoredFileSystem& owner_;
  std::shared_ptr<File> file_;
};

Duration MonitoredFileSystem::get_read_stall_duration() const {
  const std::lock_guard lock(mutex_);
  if (read_start_times_.empty()) return {};
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - read_start_times_.front());
}

std::shared_ptr<File> MonitoredFileSystem::open_file(const std::filesystem::path& path, OpenMode mode) {
  std::optional<PendingRead> read;
  if (mode == OpenMode::read_only || mode == OpenMode::read_random) read.emplace(*this);
  return std::make_shared<MonitoredFile>(*this, base_.open_file(path, mode));
}

}  // namespace lemark
