// A TlsSession against plain OpenSSL, which is the reference for RecordLayer.

#include "tls/tls_session.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <numeric>

#include "common/error.h"

namespace lemark {
namespace {

using SharedContext = std::shared_ptr<SSL_CTX>;

SharedContext create_test_context(const char* cipher_suite) {
  SharedContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  install_identity(*context, create_party_identity(SigningKey(KeySeed{1})));
  SSL_CTX_set_ciphersuites(context.get(), cipher_suite);
  return context;
}

Bytes create_plaintext(size_t size) {
  Bytes plaintext(size);
  std::iota(plaintext.begin(), plaintext.end(), static_cast<uint8_t>(size));
  return plaintext;
}

// The parameter is the role of the TlsSession. As a client, it also receives OpenSSL's session tickets.
class TlsSessionTest : public testing::TestWithParam<TlsRole> {
 protected:
  void SetUp() override {
    if (!AesGcmKey::is_cpu_supported()) GTEST_SKIP() << "the CPU does not support AesGcmKey";
    connect_peer("TLS_AES_128_GCM_SHA256");
    ASSERT_TRUE(session_->has_record_layer());
  }

  void connect_peer(const char* cipher_suite) {
    const SharedContext context = create_test_context(cipher_suite);
    TlsSession::prepare_context(*context);
    session_.emplace(*context).start_handshake(GetParam());
    peer_.reset(SSL_new(create_test_context(cipher_suite).get()), SSL_free);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (GetParam() == TlsRole::client ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());
    for (bool is_complete = false; !is_complete;) {
      SSL_do_handshake(peer_.get());
      const Bytes ciphertext = take_peer_output();
      session_->set_input(ciphertext);
      is_complete = session_->continue_handshake();
      ASSERT_TRUE(session_->get_input().empty());
      send_session_output();
    }
    ASSERT_EQ(SSL_do_handshake(peer_.get()), 1);
  }

  Bytes take_peer_output() {
    Bytes ciphertext(BIO_ctrl_pending(SSL_get_wbio(peer_.get())));
    BIO_read(SSL_get_wbio(peer_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    return ciphertext;
  }

  void send_session_output() {
    const Bytes ciphertext = std::exchange(session_->get_output(), {});
    BIO_write(SSL_get_rbio(peer_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  }

  Bytes encrypt_on_peer(const Bytes& plaintext) {
    EXPECT_EQ(SSL_write(peer_.get(), plaintext.data(), static_cast<int>(plaintext.size())), plaintext.size());
    return take_peer_output();
  }

  Bytes decrypt_on_session(ByteView ciphertext, size_t input_size = SIZE_MAX, size_t buffer_size = 20'000) {
    Bytes plaintext;
    Bytes buffer(buffer_size);
    while (!ciphertext.empty()) {
      // The session must not keep a view of input that it has consumed.
      const Bytes input = to_bytes(ciphertext.first(std::min(input_size, ciphertext.size())));
      ciphertext = ciphertext.subspan(input.size());
      session_->set_input(input);
      while (const size_t size = session_->decrypt_bytes(buffer))
        plaintext.insert(plaintext.end(), buffer.data(), buffer.data() + size);
      EXPECT_TRUE(session_->get_input().empty());
    }
    return plaintext;
  }

  Bytes send_to_peer(const Bytes& plaintext) {
    session_->encrypt_bytes(plaintext);
    send_session_output();
    Bytes received(plaintext.size() + 1);
    size_t offset = 0;
    for (size_t size = 0; SSL_read_ex(peer_.get(), &received[offset], received.size() - offset, &size) == 1;)
      offset += size;
    received.resize(offset);
    return received;
  }

  std::string describe_decryption_failure(ByteView ciphertext) {
    return describe_failure([&] { decrypt_on_session(ciphertext); });
  }

  std::optional<TlsSession> session_;
  std::shared_ptr<SSL> peer_;
};

TEST_P(TlsSessionTest, ExchangesEverySizeWithEveryCipherSuite) {
  for (const char* suite :
       {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"}) {
    connect_peer(suite);
    std::vector<size_t> sizes(1100);
    std::iota(sizes.begin(), sizes.end(), 1);
    sizes.insert(sizes.end(), {16'383, 16'384, 16'385, 32'768, 100'000});
    for (const size_t size : sizes) {
      const Bytes plaintext = create_plaintext(size);
      ASSERT_EQ(send_to_peer(plaintext), plaintext) << suite;
      ASSERT_EQ(decrypt_on_session(encrypt_on_peer(plaintext)), plaintext) << suite;
    }
  }
}

TEST_P(TlsSessionTest, AcceptsAnySplitOfInputAndAnyBufferSize) {
  const Bytes plaintext = create_plaintext(33'000);
  for (const size_t input_size : {1, 2, 4, 5, 6, 1000, 16'405, 16'406, 16'407}) {
    for (const size_t buffer_size : {1, 4, 16'383, 16'384, 16'385})
      ASSERT_EQ(decrypt_on_session(encrypt_on_peer(plaintext), input_size, buffer_size), plaintext);
  }
}

TEST_P(TlsSessionTest, RemovesPaddingButNotZerosOfTheContent) {
  SSL_set_block_padding(peer_.get(), 512);
  const Bytes ciphertext = encrypt_on_peer(Bytes(100));
  EXPECT_GT(ciphertext.size(), 512);
  EXPECT_EQ(decrypt_on_session(ciphertext), Bytes(100));
}

TEST_P(TlsSessionTest, FollowsKeyUpdatesAndAnswersRequestedOnes) {
  const Bytes plaintext = create_plaintext(10);
  for (const int type : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
    EXPECT_EQ(decrypt_on_session(encrypt_on_peer(plaintext), 3), plaintext);
    const uint64_t previous_bytes = BIO_number_written(SSL_get_rbio(peer_.get()));
    EXPECT_EQ(send_to_peer(plaintext), plaintext);
    EXPECT_EQ(BIO_number_written(SSL_get_rbio(peer_.get())) - previous_bytes,
              type == SSL_KEY_UPDATE_REQUESTED ? 27 + 32 : 32);
  }
}

TEST_P(TlsSessionTest, ReportsTheEndOfTheSession) {
  SSL_shutdown(peer_.get());
  EXPECT_EQ(describe_decryption_failure(take_peer_output()), "TLS: the peer closed the session");
}

TEST_P(TlsSessionTest, ReportsAnAlert) {
  session_->encrypt_bytes(create_plaintext(10));
  session_->get_output().back() ^= 1;
  EXPECT_EQ(send_to_peer(create_plaintext(10)), Bytes());
  EXPECT_EQ(describe_decryption_failure(take_peer_output()), "TLS: bad record mac");
}

INSTANTIATE_TEST_SUITE_P(Roles, TlsSessionTest, testing::Values(TlsRole::client, TlsRole::server));

class RecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcmKey::is_cpu_supported()) GTEST_SKIP() << "the CPU does not support AesGcmKey";
  }

  // One record for each byte of `plaintext`.
  static Bytes encrypt_records(const Bytes& plaintext,
                               uint64_t records_per_key = RecordLayer::default_records_per_key) {
    RecordLayer sender({2}, {1}, /*is_client=*/true, records_per_key);
    Bytes ciphertext;
    for (const uint8_t& byte : plaintext) sender.encrypt_bytes({&byte, 1}, ciphertext);
    return ciphertext;
  }

  // Returns what a new receiver delivers before it needs more input or fails.
  static Bytes decrypt_records(ByteView ciphertext) {
    RecordLayer receiver({1}, {2}, /*is_client=*/false);
    Bytes plaintext;
    // A second attempt would resume after an invalid record, if the failure were not permanent.
    for (int attempt = 0; attempt < 2; ++attempt) {
      describe_failure([&] {
        for (uint8_t byte = 0; receiver.decrypt_bytes(ciphertext, {&byte, 1}) > 0;) plaintext.push_back(byte);
      });
    }
    return plaintext;
  }

  static constexpr size_t record_bytes = 23;
};

TEST_F(RecordLayerTest, DeliversNothingFromAnAlteredRecordOn) {
  const Bytes ciphertext = encrypt_records({1, 2, 3});
  ASSERT_EQ(decrypt_records(ciphertext), (Bytes{1, 2, 3}));
  for (size_t bit = 0; bit < 8 * record_bytes; ++bit) {
    Bytes altered = ciphertext;
    altered[record_bytes + bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(decrypt_records(altered), Bytes{1}) << bit;
  }
}

TEST_F(RecordLayerTest, RefusesOmittedAndRepeatedRecords) {
  Bytes ciphertext = encrypt_records({1, 2, 3});
  EXPECT_EQ(decrypt_records(ByteView(ciphertext).subspan(record_bytes)), Bytes());
  std::copy_n(ciphertext.begin(), record_bytes, ciphertext.begin() + record_bytes);
  EXPECT_EQ(decrypt_records(ciphertext), Bytes{1});
}

TEST_F(RecordLayerTest, RefusesAnInvalidSizeFromTheHeaderAlone) {
  for (const Bytes& header : {Bytes{23, 3, 3, 0, 16}, Bytes{23, 3, 3, 0x40, 18}}) {
    RecordLayer receiver({1}, {2}, /*is_client=*/false);
    ByteView input = header;
    EXPECT_THROW(receiver.decrypt_bytes(input, {}), Error);
  }
}

TEST_F(RecordLayerTest, UpdatesItsKeyAtTheRecordLimit) {
  const Bytes plaintext = create_plaintext(10);
  const Bytes ciphertext = encrypt_records(plaintext, /*records_per_key=*/4);
  EXPECT_EQ(ciphertext.size(), 10 * record_bytes + 2 * 27);
  EXPECT_EQ(decrypt_records(ciphertext), plaintext);
}

}  // namespace
}  // namespace lemark
