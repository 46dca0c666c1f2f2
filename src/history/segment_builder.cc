#include "history/segment_builder.h"

#include <algorithm>

#include "api/reference.h"
#include "common/codec.h"
#include "history/payment_keys.h"

namespace lemark {
namespace {

constexpr size_t chunk_target_bytes = size_t{256} << 10;

Extent append_extent(ByteView content, Bytes& object) {
  ByteWriter(object).write_raw(content);
  return make_extent(object, object.size() - content.size(), object.size());
}

MerkleFrontier get_block_frontier(MerkleFrontier frontier) {
  frontier.tree_size >>= block_level;
  frontier.nodes.resize(std::popcount(frontier.tree_size));
  return frontier;
}

// Replicas of release 1.2.0 seal earlier frames too, and must get the same key table.
std::span<const EntryPayment> get_indexed_payments(const CommittedFrame& committed) {
  if (!committed.payments || committed.frame->version < format_version_4) return {};
  return *committed.payments;
}

}  // namespace

CommittedFrame make_committed_frame(SharedFrame frame, std::shared_ptr<const LeafList> leaves,
                                    const MerkleTree& tree) {
  const LogIndex first_index = frame->header.first_index;
  const uint64_t tree_size = first_index + leaves->size();
  CommittedFrame committed{
      std::move(frame), std::move(leaves), {}, build_frontier(tree.get_node_reader(), tree_size)};
  for (uint64_t block = first_index >> block_level; block < tree_size >> block_level; ++block) {
    committed.block_roots.push_back(tree.get_node(block_level, block));
  }
  return committed;
}

// The keys of a key import are not counted, since segment_bytes bounds them: no frame compresses that entry.
void SegmentSize::add_frame(const CommittedFrame& committed) {
  frame_bytes += committed.frame->encoded.size();
  for (const EntryPayment& payment : get_indexed_payments(committed))
    payment_key_count += payment.identity.fingerprints.size() + (payment.identity.message_key != 0 ? 1 : 0);
}

bool is_segment_end(const HistoryOptions& options, const Frame& frame, SegmentSize size) {
  const LogIndex end_index = frame.header.first_index + frame.header.entry_count;
  return size.frame_bytes >= options.segment_bytes ||
         size.payment_key_count >= options.segment_payment_key_count ||
         end_index / options.segment_entry_count != frame.header.first_index / options.segment_entry_count;
}

void append_to_chunks(const Frame& frame, std::vector<FrameChunk>& chunks) {
  if (chunks.empty() || chunks.back().extent.size >= chunk_target_bytes) {
    const Extent previous = chunks.empty() ? Extent{} : chunks.back().extent;
    chunks.push_back({.extent = {.offset = previous.offset + previous.size}});
  }
  chunks.back().add_frame(frame);
}

std::vector<SharedFrame> read_chunk_from_log(const LogStore& log, const FrameChunk& chunk) {
  std::vector<SharedFrame> frames;
  FrameChunk actual{.range = {0, chunk.range.first_index - 1}};
  while (actual.range.last_index < chunk.range.last_index) {
    // Each frame adds a u32 length to the extent, so this limit rarely reads a frame too many.
    const size_t remaining_bytes = chunk.extent.size - std::min(chunk.extent.size, actual.extent.size);
    for (SharedFrame& frame : log.read_frames(actual.range.last_index + 1, remaining_bytes / 2)) {
      if (frame->header.first_index > chunk.range.last_index) break;
      actual.add_frame(*frames.emplace_back(std::move(frame)));
    }
  }
  if (actual.extent.digest != chunk.extent.digest) {
    throw_error(ErrorCode::corrupt_data, "log frames from index {} do not match their digest",
                chunk.range.first_index);
  }
  return frames;
}

class SegmentBuilder::Reader final : public SegmentReader {
 public:
  Reader(IndexRange range, std::shared_ptr<const CommitCertificate> certificate,
         std::shared_ptr<const SegmentBuilder> builder, const LogStore& log)
      : SegmentReader(range, std::move(certificate)), builder_(std::move(builder)), log_(log) {}

  std::vector<uint64_t> find_key_entries(std::span<const SearchKey> keys) override {
    const std::lock_guard lock(builder_->mutex_);
    std::vector<uint64_t> matches;
    append_matching_entries(builder_->key_entries_, keys, key_value_mask, matches);
    return matches;
  }

 private:
  std::vector<SharedFrame> read_chunk(LogIndex index) override {
    std::unique_lock lock(builder_->mutex_);
    const FrameChunk chunk = find_chunk(builder_->chunks_, index);
    lock.unlock();
    try {
      return read_chunk_from_log(log_, chunk);
    } catch (const Error& error) {
      // Entries can commit before this replica has synced them.
      throw Error(ErrorCode::unavailable, error.what());
    }
  }

  std::optional<Digest> find_stored_node(unsigned level, uint64_t position) override {
    if (builder_->start_tree_.has_node(level, position))
      return builder_->start_tree_.get_node(level, position);
    const std::lock_guard lock(builder_->mutex_);
    if (level >= block_level && builder_->block_tree_.has_node(level - block_level, position)) {
      return builder_->block_tree_.get_node(level - block_level, position);
    }
    const Digest* node = find_tree_node(builder_->closing_nodes_, level, position);
    return node != nullptr ? std::optional(*node) : std::nullopt;
  }

  LeafList read_block(uint64_t block) override {
    std::unique_lock lock(builder_->mutex_);
    const uint64_t offset = block - (builder_->first_index_ >> block_level);
    const SharedBytes encoded = offset == builder_->blocks_.size() ? builder_->partial_block_.copy_block()
                                                                   : builder_->blocks_[offset];
    lock.unlock();
    return decode_leaf_block(encoded.get_view());
  }

  std::vector<uint16_t> find_key_blocks(SearchKey key, uint64_t min_block) override {
    const std::lock_guard lock(builder_->mutex_);
    std::vector<uint16_t> blocks;
    for (const std::vector<uint64_t>* entries : {&builder_->key_entries_, &builder_->member_entries_}) {
      const auto begin = std::ranges::partition_point(
          *entries, [&](uint64_t entry) { return (entry & key_value_mask) < min_block; });
      std::ranges::copy(find_key_values({begin, entries->end()}, key), std::back_inserter(blocks));
    }
    return blocks;
  }

  std::shared_ptr<const SegmentBuilder> builder_;
  const LogStore& log_;
};

SegmentBuilder::SegmentBuilder(const MerkleFrontier& start)
    : first_index_(start.tree_size),
      start_tree_(start),
      block_tree_(get_block_frontier(start)),
      end_frontier_(start) {}

void SegmentBuilder::append_frame(const CommittedFrame& committed) {
  const Frame& frame = *committed.frame;
  const LeafList& leaves = *committed.leaves;
  std::span<const EntryPayment> payments = get_indexed_payments(committed);
  const std::lock_guard lock(mutex_);
  LEMARK_CHECK(
      frame.header.first_index == end_frontier_.tree_size && leaves.size() == frame.header.entry_count,
      "frame at index {} with {} leaves does not continue a tree of size {}", frame.header.first_index,
      leaves.size(), end_frontier_.tree_size);
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    const LogIndex index = frame.header.first_index + offset;
    const auto add_key = [&](SearchKey key) { add_key_entry(key | blocks_.size()); };
    if (offset < frame.control_entries.size())
      std::ranges::for_each(list_import_keys(frame.control_entries[offset]), add_key);
    for (; !payments.empty() && payments.front().index == index; payments = payments.subspan(1))
      PaymentKeys(payments.front().member).visit_keys(payments.front().identity, add_key);
    index_leaf(index, leaves.get_leaf(offset), frame.version);
  }
  for (const Digest& root : committed.block_roots) block_tree_.append_leaf_hash(root);
  end_frontier_ = committed.end_frontier;
  append_to_chunks(frame, chunks_);
  size_.add_frame(committed);
}

void SegmentBuilder::index_leaf(LogIndex index, ByteView encoded_leaf, FormatVersion version) {
  const Leaf leaf = parse_leaf(encoded_leaf);
  if (const auto* transfer = std::get_if<TransferBody>(&leaf.body)) {
    const TransferFields& fields = transfer->fields;
    const uint64_t block = blocks_.size();
    created_at_.add_time(fields.created_at);
    const SearchKey reference_key =
        version < format_version_4 || is_normalized_reference(fields.reference)
            ? compute_reference_key(fields.member, fields.reference)
            : compute_reference_key(fields.member, normalize_reference(fields.reference));
    key_entries_.push_back(reference_key | block);
    add_key_entry(compute_account_key(fields.debtor_account, fields.currency) | block);
    add_key_entry(compute_account_key(fields.creditor_account, fields.currency) | block);
    add_member_entry(compute_member_key(fields.member) | block);
    add_member_entry(compute_member_key(get_account_owner(fields.creditor_account)) | block);
  }
  partial_block_.append_leaf(leaf);
  if ((index + 1) >> block_level == index >> block_level) return;
  blocks_.push_back(partial_block_.copy_block());
  partial_block_.reset_block();
}

// Drops most repeats of a busy account, message or member within one block. An unused slot equals the valid
// entry 0.
void SegmentBuilder::add_key_entry(uint64_t entry) {
  if (std::exchange(recent_key_entries_[entry >> 56], entry) != entry) key_entries_.push_back(entry);
}

void SegmentBuilder::add_member_entry(uint64_t entry) {
  uint64_t& recent_entry = recent_member_entries_[(entry >> 32) % recent_member_entries_.size()];
  if (std::exchange(recent_entry, entry) != entry || entry == 0) member_entries_.push_back(entry);
}

void SegmentBuilder::close_before(SegmentReader& successor) {
  const MerkleFrontier frontier = get_end_frontier();
  const NodeReader read_node = successor.get_node_reader();
  if (successor.get_range().first_index > frontier.tree_size ||
      build_frontier(read_node, frontier.tree_size).nodes != frontier.nodes) {
    throw_error(ErrorCode::bad_signature, "entries {} to {} do not hash to the certified tree", first_index_,
                frontier.tree_size - 1);
  }
  std::vector<TreeNode> nodes;
  append_covering_nodes(read_node, frontier.tree_size,
                        successor.get_certificate()->checkpoint.get_tree_size(), nodes);
  std::ranges::sort(nodes);
  const std::lock_guard lock(mutex_);
  closing_nodes_ = std::move(nodes);
  closing_certificate_ = successor.get_certificate();
}

void SegmentBuilder::close_at_anchor(const SegmentAnchor& anchor) {
  const MerkleTree tree(get_end_frontier());
  std::vector<TreeNode> nodes = anchor.nodes;
  append_covering_nodes(tree.get_node_reader(), 0, tree.get_size(), nodes);
  std::ranges::sort(nodes);
  const Checkpoint& checkpoint = anchor.certificate.checkpoint;
  if (checkpoint.get_tree_size() < tree.get_size() ||
      compute_root_from_nodes(nodes, checkpoint.get_tree_size()) != checkpoint.root) {
    throw_error(ErrorCode::bad_signature, "entries {} to {} do not hash to the certificate of their anchor",
                first_index_, tree.get_size() - 1);
  }
  const std::lock_guard lock(mutex_);
  closing_nodes_ = anchor.nodes;
  closing_certificate_ = std::make_shared<const CommitCertificate>(anchor.certificate);
}

// A closed segment no longer changes, so encoding takes no lock.
EncodedSegment SegmentBuilder::encode_segment(bool has_member_index) const {
  LEMARK_CHECK(closing_certificate_ != nullptr, "segment {} is not closed", first_index_);
  EncodedSegment segment{{.range = get_range(),
                          .created_at = created_at_,
                          .certificate = *closing_certificate_,
                          .nodes = collect_nodes(),
                          .chunks = chunks_}};
  size_t block_bytes = 0;
  for (const SharedBytes& block : blocks_) block_bytes += block.size() + 2 * sizeof(BlockRecord);
  std::vector<uint64_t> entries;
  if (has_member_index) {
    entries = list_member_index_markers();
    entries.insert(entries.end(), member_entries_.begin(), member_entries_.end());
  }
  entries.insert(entries.end(), key_entries_.begin(), key_entries_.end());
  segment.index_object.reserve(block_bytes + entries.size() * sizeof(uint64_t));
  encode_blocks(segment);
  append_key_table(entries, segment);
  segment.manifest.frames_object = {0, chunks_.back().extent.offset + chunks_.back().extent.size,
                                    compute_sha256({encode_fields(chunks_)})};
  return segment;
}

void SegmentBuilder::encode_blocks(EncodedSegment& segment) const {
  const uint64_t first_block = first_index_ >> block_level;
  const uint64_t last_block = segment.manifest.range.last_index >> block_level;
  std::vector<BlockRecord> page;
  Bytes& object = segment.index_object;
  std::vector<size_t> offsets = {object.size()};
  for (uint64_t block = first_block; block <= last_block; ++block) {
    const bool is_partial = block - first_block == blocks_.size();
    const SharedBytes encoded = is_partial ? partial_block_.copy_block() : blocks_[block - first_block];
    const bool has_root = !is_partial && block << block_level >= first_index_;
    ByteWriter(object).write_raw(encoded.get_view());
    offsets.push_back(object.size());
    page.push_back({{}, has_root ? block_tree_.get_node(0, block) : Digest{}});
    if (block == last_block || (block + 1) % (1U << (page_level - block_level)) == 0) {
      const std::vector<Extent> extents = make_extents(object, offsets);
      for (size_t index = 0; index < page.size(); ++index) page[index].extent = extents[index];
      segment.manifest.pages.push_back(append_extent(encode_fields(page), object));
      page.clear();
      offsets = {object.size()};
    }
  }
}

std::vector<TreeNode> SegmentBuilder::collect_nodes() const {
  std::vector<TreeNode> nodes = closing_nodes_;
  const uint64_t tree_size = end_frontier_.tree_size;
  append_covering_nodes(start_tree_.get_node_reader(), 0, first_index_, nodes);
  append_covering_nodes(MerkleTree(end_frontier_).get_node_reader(), 0, tree_size, nodes);
  for (uint8_t level = page_level; tree_size >> level > 0; ++level) {
    for (uint64_t position = first_index_ >> level; position < tree_size >> level; ++position) {
      nodes.push_back({level, position, block_tree_.get_node(level - block_level, position)});
    }
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

IndexRange SegmentBuilder::get_range() const {
  const std::lock_guard lock(mutex_);
  return {first_index_, end_frontier_.tree_size - 1};
}

TimeRange SegmentBuilder::get_created_at_range() const {
  const std::lock_guard lock(mutex_);
  return created_at_;
}

SegmentSize SegmentBuilder::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

MerkleFrontier SegmentBuilder::get_end_frontier() const {
  const std::lock_guard lock(mutex_);
  return end_frontier_;
}

std::unique_ptr<SegmentReader> SegmentBuilder::open_reader(
    std::shared_ptr<const CommitCertificate> certificate, const LogStore& log) const {
  const std::lock_guard lock(mutex_);
  if (closing_certificate_) certificate = closing_certificate_;
  const IndexRange range{first_index_,
                         std::min(end_frontier_.tree_size - 1, certificate->checkpoint.id.index)};
  return std::make_unique<Reader>(range, std::move(certificate), shared_from_this(), log);
}

}  // namespace lemark
