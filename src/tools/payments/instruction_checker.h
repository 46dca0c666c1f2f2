#pragma once

#include <unordered_map>
#include <vector>

#include "common/error.h"
#include "receipt/configuration.h"
#include "tools/payments/instruction.h"

namespace lemark {

// The duplicate check holds 20 bytes per transfer.
constexpr size_t max_file_transfer_count = 10'000'000;

// Resolves names against the configuration, checks the instructions of one file, and collects its
// errors by line. The readers of all formats share it. The arguments must outlive the checker.
class InstructionChecker {
 public:
  InstructionChecker(const Configuration& configuration, const PaymentFileOptions& options,
                     InstructionHandler handler);

  const PaymentFileOptions& get_options() const { return options_; }
  size_t get_transfer_count() const { return references_.size(); }
  // Accepts a member's name or BIC in any letter case. Returns nullptr for any other text.
  const MemberRecord* find_member(std::string_view name_or_bic) const;
  // These two throw Error(invalid_argument) for an unknown member or currency.
  std::string resolve_account(std::string_view column_name, std::string_view text) const;
  const CurrencyRecord& resolve_currency(std::string_view text) const;

  // Checks the result of `build_instruction` and passes it to the handler, or records its error.
  void add_instruction(uint64_t line_number, const std::function<PaymentInstruction&()>& build_instruction);
  // Throws once the error limit is reached, so that a malformed file is refused quickly.
  void record_error(uint64_t line_number, std::string_view message);
  [[noreturn]] void throw_fatal_error(uint64_t line_number, std::string_view message);
  void record_warning(uint64_t line_number, std::string_view message);
  // Throws Error(invalid_argument) with the recorded errors, if any. Returns the warnings.
  std::vector<std::string> finish_file();

 private:
  using MemberMap = std::unordered_map<std::string, const MemberRecord*>;
  // The 128-bit hash of a reference, and its line number.
  using ReferenceRecord = std::pair<std::array<uint32_t, 4>, uint32_t>;

  void check_instruction(const PaymentInstruction& instruction) const;
  [[noreturn]] void throw_recorded_errors() const;

  const Configuration& configuration_;
  const PaymentFileOptions& options_;
  InstructionHandler handler_;
  MemberMap members_by_name_;
  MemberMap members_by_uppercase_name_;
  MemberMap members_by_bic_;
  std::vector<ReferenceRecord> references_;
  std::vector<std::string> errors_;
  std::vector<std::string> warnings_;
};

}  // namespace lemark
