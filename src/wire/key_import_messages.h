#pragma once

// The peer messages that collect the signatures of a key import (ledger/key_import.h).

#include "receipt/checkpoint.h"
#include "receipt/format_version.h"

namespace lemark {

// From the leader. The import ends with the frame that holds `limit_index`, or earlier if it is full.
struct KeyImportRequest {
  static constexpr std::string_view name = "key_import_request";
  static constexpr FormatVersion min_version = format_version_4;
  LogIndex first_index = 0;
  LogIndex limit_index = 0;

  bool operator==(const KeyImportRequest&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.first_index, self.limit_index); }
};

struct KeyImportSignature {
  static constexpr std::string_view name = "key_import_signature";
  static constexpr FormatVersion min_version = format_version_4;
  Digest content_digest{};
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.content_digest, self.signature); }
};

}  // namespace lemark
