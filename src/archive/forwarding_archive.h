#pragma once

#include "archive/archive.h"

namespace lemark {

// The base of archives that change or observe some calls.
class ForwardingArchive : public Archive {
 public:
  explicit ForwardingArchive(std::shared_ptr<Archive> archive) : archive_(std::move(archive)) {}

  std::string get_location() const override { return archive_->get_location(); }
  void write_object(const std::string& name, ByteView content) override {
    archive_->write_object(name, content);
  }
  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return archive_->read_range(name, offset, max_bytes);
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return archive_->read_back_object(name, max_bytes);
  }
  std::vector<std::string> list_objects(const std::string& directory) override {
    return archive_->list_objects(directory);
  }
  void reset_volume_binding() override { archive_->reset_volume_binding(); }
  std::string read_object_identity(const std::string& name) override {
    return archive_->read_object_identity(name);
  }
  std::string find_foreign_object() override { return archive_->find_foreign_object(); }

 private:
  std::shared_ptr<Archive> archive_;
};

}  // namespace lemark
