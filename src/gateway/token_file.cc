#include "gateway/token_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/error.h"
#include "common/file.h"
#include "common/text.h"
#include "crypto/random_text.h"

namespace lemark {
namespace {

constexpr size_t min_token_bytes = 16;
constexpr size_t max_token_file_bytes = size_t{64} << 10;

// No message quotes a word of the line, since any of them may be a token.
TokenScopes parse_scopes(const std::string& text) {
  TokenScopes scopes;
  for (const auto word : absl::StrSplit(text, absl::ByAnyChar(", \t"), absl::SkipEmpty())) {
    const auto* name = std::ranges::find(token_scope_names, absl::AsciiStrToLower(word));
    if (name == token_scope_names.end())
      throw_error(ErrorCode::invalid_argument, "a scope is not one of {}",
                  fmt::join(token_scope_names, ", "));
    scopes.set(name - token_scope_names.begin());
  }
  return scopes;
}

void add_token(TokenList& list, const std::string& line, bool is_first_token) {
  const std::string token = line.substr(0, line.find_first_of(" \t"));
  if (token.size() < min_token_bytes || !is_printable_ascii(token))
    throw_error(ErrorCode::invalid_argument, "a token must have at least {} ASCII characters",
                min_token_bytes);
  const TokenScopes scopes =
      is_first_token && token == line ? TokenScopes().set() : parse_scopes(line.substr(token.size()));
  if (scopes.none()) throw_error(ErrorCode::invalid_argument, "each token after the first needs its scopes");
  const Digest digest = compute_sha256({to_byte_view(token)});
  if (std::ranges::count(list.tokens, digest, &std::pair<Digest, TokenScopes>::first) > 0)
    throw_error(ErrorCode::invalid_argument, "an earlier line has the same token");
  list.tokens.emplace_back(digest, scopes);
}

}  // namespace

TokenList parse_token_list(std::string_view text) {
  if (constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF"; text.starts_with(byte_order_mark))
    text.remove_prefix(byte_order_mark.size());
  std::vector<std::string> lines = absl::StrSplit(absl::string_view(text.data(), text.size()), '\n');
  for (std::string& line : lines) {
    absl::StripAsciiWhitespace(&line);
    if (line.starts_with('#')) line.clear();
  }
  const auto first_token = std::ranges::find_if_not(lines, &std::string::empty);
  TokenList list;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].empty()) continue;
    const bool is_first_token = lines.begin() + static_cast<ptrdiff_t>(index) == first_token;
    const std::string failure = describe_failure([&] { add_token(list, lines[index], is_first_token); });
    if (!failure.empty() && list.failure.empty())
      list.failure = fmt::format("line {}: {}", index + 1, failure);
  }
  if (list.tokens.empty() && list.failure.empty())
    list.failure = fmt::format("there is no token of at least {} ASCII characters", min_token_bytes);
  return list;
}

TokenFile::TokenFile(std::filesystem::path path) : path_(std::move(path)) {
  if (!std::filesystem::exists(path_)) create_new_file(path_, generate_random_hex(32) + "\n");
  last_read_content_ = read_content();
  if (const std::string failure = adopt_content(last_read_content_); !failure.empty())
    throw Error(ErrorCode::invalid_argument, failure);
}

TokenScopes TokenFile::find_scopes(std::string_view token) const {
  const Digest digest = compute_sha256({to_byte_view(token)});
  const std::lock_guard lock(mutex_);
  for (const auto& [token_digest, scopes] : list_.tokens) {
    if (CRYPTO_memcmp(digest.data(), token_digest.data(), digest.size()) == 0) return scopes;
  }
  return {};
}

void TokenFile::reload_tokens() {
  // A pipe can be read only once.
  if (std::error_code error; is_fifo(path_, error)) return;
  // An unchanged file is not opened, so a lack of file descriptors revokes no token.
  if (adopted_content_.read_failure.empty() && adopted_content_.version == read_version()) return;
  const Content content = read_content();
  const Content previous = std::exchange(last_read_content_, content);
  if (!content.has_same_text(previous)) return revoke_absent_scopes(previous, content);
  const bool is_new = !content.has_same_text(adopted_content_);
  const std::string failure = adopt_content(content);
  if (!is_new) return;
  if (!failure.empty()) spdlog::warn("{}", failure);
  spdlog::info("loaded {} tokens from {}", list_.tokens.size(), path_.string());
}

void TokenFile::revoke_absent_scopes(const Content& previous, const Content& content) {
  std::map<Digest, TokenScopes> granted_scopes;
  for (const Content* version : {&previous, &content}) {
    for (const auto& [digest, scopes] : parse_token_list(version->text).tokens)
      granted_scopes[digest] |= scopes;
  }
  const std::lock_guard lock(mutex_);
  for (auto& [digest, scopes] : list_.tokens) scopes &= granted_scopes[digest];
}

TokenFile::FileVersion TokenFile::read_version() const {
  struct stat status {};
  if (stat(path_.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

TokenFile::Content TokenFile::read_content() const {
  using std::filesystem::perms;
  Content content{read_version()};
  content.read_failure = describe_failure([&] {
    std::error_code error;
    if ((status(path_, error).permissions() & perms::others_read) != perms::none && !error) {
      throw_error(ErrorCode::invalid_argument, "every user can read the token in {}; run chmod o-r on it",
                  path_.string());
    }
    content.text = read_text_file(path_, max_token_file_bytes);
  });
  return content;
}

std::string TokenFile::adopt_content(const Content& content) {
  adopted_content_ = content;
  TokenList list = parse_token_list(content.text);
  const std::string failure = list.failure.empty() ? "" : fmt::format("{}: {}", path_.string(), list.failure);
  const std::lock_guard lock(mutex_);
  list_ = std::move(list);
  return content.read_failure.empty() ? failure : content.read_failure;
}

}  // namespace lemark
