#include "crypto/pkcs11_uri.h"
#include "fuzz/fuzz_target.h"
#include "gateway/token_file.h"

namespace lemark::fuzz {
namespace {

std::vector<Bytes> create_credential_seeds() {
  return {to_bytes(to_byte_view("pkcs11:token=a%20b;object=c;id=%01?module-name=d&pin-source=file:/e")),
          to_bytes(to_byte_view("# Comment\n0123456789abcdef read, submit\r\nfedcba9876543210\tmetrics\n"))};
}

// The input is a PKCS#11 URI, or the gateway's token file.
void parse_credential(const SharedBytes& input) {
  const std::string text(to_string_view(input.get_view()));
  if (is_pkcs11_uri(text)) {
    Pkcs11Uri(text).get_pin_path();
  } else {
    const TokenList list = parse_token_list(text);
    LEMARK_CHECK(!list.tokens.empty() || !list.failure.empty(), "a file without a token has no failure");
  }
}

}  // namespace

std::vector<FuzzTarget> list_credential_targets() {
  return {{"credential", create_credential_seeds, parse_credential}};
}

}  // namespace lemark::fuzz
