#pragma once

#include <map>

#include "api/signed_transfer.h"
#include "api/watch.h"
#include "client/context.h"
#include "client/cursor_codec.h"

namespace lemark {

// The verified entries of a member's feed after the query's cursor and through next_cursor.
struct TransferPage {
  std::vector<Receipt> receipts;
  FeedCursor next_cursor = 0;
  bool is_at_end = false;  // No later entry had committed when the query started.
  CursorCodec cursor_codec;
  // With includes_payloads, that of each receipt, checked against its digest.
  std::vector<Bytes> payloads;
  bool is_pushed = false;  // Then it is near the end, although no read barrier has shown that.

  // The cursor that resumes the feed after `receipt`, which is one of `receipts`.
  FeedCursor get_cursor(const Receipt& receipt) const {
    return cursor_codec.encode_index(receipt.get_index());
  }
};

bool is_payload_of(const Receipt& receipt, ByteView payload);

// A payload that the replica has left out is empty in the result.
// Checks every receipt, and that the entries belong to the feed and are in order. Throws an Error.
// `cursor_codec` is that of the history with which the query was sent.
TransferPage verify_watch_answer(ClientContext& context, const WatchQuery& query, WatchAnswer answer,
                                 const CursorCodec& cursor_codec);

// A committed transfer with its verified payload and member signature.
struct SignedTransfer {
  Receipt receipt;
  Bytes payload;
  Authorization authorization;
  std::optional<TransferCondition> condition;  // Verified. Nothing for a batch before version 4.
};

// Throws an Error unless `answer` proves the transfer at `index`.
SignedTransfer verify_signed_transfer(ClientContext& context, LogIndex index, SignedTransferAnswer answer);

// Detects an entry that a replica has omitted from a feed, by the gapless sequence numbers of the
// member's accounts. It can do so between any two entries of one account.
class SequenceChecker {
 public:
  explicit SequenceChecker(WatchQuery query) : query_(std::move(query)) {}

  // Takes the feed's entries in order. Throws Error(corrupt_data) at a gap.
  void check_entry(const Leaf& leaf, FeedCursor cursor);

 private:
  struct Position {
    uint64_t sequence = 0;
    FeedCursor cursor = 0;
  };

  void check_account(std::string_view account, std::string_view currency, Position position);

  WatchQuery query_;
  std::map<std::pair<std::string, std::string>, Position> positions_;  // By account and currency.
};

}  // namespace lemark
