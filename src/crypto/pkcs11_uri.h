#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

struct p11_kit_uri;

namespace lemark {

bool is_pkcs11_uri(std::string_view key_source);

// A PKCS#11 URI (RFC 7512) that names a key, and holds no PIN.
class Pkcs11Uri {
 public:
  // Throws Error(invalid_argument) for pin-value, and for an unknown attribute. No message quotes `text`.
  explicit Pkcs11Uri(const std::string& text);

  p11_kit_uri* get_handle() const { return handle_.get(); }
  const std::string& get_text() const { return text_; }
  // The file that pin-source names, or an empty path.
  std::filesystem::path get_pin_path() const;
  // `type` is CKA_LABEL for `object`, or CKA_ID for `id`.
  std::optional<std::string> find_attribute(unsigned long type) const;

 private:
  std::string text_;
  std::shared_ptr<p11_kit_uri> handle_;
};

}  // namespace lemark
