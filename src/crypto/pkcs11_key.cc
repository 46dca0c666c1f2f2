#include "crypto/pkcs11_key.h"

#include <mutex>

#include "common/error.h"
#include "crypto/passphrase.h"
#include "crypto/pkcs11_session.h"

namespace lemark {
namespace {

// Outlives its sessions: after a failure, the next signature finds the token and logs in again.
class TokenSigner final : public ExternalSigner {
 public:
  TokenSigner(Pkcs11Uri uri, std::filesystem::path pin_path, bool generates_key)
      : uri_(std::move(uri)), modules_(load_pkcs11_modules(uri_)) {
    using enum Pkcs11Session::Access;
    session_ = std::make_unique<Pkcs11Session>(modules_, uri_, generates_key ? read_write : read_only);
    if (!uri_.get_pin_path().empty()) pin_path = uri_.get_pin_path();
    if (!pin_path.empty() || !session_->has_pin_pad())
      pin_ = read_passphrase(pin_path, fmt::format("PIN of the token '{}'", session_->get_token_label()));
    session_->log_in(pin_);
    if (generates_key) session_->generate_key();
    public_key_ = session_->select_key();
  }

  PublicKey get_public_key() override { return public_key_; }

  Signature sign_message(ByteView message) override {
    const std::lock_guard lock(mutex_);
    if (session_) {
      const auto result = capture_error([&] { return session_->sign_message(message); });
      if (const auto* signature = std::get_if<Signature>(&result)) return *signature;
      session_.reset();
    }
    session_ = reopen_session();
    return session_->sign_message(message);
  }

 private:
  std::unique_ptr<Pkcs11Session> reopen_session() {
    if (!pin_refusal_.empty())
      throw_error(ErrorCode::permission_denied, "{}; restart with the current PIN", pin_refusal_);
    auto session = std::make_unique<Pkcs11Session>(modules_, uri_, Pkcs11Session::Access::read_only);
    try {
      session->log_in(pin_);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::permission_denied) pin_refusal_ = error.what();
      throw;
    }
    if (session->select_key() != public_key_)
      throw_error(ErrorCode::unavailable, "{} now names another key", uri_.get_text());
    return session;
  }

  const Pkcs11Uri uri_;
  const std::vector<Pkcs11Module> modules_;
  std::string pin_;
  PublicKey public_key_{};
  std::mutex mutex_;
  std::unique_ptr<Pkcs11Session> session_;
  std::string pin_refusal_;  // A refused PIN is never sent again, since a few attempts lock a token.
};

}  // namespace

SigningKey open_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path) {
  return SigningKey(std::make_shared<TokenSigner>(uri, pin_path, /*generates_key=*/false));
}

SigningKey generate_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path) {
  return SigningKey(std::make_shared<TokenSigner>(uri, pin_path, /*generates_key=*/true));
}

}  // namespace lemark
