#include "io/waiting_file_system.h"

namespace lemark {

class WaitingFileSystem::WaitingFile final : public File {
 public:
  WaitingFile(WaitingFileSystem& owner, std::filesystem::path path, std::shared_ptr<File> file)
      : owner_(owner), path_(std::move(path)), file_(std::move(file)) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    return file_->read_at(offset, output);
  }
  void prefetch_range(uint64_t offset, size_t size) const override { file_->prefetch_range(offset, size); }
  void write_at(uint64_t offset, ByteView data) override {
    owner_.run_write([&] { file_->write_at(offset, data); });
  }
  void write_content(ByteView content) override {
    constexpr size_t min_large_bytes = size_t{64} << 10;
    owner_.run_write([&] {
      if (owner_.priority_ == WritePriority::deferrable && content.size() >= min_large_bytes)
        owner_.disk_space_.require_spare_bytes(path_, content.size());
      file_->write_content(content);
    });
  }
  void allocate_space(uint64_t size) override { file_->allocate_space(size); }
  void truncate_to(uint64_t size) override {
    owner_.run_write([&] { file_->truncate_to(size); });
  }
  void sync_data() override { file_->sync_data(); }
  uint64_t get_size() const override { return file_->get_size(); }
  Bytes get_identity() const override { return file_->get_identity(); }
  void evict_cached_prefix(uint64_t size) override { file_->evict_cached_prefix(size); }
  void acquire_lock() override { file_->acquire_lock(); }

 private:
  WaitingFileSystem& owner_;
  const std::filesystem::path path_;
  const std::shared_ptr<File> file_;
};

std::shared_ptr<File> WaitingFileSystem::open_file(const std::filesystem::path& path, OpenMode mode) {
  if (mode == OpenMode::read_only || mode == OpenMode::read_random) return base_.open_file(path, mode);
  std::shared_ptr<File> file;
  run_write([&] { file = base_.open_file(path, mode); });
  return std::make_shared<WaitingFile>(*this, path, std::move(file));
}

}  // namespace lemark
