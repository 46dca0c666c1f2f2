#pragma once

#include "service/answer_gate.h"
#include "service/member_reads.h"

namespace lemark {

// Answers what concerns delegated keys, from the committed DelegatedKeys.
class KeyReads {
 public:
  KeyReads(const Ledger& ledger, ReadBarrier& read_barrier, MemberReads& member_reads,
           AnswerGate& answer_gate)
      : ledger_(ledger),
        read_barrier_(read_barrier),
        member_reads_(member_reads),
        answer_gate_(answer_gate) {}

  void list_keys(KeysQuery query, Callback<KeysAnswer> callback);
  // Adds the certificates of its signer and approver to the answer of MemberReads.
  void read_signed_transfer(const SignedTransferQuery& query, Callback<SignedTransferAnswer> callback);

 private:
  // Appends the next add_key entry that `answer` lacks, or else sends it.
  void read_key_additions(const SignedTransferQuery& query, SignedTransferAnswer answer,
                          const Callback<SignedTransferAnswer>& callback);

  const Ledger& ledger_;
  ReadBarrier& read_barrier_;
  MemberReads& member_reads_;
  AnswerGate& answer_gate_;
};

}  // namespace lemark
