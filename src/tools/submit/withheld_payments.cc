#include "tools/submit/withheld_payments.h"

#include "api/lost_entries.h"
#include "api/reference.h"
#include "payments/blocking_calls.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

using MoneyKey = std::tuple<std::string, std::string, std::string, uint64_t>;

// `Fields` is TransferRequest or TransferFields.
template <typename Fields>
MoneyKey create_money_key(const Fields& fields) {
  return {std::string(fields.debtor_account), std::string(fields.creditor_account),
          std::string(fields.currency), fields.amount_minor};
}

struct RevokedPayment {
  MoneyKey money_key;
  bool is_cancelled = false;
  bool is_of_same_file = false;
};

// Returns the member's revoked payments that may_be_cancelled, by their normalized references.
std::map<std::string, RevokedPayment> read_revoked_payments(const std::filesystem::path& journal_path,
                                                            Client& client) {
  std::map<std::string, RevokedPayment> payments;
  if (list_recoveries(*client.get_context().get_configurations()).empty()) return payments;
  for (const auto& entry : std::filesystem::directory_iterator(journal_path.parent_path())) {
    const std::string name = entry.path().filename().string();
    if (!name.starts_with("receipts-") || name.find(".journal") == std::string::npos) continue;
    ReceiptJournal journal(entry.path(), ReceiptJournal::Access::read_only, client.get_context());
    if (journal.has_foreign_certificate()) continue;
    journal.visit_revoked_entries([&](const Leaf& leaf) {
      const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
      if (fields.member != client.get_name() || !may_be_cancelled(leaf)) return;
      RevokedPayment& payment = payments[normalize_reference(fields.reference)];
      payment.money_key = create_money_key(fields);
      payment.is_cancelled |= !is_opening_event(leaf);
      payment.is_of_same_file |= name.starts_with(journal_path.filename().string());
    });
  }
  return payments;
}

}  // namespace

bool may_be_cancelled(const Leaf& leaf) {
  return is_opening_event(leaf) || std::get<TransferBody>(leaf.body).result.outcome == Outcome::cancelled;
}

WithheldPayments::WithheldPayments(const std::filesystem::path& journal_path, InstructionSpool& spool,
                                   Client& client, const ConfirmedReferences& confirmed_references) {
  std::map<std::string, RevokedPayment> revoked_payments = read_revoked_payments(journal_path, client);
  if (revoked_payments.empty()) return;
  const auto visit_instructions = [&spool](const auto& visit_instruction) {
    spool.rewind_spool();
    for (size_t index = 0; index < spool.get_instruction_count(); ++index) {
      const PaymentInstruction instruction = spool.read_instruction();
      visit_instruction(index, instruction, normalize_reference(instruction.transfer.reference));
    }
  };
  visit_instructions([&](size_t index, const PaymentInstruction&, const std::string& reference) {
    if (const auto node = revoked_payments.extract(reference))
      payments_[index] = {reference, node.mapped().is_cancelled};
  });
  // The receipt of an ISO 20022 resend is that of its original, which has another reference.
  std::set<MoneyKey> original_keys;
  for (const auto& [reference, payment] : revoked_payments) {
    if (payment.is_of_same_file) original_keys.insert(payment.money_key);
  }
  if (!original_keys.empty()) {
    visit_instructions(
        [&](size_t index, const PaymentInstruction& instruction, const std::string& reference) {
          if (instruction.is_iso20022() && original_keys.contains(create_money_key(instruction.transfer)))
            payments_.try_emplace(index, Payment{reference});
        });
  }
  std::erase_if(payments_,
                [&](const auto& entry) { return confirmed_references.contains(entry.second.reference); });
  remove_used_references(client);
}

void WithheldPayments::remove_used_references(Client& client) {
  auto requested = payments_.begin();
  auto answered = payments_.begin();
  run_calls<bool>(
      payments_.size(),
      [&](size_t /*offset*/, const Callback<bool>& callback) {
        client.find_first_use_async(
            (requested++)->second.reference, [callback](const Result<TransferAnswer>& result) {
              const auto* error = std::get_if<Error>(&result);
              // Only a used reference has a lost entry.
              if (error != nullptr && !is_lost_entries_error(*error)) return callback(*error);
              callback(error != nullptr || std::get<TransferAnswer>(result).receipt.has_value());
            });
      },
      [&](bool is_used) { answered = is_used ? payments_.erase(answered) : std::next(answered); });
}

std::optional<InstructionAnswer> WithheldPayments::find_answer(size_t index) const {
  const auto entry = payments_.find(index);
  if (entry == payments_.end()) return std::nullopt;
  const auto& [reference, is_cancelled] = entry->second;
  return InstructionAnswer{
      .reason_code = is_cancelled ? "DS02" : "AM05",
      .reason =
          fmt::format("not sent: a disaster recovery has discarded the queued payment, which {} cancelled. "
                      "To pay it, send it again with --confirm-new {}",
                      is_cancelled ? "was" : "may have been", reference)};
}

}  // namespace lemark
