// A PKCS#11 module for integrations.py: SoftHSM, with SLOW_TOKEN_DELAY_MS added to each signature.
// For tests, the signature with the number SLOW_TOKEN_FIRST_FAILURE and the next one fail.
// So does a message of over SLOW_TOKEN_MAX_MESSAGE_BYTES. Each refused PIN appends a line to the file
// SLOW_TOKEN_REFUSAL_LOG.

#include <dlfcn.h>
#include <p11-kit/pkcs11.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <thread>

namespace {

CK_C_Sign softhsm_sign = nullptr;
CK_C_Login softhsm_login = nullptr;

CK_RV log_in(CK_SESSION_HANDLE session, CK_USER_TYPE user_type, CK_UTF8CHAR_PTR pin, CK_ULONG pin_size) {
  static const char* const log_path = std::getenv("SLOW_TOKEN_REFUSAL_LOG");
  const CK_RV status = softhsm_login(session, user_type, pin, pin_size);
  if (log_path != nullptr && status == CKR_PIN_INCORRECT)
    std::ofstream(log_path, std::ios::app) << "refused\n";
  return status;
}

// Like a token with one processor, it makes one signature at a time.
CK_RV sign_slowly(CK_SESSION_HANDLE session, CK_BYTE_PTR message, CK_ULONG message_size,
                  CK_BYTE_PTR signature, CK_ULONG_PTR signature_size) {
  static const char* const delay = std::getenv("SLOW_TOKEN_DELAY_MS");
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (delay != nullptr)
    std::this_thread::sleep_for(std::chrono::milliseconds(std::strtol(delay, nullptr, 10)));
  const CK_RV status = softhsm_sign(session, message, message_size, signature, signature_size);
  static const char* const max_bytes = std::getenv("SLOW_TOKEN_MAX_MESSAGE_BYTES");
  if (max_bytes != nullptr && message_size > std::strtoul(max_bytes, nullptr, 10)) return CKR_DATA_LEN_RANGE;
  static const char* const first_failure = std::getenv("SLOW_TOKEN_FIRST_FAILURE");
  static int64_t signature_count = 0;
  if (first_failure == nullptr) return status;
  const int64_t offset = ++signature_count - std::strtol(first_failure, nullptr, 10);
  return offset == 0 || offset == 1 ? CKR_DEVICE_ERROR : status;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): PKCS#11 prescribes the name.
extern "C" [[gnu::visibility("default")]] CK_RV C_GetFunctionList(CK_FUNCTION_LIST_PTR_PTR function_list) {
  static CK_FUNCTION_LIST functions;
  void* library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
  if (library == nullptr) return CKR_GENERAL_ERROR;
  const auto get_function_list = reinterpret_cast<CK_C_GetFunctionList>(dlsym(library, "C_GetFunctionList"));
  if (const CK_RV status = get_function_list(function_list); status != CKR_OK) return status;
  functions = **function_list;
  softhsm_sign = functions.C_Sign;
  functions.C_Sign = sign_slowly;
  softhsm_login = functions.C_Login;
  functions.C_Login = log_in;
  *function_list = &functions;
  return CKR_OK;
}
