#include "client/transfer_page.h"

namespace lemark {

bool is_payload_of(const Receipt& receipt, ByteView payload) {
  return receipt.get_transfer().fields.payload_digest == compute_sha256({payload});
}

TransferPage verify_watch_answer(ClientContext& context, const WatchQuery& query, WatchAnswer answer,
                                 const CursorCodec& cursor_codec) {
  if (cursor_codec != CursorCodec(*context.get_configurations()))
    throw_error(ErrorCode::unavailable, "the query was sent before a disaster recovery");
  TransferPage page{.next_cursor = cursor_codec.encode_index(answer.next_cursor),
                    .is_at_end = answer.next_cursor == answer.commit_index,
                    .cursor_codec = cursor_codec};
  if (!query.cursor && !answer.ranges.empty())
    throw_error(ErrorCode::invalid_argument, "a page that starts at the end of the feed has entries");
  LogIndex previous_index = cursor_codec.decode_cursor(query.cursor.value_or(0));
  size_t entry_count = 0;
  for (ReceiptRange& unverified : answer.ranges) {
    const auto range = context.verify_receipts(std::move(unverified));
    for (size_t offset = 0; offset < range->receipts.leaves.size(); ++offset) {
      const Receipt receipt(range, offset);
      const Leaf leaf = receipt.get_leaf();
      const bool is_selected = is_in_feed(query, leaf);
      // Replicas of release 1.2.0 ignore is_incoming_only.
      const bool is_surplus =
          !is_selected && query.is_incoming_only && is_in_feed({.member = query.member}, leaf);
      if (receipt.get_index() <= previous_index || !(is_selected || is_surplus)) {
        throw_error(ErrorCode::invalid_argument, "entry {} is out of order, or is not in the feed of {}",
                    receipt.get_index(), query.member);
      }
      previous_index = receipt.get_index();
      const size_t entry_offset = entry_count++;
      if (!is_selected) continue;
      page.receipts.push_back(receipt);
      if (!query.includes_payloads) continue;
      Bytes& payload = page.payloads.emplace_back();
      if (entry_offset < answer.payloads.size()) payload = std::move(answer.payloads[entry_offset]);
      if (!payload.empty() && !is_payload_of(receipt, payload))
        throw_error(ErrorCode::bad_signature, "the payload of entry {} has another digest", previous_index);
    }
  }
  const LogIndex max_cursor = std::min(answer.commit_index, query.last_index.value_or(answer.commit_index));
  if (answer.next_cursor < previous_index || answer.next_cursor > max_cursor) {
    throw_error(ErrorCode::invalid_argument, "next_cursor {} is outside {} to {}", answer.next_cursor,
                previous_index, max_cursor);
  }
  if (cursor_codec.decode_cursor(page.next_cursor) != answer.next_cursor)
    throw_error(ErrorCode::invalid_argument, "next_cursor {} is no ledger index", answer.next_cursor);
  return page;
}

SignedTransfer verify_signed_transfer(ClientContext& context, LogIndex index, SignedTransferAnswer answer) {
  const Receipt receipt(context.verify_receipts(std::move(answer.receipt)), 0);
  if (receipt.get_index() != index || !has_transfer_body(receipt.get_leaf().kind)) {
    throw_error(ErrorCode::bad_signature, "the receipt is not that of a transfer at index {}", index);
  }
  verify_authorization(*context.get_configurations(), receipt.get_transfer(), answer.payload,
                       answer.authorization);
  std::optional<TransferCondition> condition;
  if (answer.condition) {
    verify_condition_proof(answer.authorization, *answer.condition);
    condition = answer.condition->condition;
  }
  return {receipt, std::move(answer.payload), std::move(answer.authorization), condition};
}

void SequenceChecker::check_entry(const Leaf& leaf, FeedCursor cursor) {
  if (!is_settled_transfer(leaf) || query_.is_incoming_only) return;
  const auto& [fields, commitment, result] = std::get<TransferBody>(leaf.body);
  check_account(fields.debtor_account, fields.currency, {result.debtor_sequence, cursor});
  check_account(fields.creditor_account, fields.currency, {result.creditor_sequence, cursor});
}

void SequenceChecker::check_account(std::string_view account, std::string_view currency, Position position) {
  const bool is_owner = get_account_owner(account) == query_.member || query_.member == all_members;
  if (query_.account.empty() ? !is_owner : account != query_.account) return;
  Position& previous = positions_[{std::string(account), std::string(currency)}];
  if (previous.sequence != 0 && position.sequence != previous.sequence + 1) {
    throw_error(ErrorCode::corrupt_data,
                "a replica omitted a transfer of {} in {}: sequence {} follows {}; read again from cursor {}",
                account, currency, position.sequence, previous.sequence, previous.cursor);
  }
  previous = position;
}

}  // namespace lemark
