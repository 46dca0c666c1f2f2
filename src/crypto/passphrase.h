#pragma once

#include <filesystem>
#include <string>

namespace lemark {

enum class PassphraseUse : uint8_t { existing_key, new_key };

// Returns the first line of `path` or, if `path` is empty, asks on the terminal (twice for a new key).
// `description` is such as "PIN of the token 'bank'". Throws Error(invalid_argument) instead of returning "".
std::string read_passphrase(const std::filesystem::path& path, std::string_view description,
                            PassphraseUse use = PassphraseUse::existing_key);

// Prints a warning if every user can read `path`, which holds the secret `description`.
void warn_if_world_readable(const std::filesystem::path& path, std::string_view description);

}  // namespace lemark
