#pragma once

#include "client/client.h"

namespace lemark {

// Searches the client's open payments after `after_index` for that of `key`. Unlike a status query, it needs
// no opening event, which can be in a lost range. `client` must outlive the call.
void find_listed_payment_async(Client& client, const ReferenceKey& key,
                               Callback<std::optional<ListedPayment>> callback, LogIndex after_index = 0);

}  // namespace lemark
