#pragma once

#include "tools/common/options.h"

namespace lemark {

// Only `other` may be a link, a device or a FIFO.
enum class OutputKind : uint8_t {
  other,
  receipt,
  statement,
  evidence,
  history,
  checkpoint,
  consistency_proof,
  cursor
};

// Throws Error(invalid_argument) unless `path` is writable, and holds no key, no Lemark TOML file, and no
// proof of another kind than `kind`.
void check_output_path(const std::string& option_name, const std::filesystem::path& path, OutputKind kind);
// Adds an option that names a file to write. check_output_path runs before the command has any effect.
CLI::Option* add_output_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                               const std::string& description, OutputKind kind = OutputKind::other);

}  // namespace lemark
