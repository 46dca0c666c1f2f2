#pragma once

// Only sources of this directory include this header, so that users of the library need no PKCS#11 macros.

#include <p11-kit/p11-kit.h>

#include <vector>

#include "crypto/pkcs11_uri.h"
#include "crypto/signature.h"

namespace lemark {

using Pkcs11Module = std::shared_ptr<CK_FUNCTION_LIST>;

// Loads the module of module-path, or else those that are registered with p11-kit and match module-name.
std::vector<Pkcs11Module> load_pkcs11_modules(const Pkcs11Uri& uri);
// Whether both lists have a module from the same shared library.
bool has_common_module(const std::vector<Pkcs11Module>& left, const std::vector<Pkcs11Module>& right);

// A session with the one token that a URI matches. It keeps its module initialised only while it exists,
// since some modules find a token that has returned only in C_Initialize.
// Not thread-safe. A failure of the token throws Error(unavailable).
class Pkcs11Session {
 public:
  enum class Access : uint8_t { read_only, read_write };

  // `uri` must outlive the session.
  Pkcs11Session(const std::vector<Pkcs11Module>& modules, const Pkcs11Uri& uri, Access access);
  ~Pkcs11Session();
  Pkcs11Session(const Pkcs11Session&) = delete;
  Pkcs11Session& operator=(const Pkcs11Session&) = delete;

  std::string get_token_label() const;
  bool has_pin_pad() const { return (token_info_.flags & CKF_PROTECTED_AUTHENTICATION_PATH) != 0; }
  // An empty `pin` uses the PIN pad. Throws Error(permission_denied) if the token refuses the PIN, or has
  // refused it in this process.
  void log_in(std::string pin);
  // Creates a key pair whose private key cannot leave the token. Throws if the URI already matches a key.
  void generate_key();
  // Selects the one Ed25519 key that the URI matches, and returns its public key.
  PublicKey select_key();
  // Requires select_key. Throws as log_in does for a key with CKA_ALWAYS_AUTHENTICATE.
  Signature sign_message(ByteView message);
  // Destroys the selected key pair. Requires Access::read_write.
  void destroy_key();

 private:
  void select_token(const std::vector<Pkcs11Module>& modules);
  void send_pin(CK_USER_TYPE user_type);
  std::vector<CK_OBJECT_HANDLE> find_objects(CK_OBJECT_CLASS object_class, std::optional<std::string> label,
                                             std::optional<std::string> id);
  CK_OBJECT_HANDLE get_only_object(const std::vector<CK_OBJECT_HANDLE>& objects, std::string_view kind) const;
  std::string read_attribute(CK_OBJECT_HANDLE object, CK_ATTRIBUTE_TYPE type);
  void check_status(CK_RV status, std::string_view function_name) const;

  const Pkcs11Uri& uri_;
  Pkcs11Module module_;  // Its deleter finalises the module.
  CK_SLOT_ID slot_ = 0;
  CK_TOKEN_INFO token_info_{};
  CK_SESSION_HANDLE session_ = CK_INVALID_HANDLE;
  std::string pin_;
  CK_OBJECT_HANDLE private_key_ = CK_INVALID_HANDLE;
  CK_OBJECT_HANDLE public_key_ = CK_INVALID_HANDLE;
  CK_BBOOL requires_login_per_signature_ = CK_FALSE;
};

}  // namespace lemark
