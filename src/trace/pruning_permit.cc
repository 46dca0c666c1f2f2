#include "trace/pruning_permit.h"

#include <algorithm>

#include "common/codec.h"
#include "common/file.h"
#include "io/file_system.h"

namespace lemark {
namespace {

constexpr size_t max_permit_bytes = 1024;

Bytes encode_signed_message(const PruningPermit& permit) {
  return encode_fields(std::string_view("lemark pruning permit v1"), permit);
}

}  // namespace

Bytes PruningPermit::sign_permit(const SigningKey& validator_key) const {
  return encode_fields(*this, validator_key.sign_message(encode_signed_message(*this)));
}

PruningPermit parse_pruning_permit(ByteView signed_permit) {
  PruningPermit permit;
  return describe_failure([&] { ByteReader(signed_permit).read_fields(permit); }).empty() ? permit
                                                                                          : PruningPermit{};
}

std::optional<PruningPermit> verify_pruning_permit(ByteView signed_permit,
                                                   const std::vector<PublicKey>& validator_keys) {
  PruningPermit permit;
  Signature signature{};
  if (signed_permit.size() != encode_fields(permit, signature).size()) return std::nullopt;
  try {
    ByteReader(signed_permit).read_fields(permit, signature);
  } catch (const Error&) {
    return std::nullopt;
  }
  const auto has_signed = [&](const PublicKey& key) {
    return is_signature_valid(key, encode_signed_message(permit), signature);
  };
  return std::ranges::any_of(validator_keys, has_signed) ? std::optional(permit) : std::nullopt;
}

Bytes load_pruning_permit(const std::filesystem::path& trace_directory) {
  try {
    return to_bytes(to_byte_view(read_text_file(trace_directory / permit_file_name, max_permit_bytes)));
  } catch (const Error&) {
    return {};
  }
}

void save_pruning_permit(const std::filesystem::path& trace_directory, ByteView signed_permit) {
  const PruningPermit stored_permit = parse_pruning_permit(load_pruning_permit(trace_directory));
  if (parse_pruning_permit(signed_permit).file_number < stored_permit.file_number) return;
  replace_file(get_posix_file_system(), trace_directory / permit_file_name, signed_permit);
}

}  // namespace lemark
