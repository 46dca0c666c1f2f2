#pragma once

#include <string>
#include <vector>

#include "common/error.h"

namespace lemark {

// Collects the errors and warnings of one file, by line.
class FileDiagnostics {
 public:
  // Throws once the error limit is reached, so that a malformed file is refused quickly.
  void record_error(uint64_t line_number, std::string_view message);
  [[noreturn]] void throw_fatal_error(uint64_t line_number, std::string_view message);
  void record_warning(uint64_t line_number, std::string_view message);

  // Calls `check`. If it throws an Error, records that and returns false.
  template <typename Check>
  bool run_check(uint64_t line_number, const Check& check) {
    try {
      check();
      return true;
    } catch (const Error& error) {
      // The failure of a lookup says nothing about the file.
      if (error.get_code() == ErrorCode::unavailable) throw;
      record_error(line_number, error.what());
      return false;
    }
  }

  bool has_errors() const { return !errors_.empty(); }
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  // Throws Error(invalid_argument) with one line per error.
  [[noreturn]] void throw_recorded_errors() const;

 private:
  std::vector<std::string> errors_;
  std::vector<std::string> warnings_;
};

}  // namespace lemark
