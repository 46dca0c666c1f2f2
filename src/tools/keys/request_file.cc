#include "tools/keys/request_file.h"

#include "common/file.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view key_request_header = "lemark/key-request/v1\n";
constexpr size_t max_key_request_bytes = 8192;

}  // namespace

void save_key_request(const std::filesystem::path& path, const TransferRequest& request) {
  replace_file(path, fmt::format("{}{}\n", key_request_header, to_base64(encode_fields(request.get_view()))));
}

TransferRequest load_key_request(const std::filesystem::path& path) try {
  const std::string text = normalize_text_file(read_text_file(path, max_key_request_bytes));
  if (!text.starts_with(key_request_header))
    throw_error(ErrorCode::invalid_argument,
                "it is not the --output of `lemark key add` or `lemark key revoke`");
  const Bytes encoded =
      parse_base64(strip_white_space(std::string_view(text).substr(key_request_header.size())));
  const auto request = decode_value<Transfer>(encoded);
  validate_transfer(request);
  if (request.operation != Operation::add_key && request.operation != Operation::revoke_key)
    throw_error(ErrorCode::invalid_argument, "its request neither adds nor revokes a key");
  return TransferRequest::from_view(request);
} catch (const Error& error) {
  throw_error(error.get_code(), "{}: {}", path.string(), error.what());
}

}  // namespace lemark
