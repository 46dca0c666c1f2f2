#include "tools/submit/resend_index.h"

#include <fstream>

#include "api/reference.h"
#include "common/file.h"
#include "common/text.h"

namespace lemark {
namespace {

std::filesystem::path get_resend_index_path(std::filesystem::path journal_path) {
  return journal_path.replace_extension(".resends");
}

}  // namespace

ResendIndexWriter::ResendIndexWriter(const std::filesystem::path& journal_path)
    : path_(get_resend_index_path(journal_path)) {}

void ResendIndexWriter::add_resend(std::string_view reference, EntryId original_id) {
  if (!file_) file_.emplace(path_);
  file_->write_text(
      fmt::format("{} {}\n", format_transaction_id(original_id), normalize_reference(reference)));
}

void ResendIndexWriter::publish_index() {
  if (file_) {
    file_->publish_file();
  } else {
    std::filesystem::remove(path_);
  }
}

std::set<std::string> read_original_ids(const std::filesystem::path& journal_path,
                                        std::string_view reference) {
  std::set<std::string> ids;
  const std::filesystem::path path = get_resend_index_path(journal_path);
  if (!std::filesystem::exists(path)) return ids;
  const std::string normalized_reference = normalize_reference(reference);
  std::ifstream input = open_input_file(path);
  for (std::string id, line_reference; std::getline(input, id, ' ') && std::getline(input, line_reference);) {
    if (line_reference == normalized_reference) ids.insert(id);
  }
  return ids;
}

}  // namespace lemark
