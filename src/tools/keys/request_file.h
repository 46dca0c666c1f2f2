#pragma once

// A change of keys that waits for its approval: the line "lemark/key-request/v1", and the request in base64.

#include <filesystem>

#include "client/types.h"

namespace lemark {

void save_key_request(const std::filesystem::path& path, const TransferRequest& request);
// Throws Error(invalid_argument) unless the file holds a valid add_key or revoke_key.
TransferRequest load_key_request(const std::filesystem::path& path);

}  // namespace lemark
