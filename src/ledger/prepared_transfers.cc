#include "ledger/prepared_transfers.h"

#include "ledger/batch_prefetch.h"
#include "ledger/reference_record.h"

namespace lemark {

SharedPreparedTransfers prepare_transfers(PreparationBasis basis, std::span<const SharedBatch> batches) {
  prefetch_batches(batches);
  size_t transfer_count = 0;
  size_t text_bytes = 0;
  for (const SharedBatch& batch : batches) {
    transfer_count += batch->items.size();
    text_bytes += batch->member.size();
    for (const BatchItem& item : batch->items) {
      const TransferFields& fields = item.fields;
      text_bytes += fields.debtor_account.size() + fields.creditor_account.size() + fields.currency.size();
    }
  }
  auto prepared = std::make_shared<PreparedTransfers>();
  prepared->batches.reserve(batches.size());
  prepared->transfers.reserve(transfer_count);
  prepared->texts.resize(text_bytes);
  char* next_text = prepared->texts.data();
  const auto copy_text = [&](std::string_view text) {
    const std::string_view copy(next_text, text.size());
    // In GCC 12, std::ranges::copy from constant elements copies one at a time.
    next_text = std::copy_n(text.data(), text.size(), next_text);
    return copy;
  };
  for (const SharedBatch& batch : batches) {
    const bool is_authorized = is_batch_authorized(basis.configuration_state->configuration, *batch);
    prepared->batches.push_back({is_authorized, batch->has_conditions, batch->check_time, batch->stream,
                                 &batch->signature_commitment});
    const std::string_view member = copy_text(batch->member);
    for (const BatchItem& item : batch->items) {
      const TransferFields& fields = item.fields;
      prepared->transfers.push_back(
          {{member,
            {copy_text(fields.debtor_account),
             compute_account_hash(basis.hash_seed, fields.debtor_account, fields.currency)},
            {copy_text(fields.creditor_account),
             compute_account_hash(basis.hash_seed, fields.creditor_account, fields.currency)},
            copy_text(fields.currency),
            fields.amount_minor,
            fields.operation,
            /*is_behind_queue=*/false,
            item.payload},
           fields.created_at,
           get_content_tag(item.transfer_digest),
           &item,
           &prepared->batches.back(),
           item.condition.is_checked,
           item.condition.options.has_value(),
           item.condition.duplicate_of.value_or(0),
           item.condition.deadline.value_or(UINT64_MAX)});
    }
  }
  prepared->summary = summarize_batches(batches);
  prepared->basis = std::move(basis);
  return prepared;
}

}  // namespace lemark
