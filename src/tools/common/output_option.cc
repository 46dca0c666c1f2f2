#include "tools/common/output_option.h"

#include <unistd.h>

#include <climits>

#include "common/error.h"
#include "common/file.h"
#include "common/text.h"
#include "presentation/receipt_files.h"

namespace lemark {
namespace {

struct ProtectedFormat {
  std::string_view prefix;
  std::string_view description;
  std::optional<OutputKind> replacing_kind;
};

// replace_file appends a suffix for its temporary file.
constexpr size_t max_file_name_bytes = NAME_MAX - std::string_view(".XXXXXX").size();
constexpr size_t max_prefix_bytes = 4096;
constexpr ProtectedFormat protected_formats[] = {
    {"-----BEGIN ", "a key or a certificate", std::nullopt},
    {receipt_header, "a receipt", OutputKind::receipt},
    {"lemark/statement/", "a statement", OutputKind::statement},
    {"lemark/evidence/", "evidence", OutputKind::evidence},
    {"lemark/history/", "a configuration history", OutputKind::history},
    {"lemark/consistency-proof/", "a consistency proof", OutputKind::consistency_proof},
};

// `text` is the normalised start of the file. Other proofs also contain a signed note, so that comes last.
std::optional<ProtectedFormat> find_protected_format(const std::filesystem::path& path,
                                                     std::string_view text) {
  if (is_journal_path(path)) return ProtectedFormat{.description = "a receipt journal"};
  for (const ProtectedFormat& format : protected_formats) {
    if (text.starts_with(format.prefix)) return format;
  }
  if (text.starts_with("version = 1\n") || text.find("\nversion = 1\n") != text.npos)
    return ProtectedFormat{.description = "a genesis, public or proposal file"};
  if (text.find("\n\n\u2014 ") != text.npos)
    return ProtectedFormat{.description = "a checkpoint", .replacing_kind = OutputKind::checkpoint};
  return std::nullopt;
}

bool is_writable_file_path(const std::filesystem::path& path) {
  if (std::filesystem::is_other(path)) return true;
  const auto directory = std::filesystem::absolute(path).parent_path();
  return !std::filesystem::is_directory(path) && std::filesystem::is_directory(directory) &&
         access(directory.c_str(), W_OK) == 0;
}

}  // namespace

void check_output_path(const std::string& option_name, const std::filesystem::path& path, OutputKind kind) {
  if (path.filename().native().size() > max_file_name_bytes) {
    throw_error(ErrorCode::invalid_argument, "the file name of {} {} exceeds {} bytes", option_name,
                path.string(), max_file_name_bytes);
  }
  if (path.empty() || !is_writable_file_path(path)) {
    throw_error(ErrorCode::invalid_argument, "{} {} is not a file in a writable directory", option_name,
                path.string());
  }
  if (kind != OutputKind::other) check_replaceable_path(path);
  if (!std::filesystem::is_regular_file(path)) return;
  std::string prefix(max_prefix_bytes, '\0');
  prefix.resize(open_input_file(path).read(prefix.data(), std::ssize(prefix)).gcount());
  const std::string text = normalize_text_file(prefix);
  if (const auto format = find_protected_format(path, text); format && format->replacing_kind != kind) {
    throw_error(ErrorCode::invalid_argument, "{} {} would replace {}", option_name, path.string(),
                format->description);
  }
}

CLI::Option* add_output_option(CLI::App& command, const std::string& name, std::filesystem::path& path,
                               const std::string& description, OutputKind kind) {
  const auto store_path = [name, &path, kind](const std::string& text) {
    check_output_path(name, text, kind);
    path = text;
  };
  return command.add_option_function<std::string>(name, store_path, description)->type_name("FILE");
}

}  // namespace lemark
