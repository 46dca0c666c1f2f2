#include "startup/directory_identity.h"

#include "common/temporary_directory.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

TEST(DirectoryIdentityTest, RefusesOnlyLaterFormatVersions) {
  const TemporaryDirectory root;
  ServerConfig config;
  config.replica.genesis = make_test_genesis(3, 2);
  config.replica.data_directory = root.get_path() / "data";
  config.replica.signer_directory = root.get_path() / "signer";
  config.trace_directory = root.get_path() / "trace";
  for (const char* name : {"data", "signer", "trace"}) create_directory(root.get_path() / name);
  const PublicKey public_key = make_replica_key(0).get_public_key();
  write_directory_identities(config, public_key);

  write_directory_format_version(config, max_format_version);
  verify_directory_identities(config, public_key);
  write_directory_identities(config, make_replica_key(1).get_public_key());
  EXPECT_EQ(read_directory_format_version(config), max_format_version);

  write_directory_format_version(config, max_format_version + 1);
  EXPECT_ERROR(verify_directory_identities(config, public_key), invalid_argument, "install a later lemarkd");
}

}  // namespace
}  // namespace lemark
