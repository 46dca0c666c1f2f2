#include "receipt/payment_identity.h"

namespace lemark {

void validate_payment_identity(const PaymentIdentity& identity) {
  FingerprintList canonical;
  for (const Fingerprint& fingerprint : identity.fingerprints) {
    if (fingerprint.kind > FingerprintKind::values ||
        std::ranges::count(canonical, fingerprint.kind, &Fingerprint::kind) != 0) {
      throw_error(ErrorCode::invalid_argument, "fingerprint kind {} is unknown or repeated",
                  static_cast<unsigned>(fingerprint.kind));
    }
    canonical.push_back(fingerprint);
  }
  if (canonical.empty() || canonical != identity.fingerprints) {
    throw_error(ErrorCode::invalid_argument, "an identity needs 1 to {} fingerprints, followed by zeros",
                max_fingerprint_count);
  }
}

void validate_transfer_condition(const TransferCondition& condition) {
  const auto& [is_checked, identity, searched_id, duplicate_of, deadline, options] = condition;
  if (options) {
    if (!is_checked) throw_error(ErrorCode::invalid_argument, "options require is_checked");
    if (options->mode != PaymentMode::queue)
      throw_error(ErrorCode::invalid_argument, "unknown mode {}", static_cast<unsigned>(options->mode));
    validate_priority(options->priority);
  }
  if (deadline && !is_checked) throw_error(ErrorCode::invalid_argument, "deadline requires is_checked");
  if ((identity && !is_checked) || (searched_id && !identity) || (duplicate_of && !searched_id)) {
    throw_error(ErrorCode::invalid_argument,
                "duplicate_of requires searched_id, which requires an identity, which requires is_checked");
  }
  if (identity) validate_payment_identity(*identity);
  if (searched_id && duplicate_of && (*duplicate_of == 0 || *duplicate_of > searched_id->index)) {
    throw_error(ErrorCode::invalid_argument, "duplicate_of is {}, expected 1 to the searched index {}",
                *duplicate_of, searched_id->index);
  }
}

}  // namespace lemark
