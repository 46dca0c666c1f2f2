#include "signer/stream_key.h"

#include "common/codec.h"
#include "crypto/hash.h"

namespace lemark {
namespace {

constexpr std::string_view stream_key_file_name = "stream-key";

Bytes encode_grant_statement(const PublicKey& stream_key) {
  return encode_fields(std::string_view("lemark stream key v1"), stream_key);
}

}  // namespace

bool StreamKeyGrant::is_valid_for(const PublicKey& stream_key) const {
  return is_signature_valid(replica_key, encode_grant_statement(stream_key), signature);
}

void save_stream_key(FileSystem& file_system, const std::filesystem::path& signer_directory,
                     const SigningKey& replica_key) {
  // Derived, so that the simulator needs no randomness for it.
  const KeySeed seed = compute_sha256({to_byte_view("lemark stream key seed v1"), replica_key.get_seed()});
  const StreamKeyGrant grant{
      replica_key.get_public_key(),
      replica_key.sign_message(encode_grant_statement(SigningKey(seed).get_public_key()))};
  replace_file(file_system, signer_directory / stream_key_file_name, encode_fields(seed, grant));
}

std::optional<StreamKey> load_stream_key(FileSystem& file_system,
                                         const std::filesystem::path& signer_directory) {
  KeySeed seed{};
  StreamKeyGrant grant;
  const std::string failure = describe_failure([&] {
    const Bytes content = read_file(file_system, signer_directory / stream_key_file_name);
    ByteReader(content).read_fields(seed, grant);
  });
  const SigningKey key(seed);
  if (!failure.empty() || !grant.is_valid_for(key.get_public_key())) return std::nullopt;
  return StreamKey{key, grant};
}

void remove_stream_key(FileSystem& file_system, const std::filesystem::path& signer_directory) {
  const std::filesystem::path path = signer_directory / stream_key_file_name;
  if (file_system.has_path(path)) file_system.remove_file(path);
}

}  // namespace lemark
