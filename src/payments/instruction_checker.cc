#include "payments/instruction_checker.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "api/reference.h"
#include "common/text.h"
#include "payload/payload_check.h"
#include "payments/executed_transfers.h"

namespace lemark {

void check_unreserved_reference(std::string_view reference) {
  if (!normalize_reference(reference).starts_with(marker_reference_prefix)) return;
  throw_error(ErrorCode::invalid_argument, "reference {} is reserved for the markers of ISO 20022 messages",
              quote_text(reference));
}

void check_due_time(std::string_view field_name, std::string_view text, Timestamp due_time,
                    const PaymentFileOptions& options) {
  if (due_time <= options.get_current_time()) return;
  throw_error(ErrorCode::invalid_argument,
              "{} {} is in the future, and the ledger settles at once; submit the payment at {} or later",
              field_name, quote_text(text), format_timestamp(due_time));
}

InstructionChecker::InstructionChecker(const Configuration& configuration, const PaymentFileOptions& options,
                                       InstructionHandler handler)
    : configuration_(configuration),
      options_(options),
      handler_(std::move(handler)),
      members_(options.members ? options.members
                               : std::make_shared<MemberDirectory>(configuration, options.bic_aliases)) {
  LEMARK_CHECK(&members_->get_configuration() == &configuration,
               "options.members is of another configuration");
}

const MemberRecord* InstructionChecker::find_member(std::string_view name_or_bic) const {
  if (const MemberRecord* member = members_->find_by_exact_name(name_or_bic)) return member;
  if (current_transfer_ == nullptr || !options_.executed_transfers) return members_->find_member(name_or_bic);
  const auto former = options_.executed_transfers->find_former_configuration(get_institution_bic(name_or_bic),
                                                                             *current_transfer_);
  if (!former) return members_->find_member(name_or_bic);
  auto directory = former_members_.find(former);
  if (directory == former_members_.end()) {
    auto aliases = options_.bic_aliases;
    std::erase_if(aliases, [&](const auto& alias) { return former->find_member(alias.second) == nullptr; });
    directory = former_members_.try_emplace(former, *former, aliases).first;
  }
  // Callers compare the addresses of members, so each is one of the current configuration.
  const MemberRecord* member = directory->second.find_member(name_or_bic);
  return member != nullptr ? members_->find_by_exact_name(member->name) : members_->find_member(name_or_bic);
}

std::string InstructionChecker::resolve_account(std::string_view column_name, std::string_view text) const {
  const std::string_view owner = get_account_owner(text);
  const MemberRecord* member = find_member(owner);
  if (member == nullptr) {
    throw_error(ErrorCode::invalid_argument, "{} {} does not start with the name or BIC of a member",
                column_name, quote_text(text));
  }
  return member->name + std::string(text.substr(owner.size()));
}

const CurrencyRecord& InstructionChecker::resolve_currency(std::string_view text) const {
  const CurrencyRecord* currency = configuration_.find_currency(absl::AsciiStrToUpper(std::string(text)));
  if (currency == nullptr) {
    throw_error(ErrorCode::invalid_argument, "currency {} is not a currency of this ledger",
                quote_text(text));
  }
  return *currency;
}

void InstructionChecker::check_instruction(const PaymentInstruction& instruction) {
  validate_transfer(instruction.transfer.get_view());
  check_unreserved_reference(instruction.transfer.reference);
  if (get_account_owner(instruction.transfer.debtor_account) != options_.member) {
    throw_error(ErrorCode::invalid_argument, "debtor account {} does not belong to the submitting member {}",
                instruction.transfer.debtor_account, options_.member);
  }
  run_new_payment_check([&] {
    if (instruction.transfer.created_at > options_.max_created_at) {
      throw_error(ErrorCode::invalid_argument,
                  "created_at {} is in the future; if the file has local times, set --time-zone",
                  format_timestamp(instruction.transfer.created_at));
    }
    // Without these options, the fields of an ISO 20022 transfer are those of its payload. But the file
    // reader accepts any content in Sgntr, and compares only the exact spelling of an MmbId.
    const std::string& payload = instruction.transfer.payload;
    if (instruction.identifiers.message_name.empty() || !options_.bic_aliases.empty() ||
        !options_.ignored_elements.empty() || absl::StrContains(payload, "MmbId") ||
        absl::StrContains(payload, "Sgntr"))
      check_payload(configuration_, instruction.transfer.get_view()).require_no_mismatch();
  });
  if (new_payment_refusal_ && !options_.executed_transfers->has_executed(instruction))
    throw Error(*new_payment_refusal_);
}

void InstructionChecker::add_instruction(uint64_t line_number,
                                         const std::function<PaymentInstruction&()>& build_instruction) {
  if (references_.size() == max_file_transfer_count) {
    throw_fatal_error(line_number,
                      fmt::format("the file has more than {} transfers", max_file_transfer_count));
  }
  PaymentInstruction* instruction = nullptr;
  const bool is_valid = run_check(line_number, [&] {
    instruction = &build_instruction();
    if (!instruction->is_iso20022()) instruction->transfer.condition = options_.condition;
    // The client normalizes a printable spelling, after it has looked for a stored transfer with that one.
    std::string& reference = instruction->transfer.reference;
    if (!is_printable_ascii(reference)) reference = normalize_reference(reference);
    check_instruction(*instruction);
  });
  current_transfer_ = nullptr;
  new_payment_refusal_.reset();
  if (!is_valid) return;
  const TransferRequest& transfer = instruction->transfer;
  amount_sum_.add_amount(transfer.amount_minor,
                         configuration_.find_currency(transfer.currency)->minor_digits);
  const std::string reference = normalize_reference(transfer.reference);
  const XXH128_hash_t hash = XXH3_128bits(reference.data(), reference.size());
  references_.emplace_back(std::bit_cast<std::array<uint32_t, 4>>(hash), static_cast<uint32_t>(line_number));
  if (!has_errors()) handler_(*instruction);
}

std::vector<std::string> InstructionChecker::finish_file() {
  std::ranges::sort(references_);
  for (size_t index = 1; index < references_.size(); ++index) {
    if (references_[index].first == references_[index - 1].first) {
      record_error(references_[index].second,
                   fmt::format("the reference is already used on line {}", references_[index - 1].second));
    }
  }
  if (has_errors()) throw_recorded_errors();
  if (references_.empty()) throw_error(ErrorCode::invalid_argument, "the file has no transfers");
  if (options_.transfer_count && *options_.transfer_count != references_.size()) {
    throw_error(ErrorCode::invalid_argument, "--transfer-count is {}, but the file has {} transfers",
                *options_.transfer_count, references_.size());
  }
  if (!options_.control_sum.empty() && !amount_sum_.equals_decimal(options_.control_sum)) {
    throw_error(ErrorCode::invalid_argument,
                "--control-sum {} is not the sum of the amounts, written as in 1234.50",
                quote_text(options_.control_sum));
  }
  return get_warnings();
}

}  // namespace lemark
