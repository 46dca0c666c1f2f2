#pragma once

#include "crypto/aes_gcm.h"

namespace lemark {

// TLS 1.3 records with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 4.6.3, 5 and 7), from the end of the
// handshake on. SSL_read and SSL_write spend most of a short record's time on bookkeeping in state that has
// left the CPU's caches, if a thread serves hundreds of connections (journal/request-cost.md).
//
// Each key and sequence number encrypts at most one record: nothing else may send on the connection.
class RecordLayer {
 public:
  using TrafficSecret = std::array<uint8_t, 32>;
  enum class ContentType : uint8_t { alert = 21, handshake = 22, application_data = 23 };

  static constexpr size_t max_content_bytes = size_t{16} << 10;
  // decrypt_bytes makes no copy if it has this much space. The extra byte is for the content type.
  static constexpr size_t max_plaintext_bytes = max_content_bytes + 1;
  // RFC 8446, section 5.5, permits 2^24.5.
  static constexpr uint64_t default_records_per_key = uint64_t{1} << 24;

  // No record has used either secret. Requires AesGcmKey::is_cpu_supported().
  RecordLayer(const TrafficSecret& read_secret, const TrafficSecret& write_secret, bool is_client,
              uint64_t records_per_key = default_records_per_key);
  RecordLayer(const RecordLayer&) = delete;
  RecordLayer& operator=(const RecordLayer&) = delete;

  // Removes ciphertext from the start of `input`, and may overwrite all of `plaintext`. Returns the number of
  // bytes of application data, or 0 once `input` is empty and nothing is held back.
  // Throws Error(io_failure) for an alert or an invalid record, and in every later call.
  size_t decrypt_bytes(ByteView& input, std::span<uint8_t> plaintext);
  // Appends records to `output`.
  void encrypt_bytes(ByteView plaintext, Bytes& output);
  // Appends one record, with up to max_content_bytes of `content`.
  void append_record(ContentType type, ByteView content, Bytes& output);

 private:
  // The state of one direction, until its next KeyUpdate.
  struct TrafficKey {
    explicit TrafficKey(const TrafficSecret& traffic_secret);
    TrafficKey(const TrafficKey&) = delete;
    TrafficKey& operator=(const TrafficKey&) = default;
    ~TrafficKey();

    AesGcmKey::Nonce take_nonce();
    void update_secret();

    uint64_t sequence_number = 0;
    AesGcmKey::Nonce initial_nonce{};
    TrafficSecret secret;
    AesGcmKey key;
  };

  // Returns the next record with its header, or nothing once all of `input` is in partial_record_.
  ByteView take_record(ByteView& input);
  size_t parse_record_size(ByteView header);
  // Returns the size of the application data at the start of `plaintext`, which has the inner plaintext's
  // size.
  size_t decrypt_record(ByteView record, std::span<uint8_t> plaintext);
  void handle_handshake_bytes(ByteView bytes);
  [[noreturn]] void fail_input(const char* reason);

  Bytes partial_record_;
  Bytes held_plaintext_;  // Of a record that was larger than the caller's buffer.
  ByteView unread_plaintext_;
  Bytes partial_handshake_message_;
  const char* failure_reason_ = nullptr;
  const uint64_t records_per_key_;
  const bool is_client_;
  bool is_key_update_requested_ = false;
  TrafficKey read_key_;
  TrafficKey write_key_;
};

}  // namespace lemark
