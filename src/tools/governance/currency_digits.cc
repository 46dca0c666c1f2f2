#include "tools/governance/currency_digits.h"

#include "common/error.h"

namespace lemark {
namespace {

constexpr std::array<std::pair<uint8_t, std::string_view>, 4> codes_by_digit_count = {{
    {0, "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF"},
    {2,
     "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BOV BRL BSD BTN BWP BYN BZD CAD "
     "CDF CHE CHF CHW CNY COP COU CRC CUP CVE CZK DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD "
     "GTQ GYD HKD HNL HTG HUF IDR ILS INR IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA "
     "MKD MMK MNT MOP MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR PLN QAR "
     "RON RSD RUB SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SVC SYP SZL THB TJS TMT TOP TRY TTD TWD "
     "TZS UAH USD USN UYU UZS VED VES WST XCD XCG YER ZAR ZMW ZWG"},
    {3, "BHD IQD JOD KWD LYD OMR TND"},
    {4, "CLF UYW"},
}};

}  // namespace

void reject_nonstandard_digits(const std::vector<CurrencyRecord>& currencies) {
  for (const CurrencyRecord& currency : currencies) {
    for (const auto& [digit_count, codes] : codes_by_digit_count) {
      if (digit_count == currency.minor_digits || codes.find(currency.code) == std::string_view::npos)
        continue;
      throw_error(ErrorCode::invalid_argument,
                  "{0} has {1} minor digits in ISO 4217, not {2}, and the ledger can never change them; "
                  "write {0}:{1}, or add --allow-nonstandard-digits",
                  currency.code, digit_count, currency.minor_digits);
    }
  }
}

}  // namespace lemark
