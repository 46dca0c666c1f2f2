#pragma once

#include "io/buffered_file.h"
#include "payments/instruction.h"

namespace lemark {

// The output directory of one run of `submit`. An earlier run's output must not pass for this run's, so it
// moves to the subdirectory `previous`.
class ResultDirectory {
 public:
  // Creates and locks the directory, and moves the reports of the previous run.
  ResultDirectory(std::filesystem::path path, const std::filesystem::path& input_path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_report_path(PaymentFormat format) const;
  std::filesystem::path get_receipt_directory() const { return path_ / "receipts"; }
  // Call it before the first transfer is sent. move_previous_receipts then does nothing.
  void keep_receipts() { are_receipts_kept_ = true; }
  // For a run that has failed. Journals stay, since the name of each identifies its file's content.
  void move_previous_receipts() const;
  void move_to_previous(const std::filesystem::path& file_path) const;
  // Returns the names of the receipt files.
  std::set<std::string> list_receipt_files() const;

 private:
  std::filesystem::path path_;
  BufferedFile lock_;
  bool are_receipts_kept_ = false;
};

}  // namespace lemark
