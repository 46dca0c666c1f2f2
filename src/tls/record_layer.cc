#include "tls/record_layer.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace lemark {
namespace {

// The content type, the legacy version, and the big-endian size of the rest.
constexpr size_t record_header_bytes = 5;
// The message type, and the big-endian size of the rest.
constexpr size_t handshake_header_bytes = 4;
// Of a NewSessionTicket.
constexpr size_t max_handshake_body_bytes = size_t{132} << 10;

// HKDF-Expand-Label with an empty context. The first `size` bytes of the result are the output.
RecordLayer::TrafficSecret expand_secret(const RecordLayer::TrafficSecret& secret, std::string_view label,
                                         uint8_t size) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string message =
      fmt::format("{:c}{:c}{:c}{}{:c}{:c}", 0, size, full_label.size(), full_label, 0, /*block number*/ 1);
  RecordLayer::TrafficSecret output;
  LEMARK_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    to_byte_view(message).data(), message.size(), output.data(), nullptr) != nullptr,
               "HMAC failed");
  return output;
}

AesGcmKey derive_record_key(const RecordLayer::TrafficSecret& secret) {
  RecordLayer::TrafficSecret bytes = expand_secret(secret, "key", AesGcmKey::key_bytes);
  AesGcmKey key{std::span(bytes).first<AesGcmKey::key_bytes>()};
  OPENSSL_cleanse(bytes.data(), bytes.size());
  return key;
}

}  // namespace

RecordLayer::TrafficKey::TrafficKey(const TrafficSecret& traffic_secret)
    : secret(traffic_secret), key(derive_record_key(secret)) {
  std::copy_n(expand_secret(secret, "iv", sizeof initial_nonce).begin(), initial_nonce.size(),
              initial_nonce.begin());
}

RecordLayer::TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret.data(), secret.size()); }

AesGcmKey::Nonce RecordLayer::TrafficKey::take_nonce() {
  AesGcmKey::Nonce nonce = initial_nonce;
  for (size_t index = 0; index < sizeof sequence_number; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number >> (8 * index));
  ++sequence_number;
  return nonce;
}

void RecordLayer::TrafficKey::update_secret() {
  *this = TrafficKey(expand_secret(secret, "traffic upd", sizeof secret));
}

RecordLayer::RecordLayer(const TrafficSecret& read_secret, const TrafficSecret& write_secret, bool is_client,
                         uint64_t records_per_key)
    : records_per_key_(records_per_key),
      is_client_(is_client),
      read_key_(read_secret),
      write_key_(write_secret) {}

void RecordLayer::fail_input(const char* reason) {
  failure_reason_ = reason;
  throw_error(ErrorCode::io_failure, "TLS: {}", reason);
}

size_t RecordLayer::decrypt_bytes(ByteView& input, std::span<uint8_t> plaintext) {
  if (failure_reason_ != nullptr) fail_input(failure_reason_);
  while (unread_plaintext_.empty()) {
    const ByteView record = take_record(input);
    if (record.empty()) return 0;
    const size_t inner_size = record.size() - record_header_bytes - AesGcmKey::tag_bytes;
    const bool is_held = inner_size > plaintext.size();
    if (is_held && held_plaintext_.size() < inner_size) held_plaintext_.resize(inner_size);
    const size_t size =
        decrypt_record(record, (is_held ? std::span(held_plaintext_) : plaintext).first(inner_size));
    partial_record_ = Bytes();
    if (!is_held && size > 0) return size;
    unread_plaintext_ = ByteView(held_plaintext_).first(size);
  }
  const size_t size = std::min(plaintext.size(), unread_plaintext_.size());
  std::copy_n(unread_plaintext_.begin(), size, plaintext.begin());
  unread_plaintext_ = unread_plaintext_.subspan(size);
  return size;
}

size_t RecordLayer::parse_record_size(ByteView header) {
  if (ContentType{header[0]} != ContentType::application_data) fail_input("a record is not encrypted");
  const size_t size = size_t{header[3]} << 8 | header[4];
  if (size <= AesGcmKey::tag_bytes) fail_input("a record is too short");
  if (size > max_plaintext_bytes + AesGcmKey::tag_bytes) fail_input("a record is too long");
  return record_header_bytes + size;
}

ByteView RecordLayer::take_record(ByteView& input) {
  const auto take_input = [&input](size_t size) {
    return std::exchange(input, input.subspan(size)).first(size);
  };
  if (partial_record_.empty() && input.size() >= record_header_bytes) {
    if (const size_t size = parse_record_size(input); size <= input.size()) return take_input(size);
  }
  const auto try_fill_record = [&](size_t size) {
    if (partial_record_.size() >= size) return true;
    const ByteView bytes = take_input(std::min(size - partial_record_.size(), input.size()));
    partial_record_.insert(partial_record_.end(), bytes.begin(), bytes.end());
    return partial_record_.size() == size;
  };
  const bool is_complete =
      try_fill_record(record_header_bytes) && try_fill_record(parse_record_size(partial_record_));
  return is_complete ? ByteView(partial_record_) : ByteView();
}

size_t RecordLayer::decrypt_record(ByteView record, std::span<uint8_t> plaintext) {
  if (!read_key_.key.decrypt_message(read_key_.take_nonce(), record.first(record_header_bytes),
                                     record.subspan(record_header_bytes), plaintext)) {
    fail_input("decryption failed or bad record mac");
  }
  // The content precedes its type, and any number of zeros.
  size_t size = plaintext.size() - 1;
  while (size > 0 && plaintext[size] == 0) --size;
  const ContentType type{plaintext[size]};
  if (type == ContentType::application_data && partial_handshake_message_.empty()) return size;
  if (type == ContentType::alert && size == 2) {
    fail_input(plaintext[1] == SSL_AD_CLOSE_NOTIFY ? "the peer closed the session"
                                                   : SSL_alert_desc_string_long(plaintext[1]));
  }
  if (type != ContentType::handshake || size == 0) fail_input("unexpected record");
  handle_handshake_bytes(plaintext.first(size));
  return 0;
}

void RecordLayer::handle_handshake_bytes(ByteView bytes) {
  Bytes& buffer = partial_handshake_message_;
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  ByteView rest = buffer;
  while (rest.size() >= handshake_header_bytes) {
    const size_t size = size_t{rest[1]} << 16 | size_t{rest[2]} << 8 | rest[3];
    const bool is_key_update = rest[0] == SSL3_MT_KEY_UPDATE && size == 1;
    const bool is_ticket =
        rest[0] == SSL3_MT_NEWSESSION_TICKET && is_client_ && size <= max_handshake_body_bytes;
    if (!is_key_update && !is_ticket) fail_input("unexpected message");
    if (rest.size() < handshake_header_bytes + size) break;
    const ByteView body = rest.subspan(handshake_header_bytes, size);
    rest = rest.subspan(handshake_header_bytes + size);
    if (is_ticket) continue;  // No session is resumed.
    if (body[0] > SSL_KEY_UPDATE_REQUESTED) fail_input("bad key update");
    if (!rest.empty()) fail_input("a key update does not end its record");
    is_key_update_requested_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
    read_key_.update_secret();
  }
  buffer.erase(buffer.begin(), buffer.end() - std::ssize(rest));
}

void RecordLayer::encrypt_bytes(ByteView plaintext, Bytes& output) {
  while (!plaintext.empty()) {
    if (std::exchange(is_key_update_requested_, false) || write_key_.sequence_number >= records_per_key_) {
      constexpr std::array<uint8_t, 5> key_update{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
      append_record(ContentType::handshake, key_update, output);
      write_key_.update_secret();
    }
    const size_t size = std::min(plaintext.size(), max_content_bytes);
    append_record(ContentType::application_data, plaintext.first(size), output);
    plaintext = plaintext.subspan(size);
  }
}

void RecordLayer::append_record(ContentType type, ByteView content, Bytes& output) {
  const size_t size = content.size() + sizeof type + AesGcmKey::tag_bytes;
  const std::array<uint8_t, record_header_bytes> header{static_cast<uint8_t>(ContentType::application_data),
                                                        3, 3, static_cast<uint8_t>(size >> 8),
                                                        static_cast<uint8_t>(size)};
  const size_t end_offset = output.size() + header.size() + size;
  if (end_offset > output.capacity()) output.reserve(std::max(end_offset, 2 * output.size()));
  output.insert(output.end(), header.begin(), header.end());
  output.insert(output.end(), content.begin(), content.end());
  output.push_back(static_cast<uint8_t>(type));
  output.resize(end_offset);
  write_key_.key.encrypt_message(write_key_.take_nonce(), header, std::span(output).last(size));
}

}  // namespace lemark
