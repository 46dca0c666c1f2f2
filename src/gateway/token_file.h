#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "crypto/hash.h"
#include "gateway/http_message.h"

namespace lemark {

struct TokenList {
  std::vector<std::pair<Digest, TokenScopes>> tokens;  // With the SHA-256 of each token.
  std::string failure;                                 // Of the first invalid line, which grants nothing.
};

// Each line is a token and its scopes, or a comment. A file's first token needs no scopes, and then has all.
TokenList parse_token_list(std::string_view text);

// The gateway's bearer tokens, which follow their file. A token that the file no longer grants stops working
// even if the file is invalid or missing, so that no typing error can undo a revocation.
class TokenFile {
 public:
  // Creates the file with one token if it is missing. Throws if it is invalid or has no token.
  explicit TokenFile(std::filesystem::path path);

  // Thread-safe. Returns no scope for an unknown token.
  TokenScopes find_scopes(std::string_view token) const;
  // Adopts content that the previous call has also read, and thus never that of an unfinished write.
  // While the content keeps changing, it revokes what neither of the two has granted.
  void reload_tokens();

 private:
  using FileVersion = std::array<int64_t, 4>;
  struct Content {
    FileVersion version{};
    std::string text;
    std::string read_failure;

    bool has_same_text(const Content& other) const {
      return text == other.text && read_failure == other.read_failure;
    }
  };

  void revoke_absent_scopes(const Content& previous, const Content& content);
  FileVersion read_version() const;
  Content read_content() const;
  // Returns a description of the content's defect, or "".
  std::string adopt_content(const Content& content);

  const std::filesystem::path path_;
  Content last_read_content_;
  Content adopted_content_;
  mutable std::mutex mutex_;
  TokenList list_;
};

}  // namespace lemark
