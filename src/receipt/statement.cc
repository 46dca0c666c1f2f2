#include "receipt/statement.h"

#include "common/codec.h"
#include "common/text.h"
#include "receipt/certified_leaf.h"

namespace lemark {
namespace {

constexpr std::string_view statement_format_name = "lemark/statement";

struct EntryRange {
  LogIndex first_index = 0;
  std::vector<ByteView> leaves;
  MerkleProof range_proof;

  static auto tie_fields(auto& self) { return std::tie(self.first_index, self.leaves, self.range_proof); }
};

struct StatedBalance {
  std::string account;
  int64_t balance_minor = 0;

  static auto tie_fields(auto& self) { return std::tie(self.account, self.balance_minor); }
};

uint64_t get_account_sequence(const TransferBody& body, std::string_view account) {
  return body.fields.creditor_account == account ? body.result.creditor_sequence
                                                 : body.result.debtor_sequence;
}

}  // namespace

BalanceEntry verify_balance_entry(const ConfigurationHistory& history, std::string_view receipt_text) {
  const VerifiedReceipt receipt = verify_receipt(history, receipt_text);
  const Leaf leaf = parse_leaf(receipt.leaf);
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || body->fields.operation != Operation::close_statement ||
      body->result.outcome != Outcome::settled) {
    throw_error(ErrorCode::invalid_argument, "transaction {} does not record a balance",
                format_transaction_id(leaf.id));
  }
  return {std::string(body->fields.debtor_account),
          std::string(body->fields.currency),
          leaf.id,
          leaf.ledger_time,
          body->result.detail,
          body->result.debtor_sequence,
          std::string(receipt_text)};
}

BalanceEntry verify_closing_transfer(const ConfigurationHistory& history, std::string_view receipt_text,
                                     std::string_view account, int64_t balance_minor) {
  const VerifiedReceipt receipt = verify_receipt(history, receipt_text);
  const Leaf leaf = parse_leaf(receipt.leaf);
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (!is_settled_transfer(leaf) || !names_account(body->fields, account, body->fields.currency)) {
    throw_error(ErrorCode::invalid_argument, "transaction {} is not a settled transfer of {}",
                format_transaction_id(leaf.id), quote_text(account));
  }
  return {std::string(account),
          std::string(body->fields.currency),
          leaf.id,
          leaf.ledger_time,
          balance_minor,
          get_account_sequence(*body, account),
          std::string(receipt_text),
          /*is_after_transfer=*/true};
}

int64_t apply_transfer_amount(int64_t balance_minor, std::string_view account, const TransferFields& fields) {
  // Unsigned arithmetic has no undefined overflow.
  const uint64_t change = fields.creditor_account == account ? fields.amount_minor : -fields.amount_minor;
  return static_cast<int64_t>(static_cast<uint64_t>(balance_minor) + change);
}

std::string StatementFormatter::format_header(const ConfigurationHistory& history,
                                              const BalanceEntry& opening, const BalanceEntry& closing) {
  std::string text = configurations_.format_header(statement_format_name, history, closing.is_after_transfer);
  for (const BalanceEntry* entry : {&opening, &closing}) {
    if (entry->receipt_text.empty()) continue;
    const Checkpoint checkpoint = verify_receipt(history, entry->receipt_text).certificate.checkpoint;
    text += configurations_.format_lines(history, checkpoint.configuration_number);
  }
  if (!opening.receipt_text.empty()) text += format_proof_line("opening", to_byte_view(opening.receipt_text));
  text += format_proof_line("closing", to_byte_view(closing.receipt_text));
  if (!closing.is_after_transfer) return text;
  return text +
         format_proof_line("balance", encode_fields(StatedBalance{closing.account, closing.balance_minor}));
}

std::string StatementFormatter::format_entries(const ConfigurationHistory& history,
                                               const ReceiptRange& range) {
  const CommitCertificate& certificate = *range.certificate;
  std::string text = configurations_.format_lines(history, certificate.checkpoint.configuration_number);
  if (std::exchange(checkpoint_, certificate.checkpoint) != certificate.checkpoint) {
    const Configuration& configuration = history.get_certifying_configuration(certificate.checkpoint);
    text += format_proof_line("checkpoint", to_byte_view(format_signed_note(configuration, certificate)));
  }
  EntryRange entries{range.first_index, {}, range.range_proof};
  for (size_t offset = 0; offset < range.leaves.size(); ++offset)
    entries.leaves.push_back(range.leaves.get_leaf(offset));
  return text + format_proof_line("entries", encode_fields(entries));
}

StatementVerifier::StatementVerifier(std::istream& input, ConfigurationHistory& history)
    : history_(history), reader_(input, statement_format_name, history) {
  const std::optional<Bytes> opening_text = reader_.read_optional_value("opening");
  const Bytes closing_text = reader_.read_value("closing");
  if (const auto balance = reader_.is_version_2() ? reader_.read_optional_value("balance") : std::nullopt) {
    const auto [account, balance_minor] = decode_value<StatedBalance>(*balance);
    closing_ = verify_closing_transfer(history, to_string_view(closing_text), account, balance_minor);
  } else {
    closing_ = verify_balance_entry(history, to_string_view(closing_text));
  }
  if (!opening_text) return;
  opening_ = verify_balance_entry(history, to_string_view(*opening_text));
  if (opening_.account != closing_.account || opening_.currency != closing_.currency ||
      opening_.id.index >= closing_.id.index) {
    throw_error(ErrorCode::invalid_argument, "the opening balance is not an earlier one of {} in {}",
                closing_.account, closing_.currency);
  }
}

void StatementVerifier::verify_entries(const EntryHandler& handler) {
  position_ = {.id = opening_.id, .sequence = opening_.sequence, .balance_minor = opening_.balance_minor};
  try {
    while (const auto note = reader_.read_optional_value("checkpoint")) {
      const CommitCertificate certificate = verify_signed_note(history_, to_string_view(*note));
      while (const auto range = reader_.read_optional_value("entries"))
        verify_range_line(*range, certificate, handler);
    }
    reader_.expect_end();
  } catch (const Error& error) {
    throw_error(error.get_code(), "line {}: {}", reader_.get_line_number(), error.what());
  }
  if (position_.sequence != closing_.sequence) {
    throw_error(ErrorCode::bad_signature,
                "the statement is incomplete: it ends with sequence number {}, but the closing balance "
                "follows number {}",
                position_.sequence, closing_.sequence);
  }
  if (position_.balance_minor != closing_.balance_minor) {
    throw_error(ErrorCode::bad_signature, "the entries give balance_minor {}, but the closing balance is {}",
                position_.balance_minor, closing_.balance_minor);
  }
}

void StatementVerifier::verify_range_line(ByteView encoded, const CommitCertificate& certificate,
                                          const EntryHandler& handler) {
  const auto range = decode_value<EntryRange>(encoded);
  std::vector<Digest> leaf_hashes;
  std::ranges::transform(range.leaves, std::back_inserter(leaf_hashes), hash_leaf);
  verify_range(leaf_hashes, range.first_index, certificate.checkpoint.get_tree_size(), range.range_proof,
               certificate.checkpoint.root);
  for (const ByteView encoded_leaf : range.leaves) {
    const Leaf leaf = parse_certified_leaf(encoded_leaf);
    advance_position(leaf);
    handler(position_);
    // The leaves after a closing transfer only complete the proof.
    if (position_.id.index == closing_.id.index) return;
  }
}

void StatementVerifier::advance_position(const Leaf& leaf) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (!is_settled_transfer(leaf) || !names_account(body->fields, closing_.account, closing_.currency) ||
      leaf.id.index <= position_.id.index || leaf.id.index > closing_.id.index) {
    throw_error(ErrorCode::bad_signature,
                "transaction {} is repeated, or is not a settled transfer of this account and period",
                format_transaction_id(leaf.id));
  }
  const bool is_credit = body->fields.creditor_account == closing_.account;
  const uint64_t sequence = get_account_sequence(*body, closing_.account);
  if (sequence != position_.sequence + 1) {
    throw_error(ErrorCode::bad_signature, "the statement is incomplete: sequence number {} follows {}",
                sequence, position_.sequence);
  }
  position_ = {leaf.id,      leaf.ledger_time,
               body->fields, is_credit,
               sequence,     apply_transfer_amount(position_.balance_minor, closing_.account, body->fields),
               &leaf};
}

}  // namespace lemark
