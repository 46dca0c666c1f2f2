#pragma once

#include "receipt/configuration.h"

namespace lemark {

// Throws Error(invalid_argument) if ISO 4217 gives one of `currencies` other minor digits. No later proposal
// can change them. A code outside the standard may have any.
void reject_nonstandard_digits(const std::vector<CurrencyRecord>& currencies);

}  // namespace lemark
