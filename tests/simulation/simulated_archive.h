#pragma once

#include "archive/archive.h"
#include "common/error.h"

namespace lemark::simulation {

// A simulated job cannot block. So while this archive hangs, it answers as make_timeout_archive does after
// its timeout.
class SimulatedArchive final : public Archive {
 public:
  SimulatedArchive(size_t disk_index, std::shared_ptr<Archive> archive)
      : disk_index_(disk_index), archive_(std::move(archive)) {}

  void set_hung(bool is_hung) { is_hung_ = is_hung; }

  std::string get_location() const override {
    return fmt::format("disk{}:{}", disk_index_, archive_->get_location());
  }
  bool is_stalled() const override { return is_hung_; }
  void write_object(const std::string& name, ByteView content) override {
    get_responsive_archive().write_object(name, content);
  }
  std::optional<Bytes> try_read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return is_hung_ ? std::nullopt : archive_->try_read_range(name, offset, max_bytes);
  }
  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return get_responsive_archive().read_range(name, offset, max_bytes);
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return get_responsive_archive().read_back_object(name, max_bytes);
  }
  std::vector<std::string> list_objects(const std::string& directory) override {
    return get_responsive_archive().list_objects(directory);
  }

 private:
  Archive& get_responsive_archive() const {
    if (is_hung_) throw_error(ErrorCode::unavailable, "no response within the timeout");
    return *archive_;
  }

  size_t disk_index_;
  std::shared_ptr<Archive> archive_;
  bool is_hung_ = false;
};

}  // namespace lemark::simulation
