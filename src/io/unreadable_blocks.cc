#include "io/unreadable_blocks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

namespace lemark {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t disk_block_bytes = 4096;
constexpr auto retry_interval = std::chrono::milliseconds(100);
constexpr auto retry_timeout = std::chrono::seconds(5);
// Readers pass a bad block many times, so a timeout suspends the waiting for this long.
constexpr auto retry_suspension = std::chrono::seconds(30);

bool try_read_block(const File& file, uint64_t offset, std::span<uint8_t> output) {
  static std::atomic<Clock::time_point> suspension_end{Clock::time_point::min()};
  const Clock::time_point deadline = Clock::now() + retry_timeout;
  while (true) {
    try {
      file.read_at(offset, output);
      return true;
    } catch (const UnreadableBlock&) {
      if (Clock::now() < suspension_end.load()) return false;
    }
    if (Clock::now() >= deadline) {
      suspension_end = Clock::now() + retry_suspension;
      return false;
    }
    std::this_thread::sleep_for(retry_interval);
  }
}

// Reads block by block, after `error` from a read of the whole range.
size_t fill_unreadable_blocks(const File& file, uint64_t offset, std::span<uint8_t> output,
                              const Error& error) {
  size_t unreadable_count = 0;
  for (size_t position = 0; position < output.size();) {
    const auto block = output.subspan(
        position,
        std::min(output.size() - position, disk_block_bytes - (offset + position) % disk_block_bytes));
    if (!try_read_block(file, offset + position, block)) {
      std::ranges::fill(block, 0xff);
      ++unreadable_count;
    }
    position += block.size();
  }
  if (unreadable_count > 0) spdlog::warn("{}; {} blocks count as damaged", error.what(), unreadable_count);
  return unreadable_count;
}

}  // namespace

size_t read_around_damage(const File& file, uint64_t offset, std::span<uint8_t> output) {
  try {
    file.read_at(offset, output);
    return 0;
  } catch (const UnreadableBlock& error) {
    return fill_unreadable_blocks(file, offset, output, error);
  }
}

Bytes read_range_around_damage(const File& file, uint64_t offset, size_t size) {
  try {
    return read_file_range(file, offset, size);
  } catch (const UnreadableBlock& error) {
    Bytes content(size);
    fill_unreadable_blocks(file, offset, content, error);
    return content;
  }
}

Bytes read_file_around_damage(FileSystem& file_system, const std::filesystem::path& path) {
  const auto file = file_system.open_file(path, OpenMode::read_only);
  return read_range_around_damage(*file, 0, file->get_size());
}

}  // namespace lemark
