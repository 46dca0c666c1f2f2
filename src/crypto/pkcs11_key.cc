#include "crypto/pkcs11_key.h"

#include <atomic>
#include <mutex>
#include <set>

#include "common/error.h"
#include "crypto/passphrase.h"
#include "crypto/pkcs11_session.h"

namespace lemark {
namespace {

using enum Pkcs11Session::Access;

class TokenSigner;

struct SignerRegistry {
  std::mutex mutex;
  std::set<TokenSigner*> signers;
};

SignerRegistry& get_signer_registry() {
  // It is never destroyed, since signers may outlive main.
  static auto& registry = *new SignerRegistry;
  return registry;
}

// Outlives its sessions: after a failure, the next signature finds the token and logs in again.
class TokenSigner final : public ExternalSigner {
 public:
  TokenSigner(Pkcs11Uri uri, std::filesystem::path pin_path, bool generates_key)
      : uri_(std::move(uri)), modules_(load_pkcs11_modules(uri_)) {
    session_ = retry_after_module_reset([&] {
      return std::make_unique<Pkcs11Session>(modules_, uri_, generates_key ? read_write : read_only);
    });
    if (!uri_.get_pin_path().empty()) pin_path = uri_.get_pin_path();
    if (!pin_path.empty() || !session_->has_pin_pad())
      pin_ = read_passphrase(pin_path, fmt::format("PIN of the token '{}'", session_->get_token_label()));
    session_->log_in(pin_);
    if (generates_key) session_->generate_key();
    public_key_ = session_->select_key();
    const std::lock_guard lock(get_signer_registry().mutex);
    get_signer_registry().signers.insert(this);
  }

  ~TokenSigner() override {
    const std::lock_guard lock(get_signer_registry().mutex);
    get_signer_registry().signers.erase(this);
  }

  TokenSigner(const TokenSigner&) = delete;
  TokenSigner& operator=(const TokenSigner&) = delete;

  PublicKey get_public_key() override { return public_key_; }

  Signature sign_message(ByteView message) override {
    const std::lock_guard lock(mutex_);
    if (!pin_refusal_.empty())
      throw_error(ErrorCode::permission_denied, "{}; restart with the current PIN", pin_refusal_);
    try {
      return sign_in_any_session(message);
    } catch (const Error& error) {
      session_.reset();
      if (error.get_code() == ErrorCode::permission_denied) pin_refusal_ = error.what();
      throw;
    }
  }

  void destroy_key() {
    const std::lock_guard lock(mutex_);
    session_.reset();
    reopen_session(read_write)->destroy_key();
  }

 private:
  using SessionPointer = std::unique_ptr<Pkcs11Session>;

  Signature sign_in_any_session(ByteView message) {
    if (is_close_requested_.exchange(false)) session_.reset();
    if (session_) {
      try {
        return session_->sign_message(message);
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::permission_denied) throw;
      }
      session_.reset();
    }
    session_ = retry_after_module_reset([this] { return reopen_session(read_only); });
    return session_->sign_message(message);
  }

  SessionPointer reopen_session(Pkcs11Session::Access access) {
    auto session = std::make_unique<Pkcs11Session>(modules_, uri_, access);
    session->log_in(pin_);
    if (session->select_key() != public_key_)
      throw_error(ErrorCode::unavailable, "{} now names another key", uri_.get_text());
    return session;
  }

  // p11-kit finalises a module only after its last session in the process, and some modules find a token
  // that has returned only in C_Initialize.
  SessionPointer retry_after_module_reset(const std::function<SessionPointer()>& open_session) {
    try {
      return open_session();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::permission_denied || !close_other_sessions()) throw;
    }
    return open_session();
  }

  // Returns whether it has closed any. A signer that is busy closes its session before its next signature.
  bool close_other_sessions() {
    bool has_closed_session = false;
    const std::lock_guard registry_lock(get_signer_registry().mutex);
    for (TokenSigner* signer : get_signer_registry().signers) {
      if (signer == this || !has_common_module(modules_, signer->modules_)) continue;
      const std::unique_lock lock(signer->mutex_, std::try_to_lock);
      signer->is_close_requested_ = !lock.owns_lock();
      if (!lock.owns_lock() || !signer->session_) continue;
      signer->session_.reset();
      has_closed_session = true;
    }
    return has_closed_session;
  }

  const Pkcs11Uri uri_;
  const std::vector<Pkcs11Module> modules_;
  std::string pin_;
  PublicKey public_key_{};
  std::atomic<bool> is_close_requested_ = false;
  std::mutex mutex_;
  SessionPointer session_;
  std::string pin_refusal_;  // After a refusal, this signer logs in to no token, not even a replacement.
};

}  // namespace

SigningKey open_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path) {
  return SigningKey(std::make_shared<TokenSigner>(uri, pin_path, /*generates_key=*/false));
}

SigningKey generate_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path,
                              const std::function<void(const SigningKey&)>& check_key) {
  const auto signer = std::make_shared<TokenSigner>(uri, pin_path, /*generates_key=*/true);
  SigningKey key(signer);
  try {
    check_key(key);
  } catch (const Error& error) {
    const std::string failure = describe_failure([&] { signer->destroy_key(); });
    if (failure.empty()) throw;
    throw_error(error.get_code(), "{}; the new key remains on the token: {}", error.what(), failure);
  }
  return key;
}

}  // namespace lemark
