#include "payments/instruction_checker.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "api/reference.h"
#include "common/text.h"
#include "payload/payload_check.h"

namespace lemark {
namespace {

constexpr size_t branch_bic_size = 11;

std::string to_uppercase(std::string_view text) { return absl::AsciiStrToUpper({text.data(), text.size()}); }

}  // namespace

std::string normalize_bic(std::string_view bic) {
  std::string key = to_uppercase(bic);
  if (key.size() == branch_bic_size && key.ends_with("XXX")) key.resize(institution_bic_size);
  return key;
}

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
    : configuration_(configuration), options_(options), handler_(std::move(handler)) {
  // A key that two members share identifies neither.
  const auto add_member = [](MemberMap& members, const std::string& key, const MemberRecord& member) {
    if (!members.emplace(key, &member).second) members[key] = nullptr;
  };
  for (const MemberRecord& member : configuration.members) {
    members_by_name_[member.name] = &member;
    add_member(members_by_uppercase_name_, to_uppercase(member.name), member);
    if (!member.bic.empty()) add_member(members_by_bic_, normalize_bic(member.bic), member);
  }
  for (const auto& [bic, name] : options.bic_aliases) {
    const MemberRecord* member = configuration.find_member(name);
    if (member == nullptr) {
      throw_error(ErrorCode::invalid_argument, "BIC {} is mapped to {}, which is not a member", bic, name);
    }
    members_by_bic_[normalize_bic(bic)] = member;
  }
  for (const auto& [bic, member] : members_by_bic_) {
    const auto position = members_by_institution_.emplace(bic.substr(0, institution_bic_size), member).first;
    if (position->second != member) position->second = nullptr;
  }
}

const MemberRecord* InstructionChecker::find_member(std::string_view name_or_bic) const {
  if (const auto match = members_by_name_.find(std::string(name_or_bic)); match != members_by_name_.end()) {
    return match->second;
  }
  const std::string bic = normalize_bic(name_or_bic);
  auto match = members_by_bic_.find(bic);
  if (current_transfer_ != nullptr && options_.precedes_branch_admission && bic.size() == branch_bic_size) {
    const auto primary = members_by_bic_.find(bic.substr(0, institution_bic_size));
    const bool is_alias = match != members_by_bic_.end() &&
                          (match->second == nullptr || normalize_bic(match->second->bic) != bic);
    if (primary != members_by_bic_.end() && !is_alias &&
        options_.precedes_branch_admission(primary->first, *current_transfer_))
      return primary->second;
  }
  // An unlisted branch belongs to the member that has the BIC of its primary office. If another member is a
  // branch of that institution, the code can as well be that member's, mistyped.
  if (match == members_by_bic_.end() && bic.size() == branch_bic_size) {
    const std::string institution = bic.substr(0, institution_bic_size);
    if (members_by_bic_.contains(institution)) return members_by_institution_.at(institution);
  }
  if (match != members_by_bic_.end()) return match->second;
  match = members_by_uppercase_name_.find(to_uppercase(name_or_bic));
  return match == members_by_uppercase_name_.end() ? nullptr : match->second;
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
  const CurrencyRecord* currency = configuration_.find_currency(to_uppercase(text));
  if (currency == nullptr) {
    throw_error(ErrorCode::invalid_argument, "currency {} is not a currency of this ledger",
                quote_text(text));
  }
  return *currency;
}

void InstructionChecker::check_instruction(const PaymentInstruction& instruction) const {
  validate_transfer(instruction.transfer.get_view());
  check_unreserved_reference(instruction.transfer.reference);
  if (get_account_owner(instruction.transfer.debtor_account) != options_.member) {
    throw_error(ErrorCode::invalid_argument, "debtor account {} does not belong to the submitting member {}",
                instruction.transfer.debtor_account, options_.member);
  }
  if (instruction.transfer.created_at > options_.max_created_at) {
    throw_error(ErrorCode::invalid_argument,
                "created_at {} is in the future; if the file has local times, set --time-zone",
                format_timestamp(instruction.transfer.created_at));
  }
  // Without these options, the fields of an ISO 20022 transfer are those of its payload.
  if (instruction.identifiers.message_name.empty() || !options_.bic_aliases.empty() ||
      !options_.ignored_elements.empty())
    check_payload(configuration_, instruction.transfer.get_view()).require_no_mismatch();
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
