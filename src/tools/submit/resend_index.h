#pragma once

// The receipt of a resend has the reference of its original. A text file beside the journal has the line
// "<transaction ID> <normalized reference>" for each such resend. It exists only if there is one.

#include <filesystem>
#include <optional>
#include <set>

#include "io/buffered_file.h"
#include "receipt/leaf.h"

namespace lemark {

class ResendIndexWriter {
 public:
  explicit ResendIndexWriter(const std::filesystem::path& journal_path);

  void add_resend(std::string_view reference, EntryId original_id);
  void publish_index();

 private:
  std::filesystem::path path_;
  std::optional<AtomicOutputFile> file_;
};

// Returns the formatted transaction IDs of the receipts that have answered a resend with `reference`.
std::set<std::string> read_original_ids(const std::filesystem::path& journal_path,
                                        std::string_view reference);

}  // namespace lemark
