#include "testing/simulated_inode.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr uint64_t sector_bytes = 512;

}  // namespace

size_t SimulatedInode::read_at(uint64_t offset, std::span<uint8_t> output) const {
  if (offset >= content_.size) return 0;
  output = output.first(std::min<uint64_t>(output.size(), content_.size - offset));
  const Bytes stored = copy_prefix_range(offset, output.size());
  std::fill(std::copy(stored.begin(), stored.end(), output.begin()), output.end(), 0);
  return output.size();
}

void SimulatedInode::write_at(uint64_t offset, ByteView data) {
  changes_.push_back({offset, to_bytes(data), content_.size, copy_prefix_range(offset, data.size())});
  apply_write(offset, data);
}

void SimulatedInode::resize_to(uint64_t size) {
  changes_.push_back({size, std::nullopt, content_.size, copy_prefix_range(size, UINT64_MAX)});
  apply_resize(size);
}

void SimulatedInode::corrupt_byte(uint64_t offset) {
  std::array<uint8_t, 1> byte{};
  read_at(offset, byte);
  byte[0] ^= 0xff;
  apply_write(offset, byte);
}

void SimulatedInode::drop_random_changes(std::mt19937_64& random) {
  if (changes_.empty()) return;
  std::for_each(changes_.rbegin(), changes_.rend(), [this](const Change& change) { undo_change(change); });
  constexpr std::array<uint64_t, 5> keep_percentages{0, 10, 50, 90, 100};
  const uint64_t keep_percentage = keep_percentages[random() % keep_percentages.size()];
  const auto should_keep = [&] { return random() % 100 < keep_percentage; };
  for (const Change& change : changes_) {
    if (!change.data) {
      if (should_keep()) apply_resize(change.offset);
      continue;
    }
    uint64_t offset = change.offset;
    for (ByteView remaining = *change.data; !remaining.empty();) {
      const size_t size = std::min<size_t>(remaining.size(), sector_bytes - offset % sector_bytes);
      if (should_keep()) apply_write(offset, remaining.first(size));
      remaining = remaining.subspan(size);
      offset += size;
    }
  }
  changes_.clear();
}

Bytes SimulatedInode::copy_prefix_range(uint64_t offset, uint64_t size) const {
  if (offset >= content_.prefix.size()) return {};
  const ByteView suffix = ByteView(content_.prefix).subspan(offset);
  return to_bytes(suffix.first(std::min<uint64_t>(size, suffix.size())));
}

void SimulatedInode::apply_write(uint64_t offset, ByteView data) {
  if (data.empty()) return;
  const uint64_t end = offset + data.size();
  if (content_.prefix.size() < end) content_.prefix.resize(end);
  std::copy(data.begin(), data.end(), content_.prefix.data() + offset);
  content_.size = std::max(content_.size, end);
}

void SimulatedInode::apply_resize(uint64_t size) {
  if (content_.prefix.size() > size) content_.prefix.resize(size);
  content_.size = size;
}

void SimulatedInode::undo_change(const Change& change) {
  if (change.data) apply_write(change.offset, Bytes(change.data->size()));
  apply_write(change.offset, change.old_data);
  apply_resize(change.old_size);
}

}  // namespace lemark
