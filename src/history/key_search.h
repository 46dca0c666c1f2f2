#pragma once

#include "history/history.h"

namespace lemark {

// Returns every block of `range` that may have one of `keys`, sorted and distinct. Either all keys have
// tree_key_flag, or none has. It reads each bucket once, so many keys cost far less than a search for each.
// It blocks like a method of History, and throws an Error unless it has covered all of `range` that is not
// abandoned (see LostRanges).
std::vector<KeyHit> search_keys(const History& history, std::vector<SearchKey> keys, IndexRange range);

}  // namespace lemark
