#include "receipt/receipt.h"

#include <absl/strings/str_replace.h>

#include "common/text.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

class ReceiptTest : public testing::Test {
 protected:
  std::string make_receipt(ReplicaSet signers) const {
    return make_test_receipt(genesis_, signers, EntryKind::nonce, to_byte_view("body"));
  }
  VerifiedReceipt verify_text(std::string_view text) const {
    return verify_receipt(ConfigurationHistory(genesis_), text);
  }

  Configuration genesis_ = make_test_genesis(5, 2);
};

TEST_F(ReceiptTest, VerifiesWithAMajority) {
  const VerifiedReceipt receipt = verify_text(make_receipt(0b10101));
  EXPECT_EQ(to_string_view(std::get<ByteView>(parse_leaf(receipt.leaf).body)), "body");
  EXPECT_EQ(receipt.certificate.checkpoint.get_tree_size(), 11);
  EXPECT_ERROR(verify_text(make_receipt(0b00101)), bad_signature, "2 of 5 voters");
}

TEST_F(ReceiptTest, CountsNeitherRepeatedLinesNorLearners) {
  const std::string text = make_receipt(0b00011);
  EXPECT_ERROR(verify_text(text + text.substr(text.rfind("\u2014"))), bad_signature, "2 of 5 voters");
  genesis_.replicas[0].is_voter = false;
  EXPECT_ERROR(verify_text(make_receipt(0b00111)), bad_signature, "2 of 4 voters");
}

TEST_F(ReceiptTest, RejectsRepeatedAndUnknownSignersOnTheWire) {
  CommitCertificate certificate = make_test_certificate({{1, 4}, {}, 0}, 0b00011);
  certificate.signatures.push_back(certificate.signatures.front());
  EXPECT_ERROR(verify_commit_certificate(genesis_, certificate), bad_signature, "r0 is repeated");
  certificate.signatures.back().replica = 200;
  EXPECT_ERROR(verify_commit_certificate(genesis_, certificate), bad_signature,
               "r200 is not in configuration");
}

TEST_F(ReceiptTest, IgnoresWitnessSignatures) {
  const std::string text = make_receipt(0b00111) + "\u2014 witness.example " + to_base64(Bytes(76)) + "\n";
  EXPECT_EQ(verify_text(text).certificate.signatures.size(), 3);
}

TEST_F(ReceiptTest, AcceptsWindowsTextFiles) {
  const std::string text = make_receipt(0b00111);
  EXPECT_EQ(verify_text("\ufeff" + absl::StrReplaceAll(text, {{"\n", "\r\n"}}) + "\r\n").leaf,
            verify_text(text).leaf);
}

TEST_F(ReceiptTest, RejectsEveryChangedByteAndTruncation) {
  const std::string text = make_receipt(0b00111);
  for (size_t offset = 0; offset < text.size(); ++offset) {
    std::string corrupt_text = text;
    corrupt_text[offset] ^= 1;
    EXPECT_THROW(verify_text(corrupt_text), Error) << "offset " << offset;
    if (offset + 1 < text.size()) {
      EXPECT_THROW(verify_text(text.substr(0, offset)), Error) << "size " << offset;
    }
  }
}

TEST_F(ReceiptTest, NamesAnotherLedgerAndAnUnknownConfiguration) {
  const std::string text = make_receipt(0b00111);
  EXPECT_ERROR(verify_text(absl::StrReplaceAll(text, {{"config 0", "config 3"}})), not_found,
               "history export");
  genesis_.origin = "another/ledger";
  EXPECT_ERROR(verify_text(text), invalid_argument, "expected \"another/ledger\"");
}

TEST(GenesisTest, ParsesWhatWasFormatted) {
  Configuration genesis = make_test_genesis(7, 40);
  genesis.replicas[6].is_voter = false;
  genesis.members[3].is_suspended = true;
  EXPECT_EQ(parse_genesis(format_genesis(genesis)), genesis);
}

TEST(GenesisTest, ErrorsNameTheField) {
  const Configuration genesis = make_test_genesis(3, 2);
  const std::string text = format_genesis(genesis);
  const std::vector<std::array<std::string, 3>> cases = {
      {"version = 1\norigin", "version = 2\norigin", "version: 2 is outside"},
      {"governor_threshold = 2", "governor_threshold = 4", "governor_threshold 4"},
      {"id = \"r1\"", "id = \"r0\"", "name r0 appears more than once"},
      {"id = \"r1\"", "id = \"r64\"", "replicas[1].id"},
      {"ledger/r1+", "ledger/r9+", "replicas[1].verifier_key: key ID does not match"},
      {":7101", ":99999", "r1 peer_address port"},
      {"bic =", "bci =", "members[0].bci: unknown key"},
      {"name = \"bank02\"", "name = \"bank/02\"", "member name"},
      {"code = \"JPY\"", "code = \"CHF\"", "\"JPY\" is not in currencies"},
      {to_base64(genesis.governors[1].public_key), to_base64(genesis.governors[0].public_key),
       "appears more than once"},
  };
  for (const auto& test_case : cases) {
    EXPECT_ERROR(parse_genesis(absl::StrReplaceAll(text, {{test_case[0], test_case[1]}})), invalid_argument,
                 test_case[2]);
  }
}

}  // namespace
}  // namespace lemark
