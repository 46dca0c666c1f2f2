#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <type_traits>
#include <vector>

namespace lemark {

// Copies `input` to `output` in the stable order of `get_bucket`, whose results are below `bucket_count`.
// Calls `visit_bucket` with each bucket's part of `output`.
template <typename Element>
void distribute_elements(const auto& input, std::span<Element> output, uint32_t bucket_count,
                         const auto& get_bucket, const auto& visit_bucket) {
  // Each offset moves from the start of its bucket to the end.
  std::vector<uint32_t> offsets(size_t{bucket_count} + 1);
  for (size_t index = 0; index < input.size(); ++index) ++offsets[get_bucket(input[index]) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  for (size_t index = 0; index < input.size(); ++index)
    output[offsets[get_bucket(input[index])]++] = input[index];
  for (size_t bucket = 0, begin = 0; bucket < bucket_count; begin = offsets[bucket++]) {
    visit_bucket(output.subspan(begin, offsets[bucket] - begin));
  }
}

// A stable sort that is fastest for a few elements.
template <typename Element>
void sort_bucket(std::span<Element> bucket, const auto& get_key) {
  constexpr size_t max_insertion_sort_size = 32;
  if (bucket.size() > max_insertion_sort_size) std::ranges::stable_sort(bucket, {}, get_key);
  for (size_t next = 1; next < bucket.size(); ++next) {
    for (size_t moved = next;
         moved > 0 && std::invoke(get_key, bucket[moved]) < std::invoke(get_key, bucket[moved - 1]);
         --moved) {
      std::swap(bucket[moved], bucket[moved - 1]);
    }
  }
}

// Returns the stable sort of `input` by `get_key`, in linear time if `get_fraction` is uniform over 64 bits,
// and in O(n log n) otherwise. `get_fraction` must not decrease as the key increases. `input` is an array
// of fewer than 2^32 elements.
auto sort_by_buckets(const auto& input, const auto& get_key, const auto& get_fraction) {
  using Element = std::decay_t<decltype(input[0])>;
  // A first pass splits the input into partitions of at most about this size, which fit the cache.
  constexpr size_t partition_bytes = size_t{256} << 10;
  const auto partition_bits =
      static_cast<unsigned>(std::bit_width(input.size() * sizeof(Element) / partition_bytes));
  std::vector<Element> output(input.size());
  std::vector<Element> unsorted;
  distribute_elements<Element>(
      input, output, 1U << partition_bits,
      [&](const Element& element) { return get_fraction(element) >> 32 << partition_bits >> 32; },
      [&](std::span<Element> partition) {
        unsorted.assign(partition.begin(), partition.end());
        distribute_elements(
            unsorted, partition, partition.size(),
            [&](const Element& element) {
              return (get_fraction(element) << partition_bits >> 32) * partition.size() >> 32;
            },
            [&](std::span<Element> bucket) { sort_bucket(bucket, get_key); });
      });
  return output;
}

}  // namespace lemark
