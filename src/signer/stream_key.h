#pragma once

// A removed replica erases its key at once, but the validator may still lack the end of its trace, and would
// report `partial` for good. So the key first signs a second one, with which only that trace can be streamed.

#include <optional>

#include "crypto/signature.h"
#include "io/file_system.h"

namespace lemark {

struct StreamKeyGrant {
  PublicKey replica_key{};
  Signature signature{};

  bool is_valid_for(const PublicKey& stream_key) const;
  static auto tie_fields(auto& self) { return std::tie(self.replica_key, self.signature); }
};

struct StreamKey {
  SigningKey key;
  StreamKeyGrant grant;
};

void save_stream_key(FileSystem& file_system, const std::filesystem::path& signer_directory,
                     const SigningKey& replica_key);
// Returns nothing if the file is missing or damaged.
std::optional<StreamKey> load_stream_key(FileSystem& file_system,
                                         const std::filesystem::path& signer_directory);
// Call it once the validator has the whole trace. The file may be missing.
void remove_stream_key(FileSystem& file_system, const std::filesystem::path& signer_directory);

}  // namespace lemark
