#pragma once

#include <algorithm>
#include <vector>

namespace lemark {

// Sorts `elements`, and removes the repeated ones.
template <typename Element>
void sort_unique(std::vector<Element>& elements) {
  std::ranges::sort(elements);
  elements.erase(std::unique(elements.begin(), elements.end()), elements.end());
}

}  // namespace lemark
