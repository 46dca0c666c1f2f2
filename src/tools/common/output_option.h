#pragma once

#include "tools/common/options.h"

namespace lemark {

enum class OutputKind : uint8_t { other, receipt, statement, evidence, history };

// Adds an option that names a file to write. The path is checked before the command has any effect: it must
// be writable, and must not hold a key, a Lemark TOML file, or a proof of another kind than `kind`.
CLI::Option* add_output_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                               const std::string& description, OutputKind kind = OutputKind::other);

}  // namespace lemark
