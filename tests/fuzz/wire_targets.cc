// The parsers of what peers, members and holders of receipts send.

#include "fuzz/fuzz_target.h"
#include "history/manifest.h"
#include "ledger/element_scanner.h"
#include "ledger/frame_check.h"
#include "ledger/plain_payment.h"
#include "receipt/receipt.h"
#include "wire/compact_frame.h"

namespace lemark::fuzz {
namespace {

constexpr size_t seed_count_per_message_type = 4;

std::vector<Bytes> create_message_seeds() {
  std::vector<Bytes> seeds;
  std::map<size_t, size_t> counts_by_type;
  for (const SharedBytes& message : get_samples().messages) {
    if (++counts_by_type[decode_envelope(message).message.index()] > seed_count_per_message_type) continue;
    seeds.push_back(to_bytes(message.get_view()));
  }
  return seeds;
}

void expand_with_zero_blocks(const CompactFrame& message) {
  static const Bytes zeros(max_frame_bytes);
  validate_compact_frame(message);
  std::vector<ByteView> blocks;
  blocks.reserve(message.blocks.size());
  for (const BlockReference& block : message.blocks) blocks.push_back(ByteView(zeros).first(block.size));
  expand_compact_frame(message, blocks);
}

void parse_message(const SharedBytes& input) {
  const Envelope envelope = decode_envelope(input);
  auto [encoded, tail] = encode_envelope(envelope);
  ByteWriter(encoded).write_raw(tail.get_view());
  LEMARK_CHECK(std::ranges::equal(encoded, input.get_view()), "a message has two encodings");

  if (const auto* delivery = std::get_if<FrameDelivery>(&envelope.message)) parse_frame(delivery->tail);
  if (const auto* group = std::get_if<BatchGroup>(&envelope.message);
      group != nullptr && !group->tail.empty())
    decompress_block(group->tail.get_view());
  if (const auto* block = std::get_if<BlockDelivery>(&envelope.message))
    decompress_block(block->tail.get_view());
  if (const auto* compact = std::get_if<CompactFrame>(&envelope.message)) expand_with_zero_blocks(*compact);
  if (const auto* offer = std::get_if<SnapshotOffer>(&envelope.message)) offer->proof.parse_attestation();
  if (const auto* reply = std::get_if<HistoryReply>(&envelope.message)) {
    parse_frames(reply->tail);
    if (reply->start) MerkleTree(*reply->start).append_leaf_hash({});
  }
  if (const auto* reply = std::get_if<ConfigurationReply>(&envelope.message)) {
    ConfigurationHistory(get_samples().genesis).append_page(reply->first_number, reply->page);
  }
  if (const auto* request = std::get_if<VoteRequest>(&envelope.message)) {
    const Checkpoint& checkpoint = request->ballot.checkpoint;
    describe_failure([&] {
      verify_consistency(request->evidence.anchor_index + 1, checkpoint.root, checkpoint.get_tree_size(),
                         checkpoint.root, request->evidence.consistency_proof);
    });
  }
}

std::vector<Bytes> create_frame_seeds() {
  std::vector<Bytes> seeds;
  for (const SharedFrame& frame : get_samples().frames) seeds.push_back(to_bytes(frame->encoded.get_view()));
  return seeds;
}

void parse_and_execute_frame(const SharedBytes& input) {
  const SharedFrame frame = parse_frame(input);
  build_frame_leaves(*frame);
  describe_failure([&] { parse_term_start(*frame, {}); });
  const std::vector<SharedBatch> batches = decompress_batches(frame->batches);
  // Most frames are not valid directly after genesis.
  describe_failure([&] {
    Ledger ledger(get_samples().genesis, 1);
    ledger.execute_frame({frame->header.term, frame->header.ledger_time, frame->control_entries, batches,
                          frame->proposal.has_value()});
    ledger.roll_back_to(0);
  });
}

std::vector<Bytes> create_batch_seeds() {
  std::vector<Bytes> seeds;
  for (const SharedFrame& frame : get_samples().frames) {
    for (const SharedBatch& batch : decompress_batches(frame->batches)) {
      seeds.push_back(to_bytes(batch->encoded.get_view()));
    }
  }
  return seeds;
}

// A member can sign any batch, so execution must accept whatever parses.
void parse_and_execute_batch(const SharedBytes& input) {
  const std::array batches{parse_batch(input)};
  Ledger ledger(get_samples().genesis, 1);
  const FrameOutput output =
      ledger.execute_frame({1, batches[0]->items.at(0).fields.created_at, {}, batches, true});
  for (size_t offset = 0; offset < output.leaves.size(); ++offset) {
    const std::string failure = describe_failure([&] { parse_leaf(output.leaves.get_leaf(offset)); });
    LEMARK_CHECK(failure.empty(), "execution made a malformed leaf: {}", failure);
  }
  ledger.commit_through(output.leaves.size());
  verify_batch_signature(get_samples().genesis.origin, *batches[0]);
}

std::vector<Bytes> create_plain_payment_seeds() {
  return {to_bytes(to_byte_view("<?xml encoding='UTF-8'?><p:MsgId> M </p:MsgId><CdtTrfTxInf/>"))};
}

void scan_payload(const SharedBytes& input) {
  scan_plain_payload("bank01", to_string_view(input.get_view()));
  const ElementScanner scanner(to_string_view(input.get_view()));
  scanner.scan_message_id();
  scanner.scan_payment_id("TxId");
  scanner.scan_settlement_date();
}

std::vector<Bytes> create_receipt_seeds() {
  std::vector<Bytes> seeds{to_bytes(to_byte_view(get_samples().history_text))};
  for (const std::string& receipt : get_samples().receipts) seeds.push_back(to_bytes(to_byte_view(receipt)));
  return seeds;
}

// The input is a receipt, or a history file, whose links are receipts.
void parse_receipt(const SharedBytes& input) {
  static const ConfigurationHistory history(get_samples().genesis);
  const std::string_view text = to_string_view(input.get_view());
  if (text.starts_with(receipt_header)) {
    parse_leaf(verify_receipt(history, text).leaf);
  } else {
    parse_configuration_history(history.get_genesis(), text);
  }
}

}  // namespace

std::vector<FuzzTarget> list_wire_targets() {
  return {{"message", create_message_seeds, parse_message},
          {"frame", create_frame_seeds, parse_and_execute_frame},
          {"batch", create_batch_seeds, parse_and_execute_batch},
          {"plain_payment", create_plain_payment_seeds, scan_payload},
          {"receipt", create_receipt_seeds, parse_receipt}};
}

}  // namespace lemark::fuzz
