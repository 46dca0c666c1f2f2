#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <numeric>
#include <vector>

namespace lemark {

// Returns the stable sort of `input` by `get_key`, in linear time if `get_fraction` is uniform over 64 bits,
// and in O(n log n) otherwise. `get_fraction` must not decrease as the key increases. `input` has fewer than
// 2^32 elements.
template <typename Element, typename KeyFunction, typename FractionFunction>
std::vector<Element> sort_by_buckets(const std::vector<Element>& input, KeyFunction get_key,
                                     FractionFunction get_fraction) {
  constexpr size_t mean_bucket_size = 2;
  constexpr ptrdiff_t max_insertion_sort_size = 32;
  const uint64_t bucket_count = input.size() / mean_bucket_size + 1;
  const auto get_bucket = [&](const Element& element) {
    return (get_fraction(element) >> 32) * bucket_count >> 32;
  };
  // Each offset moves from the start of its bucket to the end.
  std::vector<uint32_t> offsets(bucket_count + 1);
  for (const Element& element : input) ++offsets[get_bucket(element) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<Element> output(input.size());
  for (const Element& element : input) output[offsets[get_bucket(element)]++] = element;

  auto begin = output.begin();
  for (const uint32_t end_offset : offsets) {
    const auto end = output.begin() + end_offset;
    if (end - begin > max_insertion_sort_size) std::ranges::stable_sort(begin, end, {}, get_key);
    for (auto next = begin; next != end; ++next) {
      for (auto moved = next;
           moved != begin && std::invoke(get_key, moved[0]) < std::invoke(get_key, moved[-1]); --moved) {
        std::iter_swap(moved, moved - 1);
      }
    }
    begin = end;
  }
  return output;
}

}  // namespace lemark
