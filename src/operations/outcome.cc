#include "operations/outcome.h"

#include <array>

#include "common/error.h"

namespace lemark {
namespace {

struct OutcomeText {
  std::string_view reason_code;
  std::string_view description;
};

// Indexed by Outcome.
constexpr std::array<OutcomeText, static_cast<size_t>(max_outcome) + 1> outcome_texts = {{
    {"", "settled"},
    {"AM01", "zero amount"},
    {"AM03", "currency not allowed"},
    {"AM04", "insufficient funds"},
    {"AM05", "duplicate reference"},
    {"AM12", "invalid amount"},
    {"AC01", "unknown account"},
    {"AC06", "blocked account"},
    {"AG01", "transaction forbidden"},
    {"AG03", "account limit reached"},
    {"AB03", "deadline passed"},
    {"", "queued"},
    {"DS02", "cancelled"},
    {"NOOR", "payment not open"},
    {"AG03", "queue limit reached"},
}};

const OutcomeText& get_outcome_text(Outcome outcome) {
  const auto index = static_cast<size_t>(outcome);
  if (index >= outcome_texts.size()) throw_error(ErrorCode::invalid_argument, "unknown outcome {}", index);
  return outcome_texts[index];
}

}  // namespace

std::string_view get_reason_code(Outcome outcome) { return get_outcome_text(outcome).reason_code; }

std::string_view describe_outcome(Outcome outcome) { return get_outcome_text(outcome).description; }

}  // namespace lemark
