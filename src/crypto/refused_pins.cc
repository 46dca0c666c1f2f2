#include "crypto/refused_pins.h"

#include <atomic>
#include <map>
#include <mutex>

#include "common/error.h"

namespace lemark {
namespace {

struct TokenRefusals {
  std::mutex login_mutex;  // Held during a login, so that concurrent signers send a wrong PIN only once.
  std::map<std::string, std::string> messages_by_pin;
};

std::atomic<bool> has_any_refusal = false;

TokenRefusals& get_token_refusals(const std::string& token_id) {
  static std::mutex mutex;
  // It is never destroyed, since signing threads may outlive main.
  static auto& tokens = *new std::map<std::string, TokenRefusals>;
  const std::lock_guard lock(mutex);
  return tokens[token_id];
}

}  // namespace

void attempt_login(const std::string& token_id, const std::string& pin, const std::function<void()>& log_in) {
  TokenRefusals& refusals = get_token_refusals(token_id);
  const std::lock_guard lock(refusals.login_mutex);
  if (const auto position = refusals.messages_by_pin.find(pin); position != refusals.messages_by_pin.end())
    throw_error(ErrorCode::permission_denied, "{} (in an earlier login of this process)", position->second);
  try {
    log_in();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::permission_denied) throw;
    has_any_refusal = true;
    if (!pin.empty()) refusals.messages_by_pin.emplace(pin, error.what());
    throw;
  }
}

bool has_refused_pin() { return has_any_refusal; }

}  // namespace lemark
