#include "tools/submit/result_directory.h"

namespace lemark {
namespace {

BufferedFile create_locked_directory(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::create_directories(path, error) && error) {
    throw_error(ErrorCode::io_failure, "cannot create {}: {}; set --output-directory", path.string(),
                error.message());
  }
  BufferedFile directory(path, "re");
  if (!directory.try_lock()) {
    throw_error(ErrorCode::unavailable, "another process is submitting a file: {} is locked", path.string());
  }
  return directory;
}

}  // namespace

ResultDirectory::ResultDirectory(std::filesystem::path path, const std::filesystem::path& input_path)
    : path_(std::move(path)), lock_(create_locked_directory(path_)) {
  for (const PaymentFormat format : {PaymentFormat::csv, PaymentFormat::iso20022}) {
    const std::filesystem::path report_path = get_report_path(format);
    if (!std::filesystem::exists(report_path)) continue;
    if (std::error_code error; std::filesystem::equivalent(report_path, input_path, error)) {
      throw_error(ErrorCode::invalid_argument, "the report would replace {}; set another --output-directory",
                  input_path.string());
    }
    move_to_previous(report_path);
  }
}

std::filesystem::path ResultDirectory::get_report_path(PaymentFormat format) const {
  return path_ / (format == PaymentFormat::csv ? "status.csv" : "pacs.002.xml");
}

std::set<std::string> ResultDirectory::list_receipt_files() const {
  std::set<std::string> names;
  if (!std::filesystem::is_directory(get_receipt_directory())) return names;
  for (const auto& entry : std::filesystem::directory_iterator(get_receipt_directory())) {
    if (entry.path().extension() == ".tlog-proof") names.insert(entry.path().filename());
  }
  return names;
}

void ResultDirectory::move_previous_receipts() const {
  if (are_receipts_kept_) return;
  for (const std::string& name : list_receipt_files()) move_to_previous(get_receipt_directory() / name);
}

void ResultDirectory::move_to_previous(const std::filesystem::path& file_path) const {
  const std::filesystem::path target_path = path_ / "previous" / file_path.lexically_relative(path_);
  std::filesystem::create_directories(target_path.parent_path());
  std::filesystem::rename(file_path, target_path);
}

}  // namespace lemark
