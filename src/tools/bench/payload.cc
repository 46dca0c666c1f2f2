#include "tools/bench/payload.h"

#include <fmt/compile.h>

#include <cstring>

#include "api/reference.h"
#include "common/text.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

// Far more than a frame holds, so that a customer rarely repeats within the compression window.
constexpr size_t customer_count = size_t{1} << 16;
constexpr size_t max_identifier_length = 35;
constexpr size_t max_remittance_line_bytes = 140;

constexpr std::array remittance_terms = {
    "Invoice "sv,       "Order "sv,         "Customer no. "sv,     "Contract "sv,
    "Rent for unit "sv, "Salary, staff "sv, "Insurance policy "sv, "Refund of payment "sv,
    "Delivery note "sv, "Credit note "sv,   "Subscription "sv,     "Instalment of loan "sv,
    "Tax reference "sv, "Meter "sv,         "Membership fee "sv,   "Booking "sv};

void append_parts(std::string& message, std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) message += part;
}

// Pronounceable and random, like a surname in its entropy.
std::string generate_word(RandomGenerator& generator) {
  constexpr std::string_view consonants = "bcdfghklmnprstvz";
  constexpr std::string_view vowels = "aeiou";
  std::string word;
  for (auto count = 2 + generator() % 3; count > 0; --count) {
    word += consonants[generator() % consonants.size()];
    word += vowels[generator() % vowels.size()];
  }
  word.front() = static_cast<char>(word.front() - 'a' + 'A');
  return word;
}

// A German IBAN with valid check digits. ISO 13616 appends "DE00", as 131400, before the modulo.
std::string generate_iban(RandomGenerator& generator) {
  const uint64_t account_number = generator() % 1'000'000'000'000'000'000;
  return fmt::format("DE{:02}{:018}", 98 - (account_number % 97 * 1'000'000 + 131'400) % 97, account_number);
}

// Appends `length` random letters and digits, at most max_identifier_length.
void append_identifier(std::string& message, size_t length, RandomGenerator& generator) {
  constexpr std::string_view alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  constexpr size_t characters_per_word = 12;
  std::array<char, max_identifier_length + characters_per_word> text{};
  for (size_t offset = 0; offset < length; offset += characters_per_word) {
    uint64_t bits = generator();
    for (size_t position = 0; position < characters_per_word; ++position, bits /= alphabet.size()) {
      text[offset + position] = alphabet[bits % alphabet.size()];
    }
  }
  message.append(text.data(), length);
}

// Formatting a time costs more than the rest of a message, so the text of the last second is kept.
std::string_view format_creation_time(Timestamp time) {
  thread_local Timestamp cached_second = 0;
  thread_local std::string cached_text;
  if (cached_text.empty() || time / 1'000'000 != cached_second) {
    cached_second = time / 1'000'000;
    cached_text = format_timestamp(time).substr(0, "1970-01-01T00:00:00"sv.size());
  }
  return cached_text;
}

std::string generate_random_bytes(size_t byte_count, RandomGenerator& generator) {
  std::string bytes(byte_count, '\0');
  for (size_t offset = 0; offset < byte_count; offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&bytes[offset], &word, std::min(sizeof word, byte_count - offset));
  }
  return bytes;
}

}  // namespace

PayloadGenerator::PayloadGenerator(PayloadKind kind, size_t byte_count, uint64_t seed)
    : kind_(kind), byte_count_(byte_count) {
  if (kind == PayloadKind::random) return;
  const size_t min_bytes = kind == PayloadKind::xml ? min_xml_bytes : min_mixed_bytes;
  if (byte_count < min_bytes) {
    throw_error(ErrorCode::invalid_argument,
                "{} payload needs at least {} bytes; use a random payload for {} bytes",
                kind == PayloadKind::xml ? "an xml" : "a mixed", min_bytes, byte_count);
  }
  RandomGenerator generator(seed);
  while (customers_.size() < customer_count) {
    Customer& customer = customers_.emplace_back();
    customer.name = (generate_word(generator) + " " + generate_word(generator)).c_str();
    customer.iban = generate_iban(generator).c_str();
  }
}

std::string PayloadGenerator::generate_payload(const TransferRequest& transfer, std::string_view amount,
                                               std::string_view debtor_bic, std::string_view creditor_bic,
                                               RandomGenerator& generator) const {
  const size_t byte_count = select_size(generator);
  if (kind_ == PayloadKind::random || (kind_ == PayloadKind::mixed && generator() % 2 == 0)) {
    return generate_random_bytes(byte_count, generator);
  }
  const size_t message_bytes = std::max(byte_count, min_xml_bytes);
  const Customer& debtor = customers_[generator() % customer_count];
  const Customer& creditor = customers_[generator() % customer_count];
  __builtin_prefetch(&debtor);
  __builtin_prefetch(&creditor);
  const std::string_view creation_time = format_creation_time(transfer.created_at);
  std::string message;
  message.reserve(message_bytes + max_remittance_line_bytes);
  // NOLINTBEGIN(bugprone-suspicious-missing-comma)
  // clang-format off
  append_parts(message, {
      R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>)"
      "<GrpHdr><MsgId>", std::string_view(transfer.reference).substr(0, max_identifier_length),
      "</MsgId><CreDtTm>", creation_time, "Z</CreDtTm>"
      "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
      "<CdtTrfTxInf><PmtId><EndToEndId>"});
  append_identifier(message, max_identifier_length, generator);
  message += "</EndToEndId><UETR>";
  if (is_uuid(transfer.reference)) {
 message += transfer.reference;
} else {
append_uetr(message, generator);
}
  append_parts(message, {
      R"(</UETR></PmtId><IntrBkSttlmAmt Ccy=")", transfer.currency, R"(">)", amount, "</IntrBkSttlmAmt>"
      "<IntrBkSttlmDt>", creation_time.substr(0, "1970-01-01"sv.size()), "</IntrBkSttlmDt>"
      "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>", debtor.name.c_str(), "</Nm></Dbtr>"
      "<DbtrAcct><Id><IBAN>", debtor.iban.c_str(), "</IBAN></Id></DbtrAcct>"
      "<DbtrAgt><FinInstnId><BICFI>", debtor_bic, "</BICFI></FinInstnId></DbtrAgt>"
      "<CdtrAgt><FinInstnId><BICFI>", creditor_bic, "</BICFI></FinInstnId></CdtrAgt>"
      "<Cdtr><Nm>", creditor.name.c_str(), "</Nm></Cdtr>"
      "<CdtrAcct><Id><IBAN>", creditor.iban.c_str(), "</IBAN></Id></CdtrAcct><RmtInf>"});
  // clang-format on
  // NOLINTEND(bugprone-suspicious-missing-comma)
  constexpr std::string_view suffix = "</RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>";
  append_remittance(message, message_bytes - suffix.size(), generator);
  message += suffix;
  message.resize(byte_count);
  return message;
}

size_t PayloadGenerator::select_size(RandomGenerator& generator) const {
  if (kind_ != PayloadKind::mixed) return byte_count_;
  const double extra_bytes =
      std::exponential_distribution<>()(generator) * static_cast<double>(byte_count_ - min_mixed_bytes);
  return std::min<size_t>(
      {min_mixed_bytes + static_cast<size_t>(extra_bytes), 8 * byte_count_, max_payload_bytes});
}

// Appends Ustrd elements, and whitespace if less than one fits, until `message` has `end_size` bytes.
void PayloadGenerator::append_remittance(std::string& message, size_t end_size, RandomGenerator& generator) {
  constexpr std::string_view start_tag = "<Ustrd>";
  constexpr std::string_view end_tag = "</Ustrd>";
  while (message.size() + start_tag.size() + end_tag.size() < end_size) {
    message += start_tag;
    const size_t line_end = std::min(message.size() + max_remittance_line_bytes, end_size - end_tag.size());
    while (message.size() < line_end) {
      message += remittance_terms[generator() % remittance_terms.size()];
      append_identifier(message, 24, generator);
      message += ", ";
    }
    message.resize(line_end);
    message += end_tag;
  }
  message.resize(std::max(message.size(), end_size), ' ');
}

void append_uetr(std::string& message, RandomGenerator& generator) {
  const uint64_t high = generator();
  const uint64_t low = generator();
  std::array<char, 36> text{};
  fmt::format_to(text.data(), FMT_COMPILE("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}"), high >> 32,
                 (high >> 16) & 0xffff, high & 0xfff, 0x8000 | (low >> 50), low & 0xffff'ffff'ffff);
  message.append(text.data(), text.size());
}

}  // namespace lemark
