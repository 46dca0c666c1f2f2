#include "tools/statement/account_feed.h"

#include "api/lost_entries.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

bool is_signed_as_lost(const ConfigurationHistory& history, LogIndex index) {
  return std::ranges::any_of(list_recoveries(history), [index](const Recovery& recovery) {
    return std::ranges::any_of(recovery.lost_ranges, [index](const LostRange& range) {
      return range.first_index <= index && index <= range.last_index;
    });
  });
}

}  // namespace

AccountFeed::AccountFeed(Client& client, const std::string& account, const std::string& currency,
                         LogIndex previous_index, bool is_settled_only)
    : client_(client),
      query_{.member = std::string(get_account_owner(account)),
             .account = account,
             .currency = currency,
             .is_settled_only = is_settled_only} {
  start_after(previous_index);
}

void AccountFeed::start_after(LogIndex index) {
  scanned_index_ = index;
  query_.cursor = CursorCodec(*client_.get_context().get_configurations()).encode_index(index);
  reader_ = std::make_unique<FeedReader>(client_, query_);
}

// A page fails only if no match precedes the lost range, so the new start skips no intact entry.
TransferPage AccountFeed::read_page() {
  while (true) {
    try {
      TransferPage page = reader_->read_page();
      scanned_index_ = page.cursor_codec.decode_cursor(page.next_cursor);
      return page;
    } catch (const Error& error) {
      const LogIndex index = parse_last_lost_index(error);
      if (index <= scanned_index_ || !is_signed_as_lost(*client_.get_context().get_configurations(), index))
        throw;
      loss_ = error;
      start_after(index);
    }
  }
}

}  // namespace lemark
