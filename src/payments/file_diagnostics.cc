#include "payments/file_diagnostics.h"

#include <absl/strings/str_join.h>

namespace lemark {
namespace {

constexpr size_t max_reported_error_count = 20;

}  // namespace

void FileDiagnostics::record_error(uint64_t line_number, std::string_view message) {
  errors_.push_back(fmt::format("line {}: {}", line_number, message));
  if (errors_.size() == max_reported_error_count) {
    errors_.push_back(fmt::format("stopped after {} errors", max_reported_error_count));
    throw_recorded_errors();
  }
}

void FileDiagnostics::throw_fatal_error(uint64_t line_number, std::string_view message) {
  record_error(line_number, message);
  throw_recorded_errors();
}

void FileDiagnostics::record_warning(uint64_t line_number, std::string_view message) {
  if (warnings_.size() < max_reported_error_count) {
    warnings_.push_back(fmt::format("line {}: {}", line_number, message));
  }
}

void FileDiagnostics::throw_recorded_errors() const {
  throw Error(ErrorCode::invalid_argument, absl::StrJoin(errors_, "\n"));
}

}  // namespace lemark
