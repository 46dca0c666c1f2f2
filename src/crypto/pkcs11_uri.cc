#include "crypto/pkcs11_uri.h"

#include <p11-kit/uri.h>
#include <strings.h>

#include <cstring>

#include "common/error.h"

namespace lemark {

bool is_pkcs11_uri(std::string_view key_source) {
  constexpr std::string_view scheme = "pkcs11:";
  return key_source.size() >= scheme.size() && strncasecmp(key_source.data(), "pkcs11:", scheme.size()) == 0;
}

Pkcs11Uri::Pkcs11Uri(const std::string& text) : text_(text), handle_(p11_kit_uri_new(), p11_kit_uri_free) {
  const int status = p11_kit_uri_parse(text.c_str(), P11_KIT_URI_FOR_ANY, get_handle());
  if (strcasestr(text.c_str(), "pin-value") != nullptr ||
      p11_kit_uri_get_pin_value(get_handle()) != nullptr) {
    throw_error(ErrorCode::invalid_argument,
                "the PKCS#11 URI has pin-value, which process lists and logs would show; use "
                "pin-source=file:PATH");
  }
  if (status != P11_KIT_URI_OK)
    throw_error(ErrorCode::invalid_argument, "the PKCS#11 URI is malformed: {}", p11_kit_uri_message(status));
  if (p11_kit_uri_any_unrecognized(get_handle()) != 0)
    throw_error(ErrorCode::invalid_argument,
                "the PKCS#11 URI has an unknown attribute, or an overlong value");
}

std::filesystem::path Pkcs11Uri::get_pin_path() const {
  const char* source = p11_kit_uri_get_pin_source(get_handle());
  std::string_view path = source != nullptr ? source : "";
  for (const std::string_view prefix : {"file://", "file:"}) {
    if (path.starts_with(prefix)) return path.substr(prefix.size());
  }
  return path;
}

std::optional<std::string> Pkcs11Uri::find_attribute(unsigned long type) const {
  const CK_ATTRIBUTE* attribute = p11_kit_uri_get_attribute(get_handle(), type);
  if (attribute == nullptr) return std::nullopt;
  return std::string(static_cast<const char*>(attribute->pValue), attribute->ulValueLen);
}

}  // namespace lemark
