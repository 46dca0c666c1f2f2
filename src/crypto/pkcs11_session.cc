#include "crypto/pkcs11_session.h"

#include <p11-kit/uri.h>

#include <algorithm>

#include "common/error.h"
#include "crypto/refused_pins.h"

namespace lemark {
namespace {

constexpr size_t max_attribute_bytes = 1024;
constexpr size_t generated_id_bytes = 16;

std::string get_p11_kit_message() {
  const char* message = p11_kit_message();
  return message != nullptr ? message : "p11-kit reports no cause";
}

bool has_module_name(CK_FUNCTION_LIST* module, std::string_view expected_name) {
  const std::unique_ptr<char, decltype(&free)> name(p11_kit_module_get_name(module), free);
  return name && name.get() == expected_name;
}

std::string get_module_filename(const Pkcs11Module& module) {
  const std::unique_ptr<char, decltype(&free)> filename(p11_kit_module_get_filename(module.get()), free);
  return filename ? filename.get() : "";
}

std::string format_token_id(const CK_TOKEN_INFO& info) {
  std::string id(std::begin(info.label), std::end(info.label));
  id.append(std::begin(info.manufacturerID), std::end(info.manufacturerID));
  id.append(std::begin(info.model), std::end(info.model));
  id.append(std::begin(info.serialNumber), std::end(info.serialNumber));
  return id;
}

std::vector<CK_SLOT_ID> list_occupied_slots(CK_FUNCTION_LIST& module) {
  CK_ULONG slot_count = 0;
  if (module.C_GetSlotList(CK_TRUE, nullptr, &slot_count) != CKR_OK || slot_count == 0) return {};
  std::vector<CK_SLOT_ID> slots(slot_count);
  if (module.C_GetSlotList(CK_TRUE, slots.data(), &slot_count) != CKR_OK) return {};
  slots.resize(slot_count);
  return slots;
}

std::optional<CK_TOKEN_INFO> find_matching_token(CK_FUNCTION_LIST& module, CK_SLOT_ID slot, P11KitUri* uri) {
  CK_INFO module_info{};
  CK_SLOT_INFO slot_info{};
  CK_TOKEN_INFO token_info{};
  const CK_SLOT_ID expected_slot = p11_kit_uri_get_slot_id(uri);
  const bool is_match =
      (expected_slot == static_cast<CK_SLOT_ID>(-1) || expected_slot == slot) &&
      module.C_GetInfo(&module_info) == CKR_OK && p11_kit_uri_match_module_info(uri, &module_info) != 0 &&
      module.C_GetSlotInfo(slot, &slot_info) == CKR_OK && p11_kit_uri_match_slot_info(uri, &slot_info) != 0 &&
      module.C_GetTokenInfo(slot, &token_info) == CKR_OK &&
      p11_kit_uri_match_token_info(uri, &token_info) != 0 && (token_info.flags & CKF_TOKEN_INITIALIZED) != 0;
  return is_match ? std::optional(token_info) : std::nullopt;
}

template <typename Value>
CK_ATTRIBUTE make_attribute(CK_ATTRIBUTE_TYPE type, Value& value) {
  return {type, &value, sizeof value};
}

CK_ATTRIBUTE make_attribute(CK_ATTRIBUTE_TYPE type, std::string& value) {
  return {type, value.data(), value.size()};
}

}  // namespace

std::vector<Pkcs11Module> load_pkcs11_modules(const Pkcs11Uri& uri) {
  p11_kit_be_quiet();
  if (const char* path = p11_kit_uri_get_module_path(uri.get_handle())) {
    CK_FUNCTION_LIST* module = p11_kit_module_load(path, 0);
    if (module == nullptr)
      throw_error(ErrorCode::not_found, "cannot load the PKCS#11 module {}: {}", path, get_p11_kit_message());
    return {Pkcs11Module(module, p11_kit_module_release)};
  }
  CK_FUNCTION_LIST** list = p11_kit_modules_load(nullptr, 0);
  if (list == nullptr)
    throw_error(ErrorCode::not_found, "cannot load the registered PKCS#11 modules: {}",
                get_p11_kit_message());
  const std::shared_ptr<CK_FUNCTION_LIST*> owner(list, p11_kit_modules_release);
  const char* name = p11_kit_uri_get_module_name(uri.get_handle());
  std::vector<Pkcs11Module> modules;
  for (; *list != nullptr; ++list) {
    if (name == nullptr || has_module_name(*list, name)) modules.emplace_back(owner, *list);
  }
  return modules;
}

bool has_common_module(const std::vector<Pkcs11Module>& left, const std::vector<Pkcs11Module>& right) {
  return std::ranges::find_first_of(left, right, {}, get_module_filename, get_module_filename) != left.end();
}

Pkcs11Session::Pkcs11Session(const std::vector<Pkcs11Module>& modules, const Pkcs11Uri& uri, Access access)
    : uri_(uri) {
  select_token(modules);
  const CK_FLAGS flags = CKF_SERIAL_SESSION | (access == Access::read_write ? CKF_RW_SESSION : 0);
  check_status(module_->C_OpenSession(slot_, flags, nullptr, nullptr, &session_), "C_OpenSession");
}

Pkcs11Session::~Pkcs11Session() { module_->C_CloseSession(session_); }

// With several matches, the PIN could reach another token, and count toward its lockout.
void Pkcs11Session::select_token(const std::vector<Pkcs11Module>& modules) {
  size_t match_count = 0;
  std::string module_failure;
  for (const Pkcs11Module& module : modules) {
    if (const CK_RV status = p11_kit_module_initialize(module.get()); status != CKR_OK) {
      module_failure = fmt::format(" (a module failed in C_Initialize: {})", p11_kit_strerror(status));
      continue;
    }
    const Pkcs11Module initialized_module(module.get(),
                                          [module](auto*) { p11_kit_module_finalize(module.get()); });
    for (const CK_SLOT_ID slot : list_occupied_slots(*module)) {
      const auto token_info = find_matching_token(*module, slot, uri_.get_handle());
      if (!token_info) continue;
      ++match_count;
      module_ = initialized_module;
      slot_ = slot;
      token_info_ = *token_info;
    }
  }
  if (match_count == 0)
    throw_error(ErrorCode::unavailable, "no token is present that matches {}{}", uri_.get_text(),
                module_failure);
  if (match_count > 1) {
    throw_error(ErrorCode::invalid_argument, "{} tokens match {}; add the attribute token or serial",
                match_count, uri_.get_text());
  }
}

std::string Pkcs11Session::get_token_label() const {
  return {token_info_.label,
          token_info_.label + p11_kit_space_strlen(token_info_.label, sizeof token_info_.label)};
}

void Pkcs11Session::log_in(std::string pin) {
  pin_ = std::move(pin);
  send_pin(CKU_USER);
}

void Pkcs11Session::send_pin(CK_USER_TYPE user_type) {
  attempt_login(format_token_id(token_info_), pin_, [&] {
    const CK_RV status =
        module_->C_Login(session_, user_type,
                         pin_.empty() ? nullptr : reinterpret_cast<CK_UTF8CHAR*>(pin_.data()), pin_.size());
    if (status == CKR_PIN_INCORRECT || status == CKR_PIN_INVALID || status == CKR_PIN_LEN_RANGE ||
        status == CKR_PIN_EXPIRED || status == CKR_PIN_LOCKED) {
      throw_error(ErrorCode::permission_denied, "the token '{}' refused the PIN: {}", get_token_label(),
                  p11_kit_strerror(status));
    }
    if (status != CKR_USER_ALREADY_LOGGED_IN) check_status(status, "C_Login");
  });
}

void Pkcs11Session::generate_key() {
  std::optional<std::string> label = uri_.find_attribute(CKA_LABEL);
  std::optional<std::string> id = uri_.find_attribute(CKA_ID);
  if (!label) throw_error(ErrorCode::invalid_argument, "a new key needs object=LABEL in {}", uri_.get_text());
  if (!find_objects(CKO_PRIVATE_KEY, label, {}).empty() ||
      (id && !find_objects(CKO_PRIVATE_KEY, {}, id).empty())) {
    throw_error(ErrorCode::invalid_argument, "the token already has a key with the object or id of {}",
                uri_.get_text());
  }
  if (!id) {
    id.emplace(generated_id_bytes, '\0');
    fill_random_bytes({reinterpret_cast<uint8_t*>(id->data()), id->size()});
  }
  CK_BBOOL true_value = CK_TRUE;
  CK_BBOOL false_value = CK_FALSE;
  std::string curve = "\x06\x03\x2B\x65\x70";  // The DER encoding of the OID id-Ed25519.
  std::array public_template{make_attribute(CKA_TOKEN, true_value), make_attribute(CKA_VERIFY, true_value),
                             make_attribute(CKA_EC_PARAMS, curve), make_attribute(CKA_LABEL, *label),
                             make_attribute(CKA_ID, *id)};
  std::array private_template{make_attribute(CKA_TOKEN, true_value),
                              make_attribute(CKA_PRIVATE, true_value),
                              make_attribute(CKA_SIGN, true_value),
                              make_attribute(CKA_SENSITIVE, true_value),
                              make_attribute(CKA_EXTRACTABLE, false_value),
                              make_attribute(CKA_LABEL, *label),
                              make_attribute(CKA_ID, *id)};
  CK_MECHANISM mechanism{CKM_EC_EDWARDS_KEY_PAIR_GEN, nullptr, 0};
  CK_OBJECT_HANDLE public_key = CK_INVALID_HANDLE;
  check_status(module_->C_GenerateKeyPair(session_, &mechanism, public_template.data(),
                                          public_template.size(), private_template.data(),
                                          private_template.size(), &public_key, &private_key_),
               "C_GenerateKeyPair for Ed25519");
}

PublicKey Pkcs11Session::select_key() {
  private_key_ = get_only_object(
      find_objects(CKO_PRIVATE_KEY, uri_.find_attribute(CKA_LABEL), uri_.find_attribute(CKA_ID)), "private");
  CK_ATTRIBUTE attribute = make_attribute(CKA_ALWAYS_AUTHENTICATE, requires_login_per_signature_);
  // Some tokens do not implement this attribute.
  if (module_->C_GetAttributeValue(session_, private_key_, &attribute, 1) != CKR_OK)
    requires_login_per_signature_ = CK_FALSE;
  const std::string id = read_attribute(private_key_, CKA_ID);
  const auto public_keys = id.empty()
                               ? find_objects(CKO_PUBLIC_KEY, read_attribute(private_key_, CKA_LABEL), {})
                               : find_objects(CKO_PUBLIC_KEY, {}, id);
  public_key_ = get_only_object(public_keys, "public");
  std::string point = read_attribute(public_key_, CKA_EC_POINT);
  PublicKey public_key{};
  // Some tokens wrap the point in a DER OCTET STRING.
  if (point.size() == public_key.size() + 2 && point.starts_with("\x04\x20")) point.erase(0, 2);
  if (point.size() != public_key.size())
    throw_error(ErrorCode::invalid_argument, "{} is not an Ed25519 key", uri_.get_text());
  std::ranges::copy(point, public_key.begin());
  return public_key;
}

Signature Pkcs11Session::sign_message(ByteView message) {
  CK_MECHANISM mechanism{CKM_EDDSA, nullptr, 0};
  check_status(module_->C_SignInit(session_, &mechanism, private_key_), "C_SignInit");
  if (requires_login_per_signature_ != CK_FALSE) send_pin(CKU_CONTEXT_SPECIFIC);
  Signature signature{};
  CK_ULONG size = signature.size();
  check_status(module_->C_Sign(session_, const_cast<CK_BYTE*>(message.data()), message.size(),
                               signature.data(), &size),
               "C_Sign");
  return signature;
}

void Pkcs11Session::destroy_key() {
  for (const CK_OBJECT_HANDLE object : {private_key_, public_key_})
    check_status(module_->C_DestroyObject(session_, object), "C_DestroyObject");
}

// Returns at most two.
std::vector<CK_OBJECT_HANDLE> Pkcs11Session::find_objects(CK_OBJECT_CLASS object_class,
                                                          std::optional<std::string> label,
                                                          std::optional<std::string> id) {
  CK_KEY_TYPE key_type = CKK_EC_EDWARDS;
  std::vector attributes{make_attribute(CKA_CLASS, object_class), make_attribute(CKA_KEY_TYPE, key_type)};
  if (label) attributes.push_back(make_attribute(CKA_LABEL, *label));
  if (id) attributes.push_back(make_attribute(CKA_ID, *id));
  check_status(module_->C_FindObjectsInit(session_, attributes.data(), attributes.size()),
               "C_FindObjectsInit");
  std::vector<CK_OBJECT_HANDLE> objects(2);
  CK_ULONG object_count = 0;
  const CK_RV status = module_->C_FindObjects(session_, objects.data(), objects.size(), &object_count);
  module_->C_FindObjectsFinal(session_);
  check_status(status, "C_FindObjects");
  objects.resize(object_count);
  return objects;
}

CK_OBJECT_HANDLE Pkcs11Session::get_only_object(const std::vector<CK_OBJECT_HANDLE>& objects,
                                                std::string_view kind) const {
  if (objects.size() == 1) return objects.front();
  throw_error(ErrorCode::invalid_argument, "the token '{}' has {} Ed25519 {} key for {}", get_token_label(),
              objects.empty() ? "no" : "more than one", kind, uri_.get_text());
}

std::string Pkcs11Session::read_attribute(CK_OBJECT_HANDLE object, CK_ATTRIBUTE_TYPE type) {
  std::string value(max_attribute_bytes, '\0');
  CK_ATTRIBUTE attribute = make_attribute(type, value);
  check_status(module_->C_GetAttributeValue(session_, object, &attribute, 1), "C_GetAttributeValue");
  return value.substr(0, attribute.ulValueLen);
}

void Pkcs11Session::check_status(CK_RV status, std::string_view function_name) const {
  if (status == CKR_OK) return;
  throw_error(ErrorCode::unavailable, "the token '{}' failed in {}: {}", get_token_label(), function_name,
              p11_kit_strerror(status));
}

}  // namespace lemark
