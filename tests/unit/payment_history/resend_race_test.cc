// The rules of format version 5 for resends that nothing announces, and for plain payments beside their
// resends.

#include <random>

#include "ledger/resend_keys.h"
#include "payments/payment_payload.h"
#include "unit/payment_history/ledger_pair.h"

namespace lemark {
namespace {

struct MessageFields {
  std::string message_id = "M";
  std::string transaction_id = "T";
  std::string end_to_end_id = "E";
  std::string instruction_id = "";
  std::string date = "2027-01-04";
  std::string text = "Rent";
  uint64_t amount_minor = 1;
  std::string encoding = "UTF-8";  // The declared one. The other fields are already encoded.

  std::string format_payload() const {
    const auto format_element = [](std::string_view name, const std::string& value) {
      return value.empty() ? "" : fmt::format("<{0}>{1}</{0}>", name, value);
    };
    return fmt::format(
        "<?xml version='1.0' "
        "encoding='{}'?><Document><FIToFICstmrCdtTrf><GrpHdr>{}</GrpHdr><CdtTrfTxInf><PmtId>{}{}{}</"
        "PmtId>{}<RmtInf>{}</"
        "RmtInf>"
        "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        encoding, format_element("MsgId", message_id), format_element("InstrId", instruction_id),
        format_element("EndToEndId", end_to_end_id), format_element("TxId", transaction_id),
        format_element("IntrBkSttlmDt", date), format_element("Ustrd", text));
  }
};

// The ledger restarts from a snapshot after each frame.
class RacingLedger {
 public:
  explicit RacingLedger(FormatVersion version = format_version_5) {
    ledgers.version = version;
    commit_transfer({});
  }

  Outcome send_plain(const MessageFields& fields) {
    const TransferResult result =
        commit_transfer({.amount_minor = fields.amount_minor, .payload = fields.format_payload()});
    EXPECT_EQ(result.disposition, Disposition::appended);
    return result.result.outcome;
  }
  Disposition send_identity(const MessageFields& fields, bool is_flagged,
                            std::optional<EntryId> searched_id = {}) {
    const TransactionKeys keys = compute_transaction_keys({.debtor_account = "bank01",
                                                           .amount_minor = fields.amount_minor,
                                                           .currency = "EUR",
                                                           .payload = fields.format_payload()});
    const PaymentIdentity identity{static_cast<ShortDigest>(keys.message_key), ledgers.get_last_id().index,
                                   is_flagged, false, list_fingerprints(keys, is_flagged)};
    return commit_transfer({.amount_minor = fields.amount_minor,
                            .payload = fields.format_payload(),
                            .condition = {true, identity, searched_id}})
        .disposition;
  }
  void fund_debtor() {
    TestTransfer transfer = make_transfer("funding", "bank02", "bank01", 1000);
    transfer.created_at = ledgers.time;
    ledgers.commit_batches({make_test_batch("bank02", {transfer})});
  }
  void advance_horizon() {
    for (int count = 0; count < 65; ++count) commit_transfer({});
  }
  void pay_flagged(const MessageFields& fields) {
    EXPECT_EQ(send_identity(fields, true, ledgers.get_last_id()), Disposition::appended);
  }

  LedgerPair ledgers{make_genesis(3, 1000, 100), {.horizon_entry_count = 64, .min_sealed_record_count = 2}};

 private:
  TransferResult commit_transfer(TestTransfer transfer) {
    transfer.reference = fmt::format("R{}", ledgers.get_last_id().index);
    transfer.created_at = ledgers.time;
    const TransferResult result =
        ledgers.commit_batches({make_test_batch("bank01", {transfer})}, true).results.at(0);
    ledgers.restore_snapshot();
    return result;
  }
};

// Each is an original and its flagged resend.
const std::vector<std::pair<MessageFields, MessageFields>> resent_messages = {
    {{}, {}},
    {{}, {.message_id = "N", .end_to_end_id = "F", .date = "2027-01-05"}},
    {{}, {.transaction_id = "U"}},
    {{.instruction_id = "I"}, {.transaction_id = "U", .instruction_id = "I"}},
    {{.instruction_id = "I"}, {.transaction_id = "U", .instruction_id = "&#73;"}},
    {{.instruction_id = "&#73;"}, {.transaction_id = "U", .instruction_id = "I"}},
    {{.end_to_end_id = "R&amp;D"}, {.transaction_id = "U", .end_to_end_id = "R&amp;D"}},
    {{.transaction_id = "", .end_to_end_id = "R&amp;D"},
     {.message_id = "N", .transaction_id = "", .end_to_end_id = "R&amp;D"}},
    {{.transaction_id = "", .end_to_end_id = "&#69;"}, {.message_id = "N", .transaction_id = ""}},
    {{.transaction_id = ""}, {.message_id = "N", .transaction_id = "", .end_to_end_id = "&#69;"}},
    {{}, {.message_id = "N", .transaction_id = ""}},
    {{.transaction_id = ""}, {.message_id = "N"}},
    {{.transaction_id = "", .end_to_end_id = "NOTPROVIDED"},
     {.transaction_id = "", .end_to_end_id = "NOTPROVIDED"}},
    {{.message_id = "&#77;", .transaction_id = "&#84;", .end_to_end_id = "&#69;"}, {}},
    // The scanner does not decode ISO 8859-5, in which 0xB6 is U+0416.
    {{.instruction_id = "\xB6", .encoding = "ISO-8859-5"},
     {.transaction_id = "U", .instruction_id = "\u0416"}},
    {{.instruction_id = "\u0416"},
     {.transaction_id = "U", .instruction_id = "\xB6", .encoding = "ISO-8859-5"}},
    {{.end_to_end_id = "\xB6", .encoding = "ISO-8859-5"}, {.transaction_id = "U", .end_to_end_id = "\u0416"}},
    {{.end_to_end_id = "\u0416"}, {.transaction_id = "U", .end_to_end_id = "\xB6", .encoding = "ISO-8859-5"}},
    {{.transaction_id = "", .end_to_end_id = "\xB6", .encoding = "ISO-8859-5"},
     {.message_id = "N", .transaction_id = "", .end_to_end_id = "\u0416"}},
    {{.transaction_id = "", .end_to_end_id = "\u0416"},
     {.message_id = "N", .transaction_id = "", .end_to_end_id = "\xB6", .encoding = "ISO-8859-5"}},
    {{.message_id = "\xB6", .encoding = "ISO-8859-5"}, {.message_id = "\u0416", .transaction_id = "U"}},
    {{.transaction_id = "\xB6", .end_to_end_id = "NOTPROVIDED", .encoding = "ISO-8859-5"},
     {.message_id = "N", .transaction_id = "\u0416", .end_to_end_id = "NOTPROVIDED"}}};

TEST(ResendRaceTest, PlainOriginalOutdatesTheSearchOfItsResend) {
  for (const auto& [original, resend] : resent_messages) {
    RacingLedger ledger;
    const EntryId searched_id = ledger.ledgers.get_last_id();
    EXPECT_EQ(ledger.send_plain(original), Outcome::settled);
    EXPECT_EQ(ledger.send_identity(resend, true, searched_id), Disposition::search_required)
        << resend.format_payload();
  }
}

TEST(ResendRaceTest, PlainOriginalIsRefusedAfterItsResend) {
  for (const auto& [original, resend] : resent_messages) {
    for (const FormatVersion version : {format_version_4, format_version_5}) {
      RacingLedger ledger(version);
      ledger.pay_flagged(resend);
      EXPECT_EQ(ledger.send_plain(original),
                version == format_version_5 ? Outcome::duplicate : Outcome::settled)
          << resend.format_payload();
    }
  }
  RacingLedger ledger;
  EXPECT_EQ(ledger.send_identity({}, false), Disposition::appended);
  EXPECT_EQ(ledger.send_plain({}), Outcome::duplicate);
}

struct GeneratedIdentifier {
  std::string utf8_text;
  std::string other_text;  // Another spelling, in the requested encoding.
};

GeneratedIdentifier generate_identifier(std::string_view encoding, std::mt19937_64& random) {
  std::vector<GeneratedIdentifier> characters = {{"A", "A"},
                                                 {"B", "&#66;"},
                                                 {"&amp;", "&#x26;"},
                                                 {"'", "&apos;"},
                                                 {"&lt;", "<![CDATA[<]]>"},
                                                 {"C", "<!--c-->C"},
                                                 {"/TxId/MsgId", "/TxId/MsgId"},
                                                 {"\U0001F4B6", "&#x1F4B6;"}};
  characters.insert(
      characters.end(), 3,
      {encoding == "ISO-8859-5" ? "\u043C" : "\u00DC", encoding == "UTF-8" ? "\u00DC" : "\xDC"});
  GeneratedIdentifier identifier;
  for (uint64_t count = 1 + random() % 3; count > 0; --count) {
    const GeneratedIdentifier& character = characters[random() % characters.size()];
    identifier.utf8_text += character.utf8_text;
    identifier.other_text += character.other_text;
  }
  return identifier;
}

TEST(ResendRaceTest, PlainCopyIsRefusedInEverySpellingAndNewPaymentsSettle) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (int round = 0; round < 120; ++round) {
    const std::string encoding = std::array{"UTF-8", "ISO-8859-1", "windows-1252", "ISO-8859-5"}[round % 4];
    const GeneratedIdentifier message_id = generate_identifier(encoding, random);
    const GeneratedIdentifier transaction_id = generate_identifier(encoding, random);
    MessageFields paid{.message_id = message_id.utf8_text, .transaction_id = transaction_id.utf8_text};
    MessageFields copy{.message_id = message_id.other_text,
                       .transaction_id = transaction_id.other_text,
                       .encoding = encoding};
    const int rule_number = round % 3;
    if (rule_number == 1) {
      paid.message_id = "N";
      paid.end_to_end_id = copy.end_to_end_id = "NOTPROVIDED";
    } else if (rule_number == 2) {
      paid.transaction_id = "U";
    }
    SCOPED_TRACE(paid.format_payload() + '\n' + copy.format_payload());
    RacingLedger ledger;
    if (rule_number == 0) {
      EXPECT_EQ(ledger.send_identity(paid, false), Disposition::appended);
    } else {
      ledger.pay_flagged(paid);
    }
    EXPECT_EQ(ledger.send_plain(copy), Outcome::duplicate);
    if (encoding == "ISO-8859-5") continue;
    copy.transaction_id += "2";
    copy.end_to_end_id = "F&amp;";
    EXPECT_EQ(ledger.send_plain(copy), Outcome::settled);
  }
}

TEST(ResendRaceTest, PlainPaymentWithAnUnreadableTxIdSettlesBesideOtherIdentifiers) {
  RacingLedger ledger;
  EXPECT_EQ(ledger.send_identity({}, false), Disposition::appended);
  EXPECT_EQ(ledger.send_identity({.message_id = "N", .transaction_id = "\u0416"}, false),
            Disposition::appended);
  EXPECT_EQ(ledger.send_plain({.transaction_id = "\xB6", .encoding = "ISO-8859-5"}), Outcome::settled);
}

TEST(ResendRaceTest, EscapedMsgIdOfAPlainPaymentRequiresASearchAsInVersion4) {
  for (const FormatVersion version : {format_version_4, format_version_5}) {
    RacingLedger ledger(version);
    EXPECT_EQ(ledger.send_plain({.message_id = "R&amp;D"}), Outcome::settled);
    EXPECT_EQ(ledger.send_identity({.message_id = "N", .transaction_id = "U"}, false),
              Disposition::search_required);
  }
}

TEST(ResendRaceTest, EscapedTxIdOfAPlainPaymentRequiresASearchUnderAnotherMsgId) {
  RacingLedger ledger;
  EXPECT_EQ(ledger.send_plain({.transaction_id = "R&amp;D"}), Outcome::settled);
  EXPECT_EQ(ledger.send_identity({.message_id = "N", .transaction_id = "R&amp;D"}, false),
            Disposition::search_required);
}

// Each is a cache miss in every segment of the matching horizon.
TEST(ResendRaceTest, PlainPaymentProbesOneKeyBesidesThatOfItsAmount) {
  for (const auto& [original, resend] : resent_messages) {
    const SharedBatch batch =
        make_test_batch("bank01", {{.reference = "R", .payload = original.format_payload()}});
    const BatchItem& item = batch->items.front();
    EXPECT_LE(
        compute_plain_resend_keys(item, scan_plain_payment(item).value()).recent_keys->related_keys.size(),
        1);
  }
}

TEST(ResendRaceTest, PlainSalariesAndRecurringPaymentsPayBesideAFlaggedOne) {
  RacingLedger ledger;
  ledger.pay_flagged({.end_to_end_id = "NOTPROVIDED"});
  EXPECT_EQ(ledger.send_plain({.transaction_id = "U", .end_to_end_id = "NOTPROVIDED"}), Outcome::settled);
  EXPECT_EQ(ledger.send_plain({.transaction_id = "", .end_to_end_id = "F"}), Outcome::settled);
  ledger.pay_flagged({.message_id = "N", .transaction_id = "V"});
  ledger.pay_flagged({.message_id = "NOTPROVIDED", .transaction_id = ""});
  ledger.ledgers.time += 60 * one_second;
  EXPECT_EQ(ledger.send_plain({.message_id = "O", .transaction_id = "V", .date = "2027-02-04"}),
            Outcome::settled);
  EXPECT_EQ(ledger.send_plain({.message_id = "NOTPROVIDED", .transaction_id = ""}), Outcome::settled);
  EXPECT_EQ(ledger.send_plain({.message_id = "O", .transaction_id = "V"}), Outcome::duplicate);
}

TEST(ResendRaceTest, PlainPaymentWithAnotherEndToEndIdDoesNotOutdateASearch) {
  RacingLedger ledger;
  const EntryId searched_id = ledger.ledgers.get_last_id();
  EXPECT_EQ(ledger.send_plain({.message_id = "N", .transaction_id = "", .end_to_end_id = "F"}),
            Outcome::settled);
  EXPECT_EQ(ledger.send_plain({.message_id = "O", .transaction_id = "U", .end_to_end_id = "G"}),
            Outcome::settled);
  EXPECT_EQ(ledger.send_identity({.transaction_id = ""}, true, searched_id), Disposition::appended);
}

TEST(ResendRaceTest, PlainReissueOfARejectedPaymentPays) {
  RacingLedger ledger;
  // It exceeds the debit cap until the debtor is funded.
  EXPECT_EQ(ledger.send_identity({.amount_minor = 1500}, false), Disposition::appended);
  ledger.fund_debtor();
  EXPECT_EQ(ledger.send_plain({.amount_minor = 1500}), Outcome::settled);
}

TEST(ResendRaceTest, PlainSalaryWithItsOwnTxIdAndInstrIdPaysBesideAFlaggedOne) {
  RacingLedger ledger;
  ledger.pay_flagged({.instruction_id = "I"});
  EXPECT_EQ(ledger.send_plain({.transaction_id = "U", .instruction_id = "J"}), Outcome::settled);
}

TEST(ResendRaceTest, UndatedFlaggedPaymentStopsPlainOnesOnlyForTheDuplicateWindow) {
  for (const bool is_beyond_horizon : {false, true}) {
    RacingLedger ledger;
    ledger.pay_flagged({.date = ""});
    if (is_beyond_horizon) ledger.advance_horizon();
    ledger.ledgers.time += 100 * one_second;
    EXPECT_EQ(ledger.send_plain({.message_id = "N", .date = ""}), Outcome::duplicate);
    ledger.ledgers.time += (is_beyond_horizon ? 86'400 : 1) * one_second;
    EXPECT_EQ(ledger.send_plain({.message_id = "O", .date = ""}), Outcome::settled);
  }
}

TEST(ResendRaceTest, OnlyAPaidTransactionWithEqualValuesAndDateRequiresASearch) {
  RacingLedger ledger;
  EXPECT_EQ(ledger.send_identity({}, false), Disposition::appended);
  EXPECT_EQ(ledger.send_identity({.message_id = "N"}, false), Disposition::search_required);
  EXPECT_EQ(ledger.send_identity({.message_id = "N", .date = "2027-02-04"}, false), Disposition::appended);
  EXPECT_EQ(ledger.send_identity({.message_id = "O", .text = "Fee"}, false), Disposition::appended);
  // It exceeds the debit cap.
  for (const char* message_id : {"P", "Q"})
    EXPECT_EQ(ledger.send_identity({.message_id = message_id, .amount_minor = 2000}, false),
              Disposition::appended);
  EXPECT_EQ(ledger.send_plain({.message_id = "R", .transaction_id = "U"}), Outcome::settled);
  EXPECT_EQ(ledger.send_identity({.message_id = "S", .transaction_id = "U"}, false),
            Disposition::search_required);
}

}  // namespace
}  // namespace lemark
