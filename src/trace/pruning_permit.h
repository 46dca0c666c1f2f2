#pragma once

#include <filesystem>
#include <optional>

#include "crypto/signature.h"

namespace lemark {

constexpr std::string_view permit_file_name = "pruning-permit";
// The subdirectory of a trace directory with the segments that existed at the first violation.
constexpr std::string_view evidence_directory_name = "evidence";

// The validator's signed statement that its checkpoint covers a replica's segments below `file_number`. The
// replica stores it before it prunes, to show a validator without that checkpoint that the removal was legal.
struct PruningPermit {
  PublicKey replica_key{};
  uint64_t file_number = 0;
  bool has_violation = false;  // Whether that checkpoint holds a violation.

  Bytes sign_permit(const SigningKey& validator_key) const;
  static auto tie_fields(auto& self) {
    return std::tie(self.replica_key, self.file_number, self.has_violation);
  }
};

// Does not verify the signature. Returns a permit that covers nothing if `signed_permit` is malformed.
PruningPermit parse_pruning_permit(ByteView signed_permit);
// Returns nothing unless one of `validator_keys` has signed `signed_permit`.
std::optional<PruningPermit> verify_pruning_permit(ByteView signed_permit,
                                                   const std::vector<PublicKey>& validator_keys);

// Returns no bytes if `trace_directory` has no readable permit.
Bytes load_pruning_permit(const std::filesystem::path& trace_directory);
// Keeps a stored permit with a higher file_number, which a restored validator would otherwise lower.
void save_pruning_permit(const std::filesystem::path& trace_directory, ByteView signed_permit);

}  // namespace lemark
