#include "payments/listed_payments.h"

#include "api/reference.h"

namespace lemark {

void find_listed_payment_async(Client& client, const ReferenceKey& key,
                               Callback<std::optional<ListedPayment>> callback, LogIndex after_index) {
  client.list_open_payments_async(
      {.after_index = after_index},
      [&client, key, callback = std::move(callback)](const Result<OpenPaymentsAnswer>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        const auto& page = std::get<OpenPaymentsAnswer>(result);
        for (const ListedPayment& payment : page.payments) {
          if (is_same_reference(payment.reference, key.reference) &&
              key.created_at.value_or(payment.created_at) == payment.created_at)
            return callback(std::optional(payment));
        }
        if (!page.has_more || page.payments.empty()) return callback(std::optional<ListedPayment>());
        find_listed_payment_async(client, key, callback, page.payments.back().index);
      });
}

}  // namespace lemark
