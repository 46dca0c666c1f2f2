#include "crypto/passphrase.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <array>

#include "common/error.h"
#include "common/file.h"

namespace lemark {
namespace {

constexpr size_t max_passphrase_bytes = 1023;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

// True if the file and each directory above it permit that to other users.
bool is_world_readable(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const auto permits = [&](const std::filesystem::path& entry, perms permission) {
    return (status(entry, error).permissions() & permission) != perms::none && !error;
  };
  std::filesystem::path entry = canonical(path, error);
  if (error || !permits(entry, perms::others_read)) return false;
  while (entry.has_relative_path()) {
    entry = entry.parent_path();
    if (!permits(entry, perms::others_exec)) return false;
  }
  return true;
}

std::string read_passphrase_file(const std::filesystem::path& path, std::string_view description) {
  std::string text = read_text_file(path, max_passphrase_bytes);
  warn_if_world_readable(path, description);
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  text = text.substr(0, text.find_first_of("\r\n"));
  // OpenSSL's decryption and some tokens take a C string, which would end there.
  if (text.find('\0') != std::string::npos) {
    throw_error(ErrorCode::invalid_argument, "the {} in {} has a zero byte; expected UTF-8 text", description,
                path.string());
  }
  return text;
}

std::string prompt_for_passphrase(std::string_view description, PassphraseUse use) {
  // Without a terminal, OpenSSL would consume the standard input.
  if (!std::ifstream("/dev/tty")) {
    throw_error(
        ErrorCode::invalid_argument,
        "there is no terminal to ask for the {}; name a file that holds it with --passphrase-file, or "
        "with passphrase_file in the config file",
        description);
  }
  std::array<char, max_passphrase_bytes + 1> buffer{};
  const std::string prompt = fmt::format("Enter the {}: ", description);
  if (EVP_read_pw_string(buffer.data(), max_passphrase_bytes, prompt.c_str(),
                         use == PassphraseUse::new_key ? 1 : 0) != 0) {
    ERR_clear_error();
    throw_error(ErrorCode::invalid_argument, "the {} was not entered, or its two entries differ",
                description);
  }
  return buffer.data();
}

}  // namespace

std::string read_passphrase(const std::filesystem::path& path, std::string_view description,
                            PassphraseUse use) {
  std::string passphrase =
      path.empty() ? prompt_for_passphrase(description, use) : read_passphrase_file(path, description);
  if (passphrase.empty()) throw_error(ErrorCode::invalid_argument, "the {} is empty", description);
  return passphrase;
}

void warn_if_world_readable(const std::filesystem::path& path, std::string_view description) {
  if (is_world_readable(path)) {
    fmt::print(stderr, "warning: every user can read the {} in {}; run chmod o-r on it\n", description,
               path.string());
  }
}

}  // namespace lemark
