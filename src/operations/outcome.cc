#include "operations/outcome.h"

#include <array>

#include "common/error.h"

namespace lemark {
namespace {

struct OutcomeText {
  Outcome outcome;
  std::string_view reason_code;
  std::string_view description;
};

constexpr OutcomeText listed_outcomes[] = {
    {Outcome::settled, "", "settled"},
    {Outcome::zero_amount, "AM01", "zero amount"},
    {Outcome::invalid_currency, "AM03", "currency not allowed"},
    {Outcome::insufficient_funds, "AM04", "insufficient funds"},
    {Outcome::duplicate, "AM05", "duplicate reference"},
    {Outcome::invalid_amount, "AM12", "invalid amount"},
    {Outcome::unknown_account, "AC01", "unknown account"},
    {Outcome::blocked_account, "AC06", "blocked account"},
    {Outcome::forbidden, "AG01", "transaction forbidden"},
    {Outcome::account_limit_reached, "AG03", "account limit reached"},
    {Outcome::deadline_passed, "AB03", "deadline passed"},
    {Outcome::queued, "", "queued"},
    {Outcome::cancelled, "DS02", "cancelled"},
    {Outcome::payment_not_open, "NOOR", "payment not open"},
    {Outcome::queue_limit_reached, "AG03", "queue limit reached"},
    {Outcome::key_limit_exceeded, "AM14", "limit of the key exceeded"},
    {Outcome::approval_missing, "DS0A", "no valid approval"},
    {Outcome::key_in_use, "AG01", "key already used"},
    {Outcome::unknown_key, "AG01", "unknown key"},
    {Outcome::key_count_reached, "AG03", "too many keys"},
    {Outcome::unknown_original, "NOOR", "no such settled payment"},
    {Outcome::already_returned, "ARDT", "already returned"},
    {Outcome::excessive_return, "AM09", "returns exceed the payment"},
    {Outcome::return_limit_reached, "AG03", "too many partial returns"},
};

// Indexed by Outcome. Null for an unknown value.
constexpr auto outcome_texts = [] {
  std::array<const OutcomeText*, 256> texts{};
  for (const OutcomeText& text : listed_outcomes) texts[static_cast<size_t>(text.outcome)] = &text;
  return texts;
}();

const OutcomeText& get_outcome_text(Outcome outcome) {
  const auto index = static_cast<size_t>(outcome);
  if (!is_known_outcome(outcome)) throw_error(ErrorCode::invalid_argument, "unknown outcome {}", index);
  return *outcome_texts[index];
}

}  // namespace

bool is_known_outcome(Outcome outcome) { return outcome_texts[static_cast<size_t>(outcome)] != nullptr; }

std::string_view get_reason_code(Outcome outcome) { return get_outcome_text(outcome).reason_code; }

std::string_view describe_outcome(Outcome outcome) { return get_outcome_text(outcome).description; }

}  // namespace lemark
