#include "replica/receipt_lookup.h"

#include "replica/log_writer.h"
#include "replica/replicated_log.h"

namespace lemark {
namespace {

constexpr size_t scan_read_bytes = size_t{1} << 20;

using LeafVisitor = std::function<void(LogIndex, ByteView)>;

// The leaves [first_index, last_index], with the frames that were in memory when the scan was planned.
struct LeafScan {
  LogIndex first_index = 0;
  LogIndex last_index = 0;
  std::vector<LogFrame> recent_frames;  // Newest first.

  LeafScan(const ReplicatedLog& log, LogIndex first, LogIndex last) : first_index(first), last_index(last) {
    for (const LogFrame* frame = log.find_frame(last); frame != nullptr;) {
      recent_frames.push_back(*frame);
      const LogIndex frame_index = frame->frame->header.first_index;
      frame = frame_index > first ? log.find_frame(frame_index - 1) : nullptr;
    }
  }

  LogIndex get_first_recent_index() const {
    return recent_frames.empty() ? last_index + 1 : recent_frames.back().frame->header.first_index;
  }

  void visit_leaves(const LogStore& store, const LeafVisitor& visit_leaf) const {
    LogIndex index = first_index;
    const auto visit_frame = [&](const FrameHeader& header, const LeafList& leaves) {
      for (; index <= std::min(last_index, header.get_last_id().index); ++index) {
        visit_leaf(index, leaves.get_leaf(index - header.first_index));
      }
    };
    while (index < get_first_recent_index()) {
      for (const SharedFrame& frame :
           store.read_frames(index, std::min(scan_read_bytes, last_index - index + 1))) {
        if (index < get_first_recent_index()) visit_frame(frame->header, build_frame_leaves(*frame));
      }
    }
    for (auto frame = recent_frames.rbegin(); frame != recent_frames.rend(); ++frame) {
      visit_frame(frame->frame->header, *frame->leaves);
    }
  }
};

Error to_unavailable(const Error& error) {
  return {ErrorCode::unavailable, fmt::format("cannot read the ledger's history: {}", error.what())};
}

}  // namespace

ReceiptRange ReceiptLookup::prove_leaves(LogIndex first_index, LeafList leaves) {
  const SharedCertificate& certificate = context_.log->get_certificate();
  if (!certificate || context_.consensus.is_recovering()) {
    throw_error(ErrorCode::unavailable, "{} is recovering", format_replica_name(context_.get_self()));
  }
  if (first_index < context_.ledger.get_tree().get_base_size()) {
    throw_error(ErrorCode::unavailable, "index {} precedes this replica's snapshot", first_index);
  }
  MerkleProof proof = build_range_proof(context_.ledger.get_tree().get_node_reader(), first_index,
                                        leaves.size(), certificate->checkpoint.get_tree_size());
  context_.consensus.issue_receipts(first_index + leaves.size() - 1);
  return {first_index, std::move(leaves), std::move(proof), certificate};
}

void ReceiptLookup::read_receipts(LogIndex first_index, uint64_t count, Callback<ReceiptRange> callback) {
  if (first_index == 0) return callback(Error(ErrorCode::not_found, "the genesis entry has no receipt"));
  const LogStore& store = context_.log_writer->get_store();
  LeafScan scan(*context_.log, first_index, first_index + count - 1);
  const bool is_in_memory = scan.get_first_recent_index() <= first_index;
  const auto read_leaves = [&store, scan = std::move(scan)] {
    LeafList leaves;
    scan.visit_leaves(store, [&](LogIndex, ByteView leaf) { leaves.append_encoded(leaf); });
    return leaves;
  };
  if (is_in_memory) return callback(capture_error([&] { return prove_leaves(first_index, read_leaves()); }));

  context_.submit_job(Lane::history, [=, this]() -> Completion {
    return [=, this, leaves = capture_error(read_leaves)] {
      auto receipts = capture_error([&] {
        if (const auto* error = std::get_if<Error>(&leaves)) throw *error;
        ReceiptRange range = prove_leaves(first_index, std::get<LeafList>(leaves));
        verify_receipt_range(range);
        return range;
      });
      if (const auto* error = std::get_if<Error>(&receipts)) return callback(to_unavailable(*error));
      callback(std::move(receipts));
    };
  });
}

void ReceiptLookup::search_history(const ReferenceKey& key, Callback<std::vector<ReceiptRange>> callback) {
  if (context_.ledger.get_tree().get_base_size() > 1) {
    return callback(Error(ErrorCode::unavailable, "this replica's history starts at a snapshot"));
  }
  const Checkpoint checkpoint = context_.consensus.get_checkpoints().front();
  const LogStore& store = context_.log_writer->get_store();
  using Matches = std::vector<std::pair<LogIndex, LeafList>>;
  // The scan recomputes the root, so an edit of the log cannot hide a reference.
  const auto find_matches = [&store, key, checkpoint, scan = LeafScan(*context_.log, 1, checkpoint.id.index),
                             genesis = build_frontier(context_.ledger.get_tree().get_node_reader(), 1)] {
    Matches matches;
    MerkleTree tree(genesis);
    scan.visit_leaves(store, [&](LogIndex index, ByteView encoded) {
      tree.append_leaf_hash(hash_leaf(encoded));
      if (index % 4096 == 0) tree.prune_below(tree.get_size());
      const Leaf leaf = parse_leaf(encoded);
      const auto* body = std::get_if<TransferBody>(&leaf.body);
      if (body != nullptr && body->fields.reference == key.reference && body->fields.member == key.member) {
        matches.emplace_back(index, LeafList()).second.append_encoded(encoded);
      }
    });
    if (compute_root(tree.get_node_reader(), tree.get_size()) != checkpoint.root) {
      throw_error(ErrorCode::corrupt_data, "the stored log does not hash to the committed root");
    }
    return matches;
  };
  context_.submit_job(Lane::history, [this, find_matches, callback = std::move(callback)]() -> Completion {
    return [this, callback, matches = capture_error(find_matches)] {
      if (const auto* error = std::get_if<Error>(&matches)) return callback(to_unavailable(*error));
      callback(capture_error([&] {
        std::vector<ReceiptRange> receipts;
        for (const auto& [index, leaves] : std::get<Matches>(matches))
          receipts.push_back(prove_leaves(index, leaves));
        return receipts;
      }));
    };
  });
}

}  // namespace lemark
