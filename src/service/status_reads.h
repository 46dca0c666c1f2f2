#pragma once

#include "service/answer_gate.h"
#include "service/queries.h"

namespace lemark {

// Answers a client's status query. With any_spelling, it reads each spelling that the member may have stored,
// and selects one answer. Each of those reads passes the AnswerGate by itself.
class StatusReads {
 public:
  StatusReads(const Ledger& ledger, const History& history, const HistoryIndexer& history_indexer,
              HistoryQueries& history_queries, Queries& queries, AnswerGate& answer_gate)
      : ledger_(ledger),
        spellings_(history.get_spellings()),
        history_indexer_(history_indexer),
        history_queries_(history_queries),
        queries_(queries),
        answer_gate_(answer_gate) {}

  void read_status(StatusQuery query, Callback<StatusAnswer> callback);

 private:
  struct Read;
  using SharedRead = std::shared_ptr<Read>;

  void read_one_spelling(StatusQuery query, Callback<StatusAnswer> callback);
  void start_read(const SharedRead& read);
  // True if the spelling index has every spelling of the reference through the commit index of `read`.
  bool knows_spellings(const Read& read) const;
  void wait_for_spellings(const SharedRead& read);
  // True if no unknown spelling can make the answer of `read` harmful.
  bool can_answer_without_spellings(const Read& read) const;
  void read_spellings(const SharedRead& read);
  void finish_read(Read& read);
  void repeat_read(Read& read, LogIndex min_commit_index);
  Result<StatusAnswer> select_answer(Read& read) const;

  const Ledger& ledger_;
  const SpellingIndex& spellings_;
  const HistoryIndexer& history_indexer_;
  HistoryQueries& history_queries_;
  Queries& queries_;
  AnswerGate& answer_gate_;
};

}  // namespace lemark
