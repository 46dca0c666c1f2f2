// Compares the Ed25519 verifier with libsodium. The input describes a group of signatures, which are valid
// except for the irregularities that it selects. LEMARK_FUZZ_BACKEND (scalar, avx2 or ifma) selects one
// backend instead of all that the CPU supports.

#include <algorithm>

#include "unit/crypto/signature_cases.h"

namespace lemark::signature_cases {
namespace {

class CaseGenerator {
 public:
  explicit CaseGenerator(ByteView input) : input_(input), last_scalar_(hash_to_scalar({input})) {}

  std::vector<SignatureCase> generate_cases() {
    std::vector<std::pair<Encoding, PublicKey>> keys(1 + read_byte() % 2);
    for (auto& [secret, public_key] : keys) {
      secret = read_scalar();
      public_key = read_point(secret);
    }
    std::vector<SignatureCase> cases(read_byte());
    for (SignatureCase& generated : cases) {
      const auto& [secret, public_key] = keys[read_byte() % keys.size()];
      const Encoding nonce = read_scalar(), commitment = read_point(nonce);
      generated = sign_case(secret, public_key, nonce, commitment, Bytes(read_byte(), nonce[0]));
      corrupt_case(generated);
    }
    return cases;
  }

 private:
  // Returns 0, which selects the regular choice, after the end of the input.
  uint8_t read_byte() { return offset_ < input_.size() ? input_[offset_++] : 0; }

  Encoding read_encoding() {
    Encoding encoding;
    for (uint8_t& byte : encoding) byte = read_byte();
    return encoding;
  }

  Encoding read_scalar() {
    switch (read_byte() % 16) {
      case 1:
        return {};
      case 2:
        return {read_byte()};
      case 3:
        return get_max_scalar();
      default:
        return last_scalar_ = hash_to_scalar({last_scalar_});
    }
  }

  Encoding read_point(const Encoding& scalar) {
    const uint8_t torsion_choice = read_byte();
    const Encoding point = make_point(scalar, torsion_choice < 128 ? 0 : torsion_choice % 8);
    switch (read_byte() % 16) {
      case 1:
        return flip_sign(point);
      case 2:
        return add_integers(point, get_field_prime());
      case 3:
        return flip_sign(add_integers(point, get_field_prime()));
      case 4:
        return read_encoding();
      default:
        return point;
    }
  }

  void corrupt_case(SignatureCase& target) {
    const uint8_t choice = read_byte();
    switch (choice % 16) {
      case 1:
        target.signature[read_byte() % sizeof(Signature)] ^= 1 << choice / 32;
        break;
      case 2:
        target.set_response(add_integers(target.get_response(), get_group_order()));
        break;
      case 3:
        target.set_response(read_encoding());
        break;
      case 4:
        target.set_response(read_scalar());
        break;
      case 5:
        target.message.push_back(0);
        break;
      default:
        break;
    }
  }

  ByteView input_;
  size_t offset_ = 0;
  Encoding last_scalar_;
};

struct Totals {
  ~Totals() { fmt::print(stderr, "compared {} verdicts, {} of them valid\n", verdict_count, valid_count); }

  uint64_t verdict_count = 0;
  uint64_t valid_count = 0;
};

void compare_verdicts(ByteView input) {
  static Totals totals;
  const char* selected_name = std::getenv("LEMARK_FUZZ_BACKEND");
  const std::vector<SignatureCase> cases = CaseGenerator(input).generate_cases();
  const std::vector<bool> expected = get_libsodium_verdicts(cases);
  for (size_t index = 0; index < backend_names.size(); ++index) {
    const char* name = backend_names[index];
    const auto backend = static_cast<ed25519::Backend>(index);
    if (selected_name ? std::string_view(name) != selected_name : backend > ed25519::detect_backend())
      continue;
    LEMARK_CHECK(get_table_verdicts(cases, backend) == expected, "backend {} disagrees with libsodium", name);
    totals.verdict_count += expected.size();
    totals.valid_count += std::count(expected.begin(), expected.end(), true);
  }
}

}  // namespace
}  // namespace lemark::signature_cases

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's interface.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lemark::signature_cases::compare_verdicts({data, size});
  return 0;
}
