#pragma once

#include "archive/archive.h"
#include "common/parallel_loop.h"
#include "common/types.h"

namespace lemark {

constexpr uint64_t max_segment_entry_count = uint64_t{1} << 20;
constexpr uint64_t max_segment_frame_bytes = uint64_t{256} << 20;

struct HistoryOptions {
  // A segment ends with the frame that reaches a multiple of segment_entry_count, or that brings its
  // frames to segment_bytes, or its payment keys to segment_payment_key_count. Replicas with equal values
  // seal equal segments, and share archived objects.
  uint64_t segment_entry_count = uint64_t{1} << 17;
  uint64_t segment_bytes = uint64_t{64} << 20;
  // One marker has up to 3,000 keys, in a few compressed bytes. Only tests change this value.
  uint64_t segment_payment_key_count = 4 * max_segment_entry_count;

  // With fewer than two, nothing local is ever deleted.
  std::vector<std::shared_ptr<Archive>> archives;
  // The newest sealed segments stay on the local disk up to this size, unless the disk is nearly full.
  uint64_t local_retention_bytes = uint64_t{16} << 30;
  // A lookup spends most of its time waiting for about four reads, so slow archives need more threads.
  size_t lookup_thread_count = 24;
  // Runs the archive reads of one search by reference alone.
  ParallelLoop run_archive_loop = run_serial_loop;
  // The catalog folds this many entries into a page. Only tests change it.
  size_t catalog_page_entry_count = 256;
  // A span of the reference tree with more keys in one table gets no tables. Only tests change it.
  size_t max_table_entry_count = 32 * max_segment_entry_count;
  // One sealed segment is checked, with all its copies, per interval.
  Duration scrub_interval = std::chrono::seconds(10);
};

}  // namespace lemark
