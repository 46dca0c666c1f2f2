#pragma once

#include <vector>

#include "payments/control_sum.h"
#include "payments/file_diagnostics.h"
#include "payments/instruction.h"
#include "payments/member_directory.h"

namespace lemark {

// The duplicate check holds 20 bytes per transfer.
constexpr size_t max_file_transfer_count = 10'000'000;

// Throws Error(invalid_argument) if `reference` can be that of a marker. After the duplicate window, the
// transfer would hide that marker from every lookup.
void check_unreserved_reference(std::string_view reference);

// Throws Error(invalid_argument) if `due_time`, which is the value of `text`, is in the future.
void check_due_time(std::string_view field_name, std::string_view text, Timestamp due_time,
                    const PaymentFileOptions& options);

// Resolves names against the configuration, checks the instructions of one file, and collects its
// errors by line. The readers of all formats share it. The arguments must outlive the checker.
class InstructionChecker : public FileDiagnostics {
 public:
  InstructionChecker(const Configuration& configuration, const PaymentFileOptions& options,
                     InstructionHandler handler);

  const PaymentFileOptions& get_options() const { return options_; }
  const Configuration& get_configuration() const { return configuration_; }
  size_t get_transfer_count() const { return references_.size(); }
  // Accepts a member's name or BIC in any letter case. Returns nullptr for any other text.
  const MemberRecord* find_member(std::string_view name_or_bic) const;
  // These two throw Error(invalid_argument) for an unknown member or currency.
  std::string resolve_account(std::string_view column_name, std::string_view text) const;
  const CurrencyRecord& resolve_currency(std::string_view text) const;

  // Until add_instruction returns, a BIC has the meaning that it had when `transfer` executed, if it has.
  // Its reference and created_at must be set before any BIC is resolved.
  void set_current_transfer(const TransferRequest& transfer) { current_transfer_ = &transfer; }
  // Calls `check`, which depends on the present BICs or time. Its Error refuses the current instruction, or
  // else the next one, unless that has already executed.
  void run_new_payment_check(const auto& check) {
    try {
      if (!new_payment_refusal_) check();
    } catch (const Error& error) {
      if (!options_.executed_transfers) throw;
      new_payment_refusal_ = error;
    }
  }
  // Checks the result of `build_instruction` and passes it to the handler, or records its error.
  void add_instruction(uint64_t line_number, const std::function<PaymentInstruction&()>& build_instruction);
  // Throws Error(invalid_argument) with the recorded errors, if any. Returns the warnings.
  std::vector<std::string> finish_file();

 private:
  // The 128-bit hash of a reference, and its line number.
  using ReferenceRecord = std::pair<std::array<uint32_t, 4>, uint32_t>;

  void check_instruction(const PaymentInstruction& instruction);

  const Configuration& configuration_;
  const PaymentFileOptions& options_;
  InstructionHandler handler_;
  std::shared_ptr<const MemberDirectory> members_;
  mutable std::map<std::shared_ptr<const Configuration>, MemberDirectory> former_members_;
  std::optional<Error> new_payment_refusal_;
  const TransferRequest* current_transfer_ = nullptr;
  std::vector<ReferenceRecord> references_;
  ControlSum amount_sum_;
};

}  // namespace lemark
