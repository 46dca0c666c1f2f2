#include "io/record_ring.h"

#include <algorithm>

#include "common/codec.h"
#include "io/checksum.h"
#include "io/unreadable_blocks.h"

namespace lemark {
namespace {

constexpr size_t block_bytes = 4096;
constexpr size_t prefix_bytes = sizeof(uint64_t) + sizeof(uint32_t);  // The checksum and the size.

Bytes encode_copies(ByteView record) {
  const Bytes copy = encode_fields(compute_checksum(record), record);
  Bytes copies(RecordRing::get_stored_bytes(record.size()));
  std::copy(copy.begin(), copy.end(), copies.data());
  std::copy(copy.begin(), copy.end(), copies.data() + copies.size() / 2);
  return copies;
}

}  // namespace

size_t RecordRing::get_stored_bytes(size_t record_bytes) {
  return 2 * block_bytes * ((prefix_bytes + record_bytes + block_bytes - 1) / block_bytes);
}

std::vector<Bytes> RecordRing::read_copies(const File& file) {
  Bytes content(file.get_size());
  // More blocks could hold both copies of the newest record.
  if (const size_t count = read_around_damage(file, 0, content); count > 1)
    throw_error(ErrorCode::io_failure, "{} blocks of a ring of records are unreadable", count);
  std::vector<Bytes> copies;
  for (size_t offset = 0; offset + block_bytes <= content.size(); offset += block_bytes) {
    ByteReader reader(ByteView(content).subspan(offset));
    const auto checksum = reader.read_value<uint64_t>();
    const auto size = reader.read_value<uint32_t>();
    if (size == 0 || size > reader.get_remaining().size()) continue;
    const ByteView record = reader.read_raw(size);
    if (checksum == compute_checksum(record)) copies.push_back(to_bytes(record));
  }
  return copies;
}

RecordRing::RecordRing(std::shared_ptr<File> file, size_t file_bytes, ByteView first_record)
    : file_(std::move(file)), file_bytes_(file_bytes), end_offset_(get_stored_bytes(first_record.size())) {
  Bytes content = encode_copies(first_record);
  content.resize(file_bytes_);
  file_->write_at(0, content);
  file_->sync_data();
  // Linux may have cached that write as one folio, all of which every later sync would examine.
  file_->evict_cached_pages();
}

void RecordRing::append_record(ByteView record) {
  const Bytes copies = encode_copies(record);
  const size_t offset = end_offset_ + copies.size() <= file_bytes_ ? end_offset_ : 0;
  LEMARK_CHECK(offset > 0 || copies.size() <= newest_offset_,
               "a record of {} bytes would overwrite its predecessor in a ring of {} bytes", record.size(),
               file_bytes_);
  file_->write_at(offset, copies);
  file_->sync_data();
  newest_offset_ = offset;
  end_offset_ = offset + copies.size();
}

}  // namespace lemark
