#pragma once

// Decides when the answers of several replicas to one read establish what no receipt proves. At most one
// replica is bad, so one of any two is correct.

#include "api/open_payments.h"
#include "api/payment_search.h"
#include "client/transfer_page.h"
#include "client/types.h"

namespace lemark {

// True if `answer` has a receipt, and no other entry can be the answer to `query`. A receipt alone could be
// that of an earlier use of the reference, or of a rejected duplicate.
bool is_status_proved(const StatusQuery& query, const TransferAnswer& answer);

// False if is_status_proved holds for no answer to `query`.
bool can_prove_status(const StatusQuery& query);

class StatusConfirmation {
 public:
  // Returns the answer once two replicas have given it, with the lower of their commit indexes.
  std::optional<TransferAnswer> add_answer(ReplicaId replica, TransferAnswer answer);

 private:
  std::map<ReplicaId, TransferAnswer> answers_;
};

// Two replicas rarely read a busy account at the same sequence number. The verified receipts between their
// answers must then lead from the older balance to the newer, so that both are right if one is.
class BalanceComparison {
 public:
  BalanceComparison(const BalanceQuery& query, const BalanceAnswer& first, const BalanceAnswer& second);

  // The page that must be added next, with a ledger index as its cursor, or nothing if the comparison is
  // over.
  std::optional<WatchQuery> get_next_query() const;
  void add_page(const TransferPage& page);
  // Nothing unless the two answers are shown to agree.
  std::optional<BalanceAnswer> get_confirmed_answer() const;

 private:
  WatchQuery feed_query_;
  BalanceAnswer older_;  // Advances with each receipt.
  BalanceAnswer newer_;
  size_t page_count_ = 0;
  bool has_conflict_ = false;
};

// Every entry of a page has a receipt, so a replica can only omit entries, or claim to have scanned too far.
// A page is complete as far as that of another replica, with the same entries, reaches.
class PageConfirmation {
 public:
  // `has_cursor` is false for a query that starts at the end of the feed.
  std::optional<TransferPage> add_page(ReplicaId replica, TransferPage page, bool has_cursor);

 private:
  struct ReplicaPage {
    ReplicaId replica = no_replica;
    TransferPage page;
  };

  std::vector<ReplicaPage> pages_;  // By descending end index.
};

// A page of a search is confirmed by a longer one with the same candidates through its searched_id. The
// shortest page may be a bad replica's, so it counts only if the longer one adds nothing to it.
class SearchConfirmation {
 public:
  std::optional<PaymentAnswer> add_page(ReplicaId replica, PaymentAnswer page);

 private:
  std::vector<std::pair<ReplicaId, PaymentAnswer>> pages_;  // One per replica, by descending searched index.
};

// A page of open payments is confirmed by a newer one that starts with the same payments. It is the last page
// only if both say so.
class ListConfirmation {
 public:
  std::optional<OpenPaymentsAnswer> add_page(ReplicaId replica, OpenPaymentsAnswer page);

 private:
  std::map<ReplicaId, OpenPaymentsAnswer> pages_;
};

}  // namespace lemark
