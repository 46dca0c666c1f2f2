#include "ledger/entry_payments.h"

#include "ledger/identifier_keys.h"
#include "ledger/message_marker.h"
#include "ledger/plain_payment.h"

namespace lemark {

std::vector<EntryPayment> list_entry_payments(const FrameContent& frame,
                                              std::span<const SharedBatch> batches) {
  const std::vector<TransferResult> results = decode_results(frame.results.get_view());
  auto result = results.begin();
  LogIndex next_index = frame.header.first_index + frame.control_entries.size();
  std::vector<EntryPayment> payments;
  payments.reserve(results.size());
  for (const SharedBatch& batch : batches) {
    const std::string member(batch->member);
    for (auto item = batch->items.begin(); item != batch->items.end() && result != results.end();
         ++item, ++result) {
      if (result->disposition != Disposition::appended) continue;
      const LogIndex index = next_index++;
      if (item->condition.identity) payments.push_back({member, index, *item->condition.identity});
      if (result->result.outcome == Outcome::duplicate) continue;
      const TransferFields& fields = item->fields;
      // `import-payments` covers the earlier frames.
      if (const auto message_key =
              frame.version >= format_version_4 ? scan_plain_payment(*item) : std::nullopt) {
        const Fingerprint fingerprint =
            compute_plain_fingerprint(fields.debtor_account, fields.amount_minor, fields.currency);
        payments.push_back({member, index, {.message_key = *message_key, .fingerprints = {fingerprint}}});
        if (frame.version >= format_version_5) {
          const ElementScanner scanner(to_string_view(item->payload));
          if (const ShortDigest key =
                  hash_transaction_id(fields, scanner.scan_payment_id("TxId").value_or("")))
            payments.back().identity.fingerprints.push_back({FingerprintKind::transaction_id, key});
        }
      }
      if (!is_marker(fields.operation, fields.reference)) continue;
      for (const MarkerRecord& record : decode_marker_records(item->payload)) {
        const PaymentIdentity identity = record.get_identity();
        if (!identity.fingerprints.empty()) payments.push_back({member, index, identity, /*is_marker=*/true});
      }
    }
  }
  return payments;
}

}  // namespace lemark
