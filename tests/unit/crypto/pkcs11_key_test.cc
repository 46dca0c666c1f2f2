#include "crypto/pkcs11_key.h"

#include <gmock/gmock.h>

#include <cstdlib>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include "common/error.h"
#include "common/file.h"
#include "common/temporary_directory.h"

namespace lemark {
namespace {

using testing::HasSubstr;

class Pkcs11KeyTest : public testing::Test {
 protected:
  void SetUp() override {
    create_directory(root_ / "tokens");
    create_new_file(root_ / "softhsm2.conf", "directories.tokendir = " + (root_ / "tokens").string() + "\n");
    create_new_file(root_ / "pin", "user-pin");
    create_new_file(root_ / "wrong-pin", "wrong-pin");
    setenv("SOFTHSM2_CONF", (root_ / "softhsm2.conf").c_str(), /*overwrite=*/1);
    // NOLINTNEXTLINE(cert-env33-c): the command is a constant.
    ASSERT_EQ(
        std::system("softhsm2-util --init-token --free --label bank --so-pin officer-pin --pin user-pin"), 0);
    generate_token_key(uri_, root_ / "pin", [](const SigningKey&) {});
  }

  SigningKey open_key(std::string_view pin_name = "pin") const {
    return open_token_key(uri_, root_ / pin_name);
  }

  static std::string describe_signing_failure(const SigningKey& key) {
    return describe_failure([&] { key.sign_message(to_byte_view("message")); });
  }

  void fail_signature_in_outage(const SigningKey& key) const {
    std::filesystem::rename(root_ / "tokens", root_ / "removed");
    create_directory(root_ / "tokens");
    EXPECT_THAT(describe_signing_failure(key), HasSubstr("the key cannot sign"));
    std::filesystem::rename(root_ / "removed", root_ / "tokens");
  }

 private:
#ifdef __SANITIZE_ADDRESS__
  // SoftHSM leaks an ASN.1 string. libcrypto has no frame pointers, so no suppression can name that caller.
  const __lsan::ScopedDisabler leak_check_disabler_;
#endif
  const TemporaryDirectory directory_;
  const std::filesystem::path root_ = directory_.get_path();
  const Pkcs11Uri uri_{"pkcs11:token=bank;object=key?module-path=/usr/lib/softhsm/libsofthsm2.so"};
};

TEST_F(Pkcs11KeyTest, IdleSignerDoesNotBlockRecovery) {
  const SigningKey idle_key = open_key();
  const SigningKey active_key = open_key();
  fail_signature_in_outage(active_key);
  EXPECT_EQ(describe_signing_failure(active_key), "");
  EXPECT_EQ(describe_signing_failure(open_key()), "");
  EXPECT_EQ(describe_signing_failure(idle_key), "");
}

TEST_F(Pkcs11KeyTest, SecondSignerDoesNotSendRefusedPin) {
  const auto open_with_wrong_pin = [this] { open_key("wrong-pin"); };
  EXPECT_THAT(describe_failure(open_with_wrong_pin), AllOf(HasSubstr("refused"), Not(HasSubstr("earlier"))));
  EXPECT_THAT(describe_failure(open_with_wrong_pin), HasSubstr("in an earlier login"));
  EXPECT_EQ(describe_signing_failure(open_key()), "");
}

}  // namespace
}  // namespace lemark
