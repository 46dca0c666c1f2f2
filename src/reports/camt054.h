#pragma once

#include "client/transfer_page.h"

namespace lemark {

// Returns a camt.054.001.08 with the incoming payments of `member` in `page`, which must have its payloads.
// It has one notification per account and currency, or one without entries. `first_cursor` precedes the page.
std::string format_camt054(const ConfigurationHistory& history, std::string_view member,
                           FeedCursor first_cursor, const TransferPage& page);

}  // namespace lemark
