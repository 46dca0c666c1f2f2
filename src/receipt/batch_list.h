#pragma once

#include "receipt/batch.h"

namespace lemark {

// parse_batch of each batch in `content`, where each follows its u32 length. It hashes all payloads together.
std::vector<SharedBatch> parse_batch_list(const SharedBytes& content);

}  // namespace lemark
