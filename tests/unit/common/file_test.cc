#include "common/file.h"

#include "common/temporary_directory.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "crypto/key_file.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

TEST(FileTest, ReplacesAndReadsWithinLimit) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "file";
  EXPECT_ERROR(read_text_file(path, 10), not_found, path.string());
  replace_file(path, "first");
  replace_file(path, "second");
  EXPECT_EQ(read_text_file(path, 6), "second");
  EXPECT_ERROR(read_text_file(path, 5), invalid_argument, "limit of 5 bytes");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

TEST(KeyFileTest, SavesPrivatelyAndNeverOverwrites) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "key.pem";
  save_signing_key(path, make_test_key("first"));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  EXPECT_ERROR(save_signing_key(path, make_test_key("second")), invalid_argument, "already exists");
  EXPECT_EQ(load_signing_key(path).get_public_key(), make_test_key("first").get_public_key());
}

TEST(KeyFileTest, WritesPkcs8AndRejectsOtherContent) {
  const SigningKey key = make_test_key("party");
  const std::string pem = format_signing_key(key);
  const size_t body_offset = pem.find('\n') + 1;
  // The prefix is the PrivateKeyInfo structure of RFC 8410 for Ed25519.
  EXPECT_EQ(to_hex(parse_base64(pem.substr(body_offset, 64))),
            "302e020100300506032b657004220420" + to_hex(key.get_seed()));
  EXPECT_ERROR(parse_signing_key(""), invalid_argument, "Ed25519");
  EXPECT_ERROR(parse_signing_key(pem.substr(0, pem.size() / 2)), invalid_argument, "Ed25519");
}

TEST(TomlReaderTest, ErrorsNameTheFileKeyAndCause) {
  TomlReader table = TomlReader::parse_text("port = 70000\nnmae = 'x'\n[[peers]]\nid = 1\n", "a.toml");
  EXPECT_ERROR(table.get_integer("port", 1, 65535), invalid_argument, "a.toml: port: 70000 is outside");
  EXPECT_ERROR(table.get_string("name"), invalid_argument, "name: required key is missing");
  EXPECT_EQ(table.get_string("site", "default"), "default");
  EXPECT_ERROR(table.get_tables("peers")[0].get_string("id"), invalid_argument,
               "peers[0].id: expected string, found integer");
  EXPECT_ERROR(table.reject_unknown_keys(), invalid_argument, "nmae: unknown key");
  EXPECT_ERROR(TomlReader::parse_text(R"("\u001b" = 1)", "a.toml").reject_unknown_keys(), invalid_argument,
               R"("\x1b": unknown key)");
  EXPECT_ERROR(TomlReader::parse_text("\nkey =", "a.toml"), invalid_argument, "a.toml:2");
}

TEST(TomlReaderTest, RefusesKeysThatWouldOverflowTheStack) {
  const auto repeat_text = [](std::string_view text, int count) {
    std::string result;
    for (int index = 0; index < count; ++index) result += text;
    return result;
  };
  for (const char* part : {"a.", "a . ", "'='.", R"("\",".)"}) {
    const std::string key = repeat_text(part, 100'000) + "b";
    for (const std::string& line : {key + " = 1", "[" + key + "]", "a = {" + key + " = 1}"}) {
      EXPECT_ERROR(TomlReader::parse_text("\n" + line, "a.toml"), invalid_argument,
                   "a.toml:2: a dotted name has more than 32 dots");
    }
  }
  const std::string deepest_table =
      repeat_text("{" + repeat_text("a.", 32) + "b = ", 250) + "1" + repeat_text("}", 250);
  EXPECT_NO_THROW(TomlReader::parse_text("a = " + deepest_table, "a.toml"));
  EXPECT_NO_THROW(TomlReader::parse_text(
      "a = [" + repeat_text("1.5,'10.0.0.1',", 100) + "] # " + repeat_text(".", 100), "a.toml"));
}

TEST(TomlReaderTest, QuotedTextStaysText) {
  const std::string text = "a\"\nother = '\\";
  EXPECT_EQ(TomlReader::parse_text("key = " + quote_toml_string(text), "a.toml").get_string("key"), text);
}

}  // namespace
}  // namespace lemark
