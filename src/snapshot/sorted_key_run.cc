#include "snapshot/sorted_key_run.h"

#include "common/text.h"
#include "crypto/parallel_hash.h"
#include "io/checksum.h"
#include "io/unreadable_blocks.h"
#include "snapshot/key_page.h"

namespace lemark {
namespace {

struct PageLink {
  PermanentKey first_key;
  std::array<uint8_t, 20> digest{};  // A prefix of the page's SHA-256.

  static auto tie_fields(auto& self) { return std::tie(self.first_key, self.digest); }
};
constexpr size_t page_link_bytes = 32;
constexpr size_t index_page_link_count = key_page_bytes / page_link_bytes;

size_t count_index_pages(const KeyPiece& piece) {
  return (piece.key_page_count + index_page_link_count - 1) / index_page_link_count;
}

uint64_t get_summary_offset(const KeyPiece& piece) {
  return (piece.key_page_count + count_index_pages(piece)) * key_page_bytes;
}

// Both kinds of page start with their first key.
Bytes compute_page_links(ByteView pages) {
  std::vector<ByteView> views;
  for (; !pages.empty(); pages = pages.subspan(key_page_bytes)) views.push_back(pages.first(key_page_bytes));
  std::vector<Digest> digests(views.size());
  compute_each_sha256(views, digests);
  Bytes links;
  for (size_t index = 0; index < views.size(); ++index) {
    PageLink link{ByteReader(views[index]).read_value<PermanentKey>()};
    ByteReader(digests[index]).read_fields(link.digest);
    ByteWriter(links).write_fields(link);
  }
  return links;
}

ByteView slice_links(ByteView links, size_t first_index, size_t count) {
  return links.subspan(first_index * page_link_bytes, count * page_link_bytes);
}

// Returns the index of the last link whose first key is at most `key`, or 0.
size_t locate_link(ByteView links, const PermanentKey& key) {
  size_t begin = 0;
  for (size_t end = links.size() / page_link_bytes; begin + 1 < end;) {
    const size_t middle = (begin + end) / 2;
    (ByteReader(slice_links(links, middle, 1)).read_value<PermanentKey>() <= key ? begin : end) = middle;
  }
  return begin;
}

void verify_page_links(ByteView actual_links, ByteView expected_links, size_t first_page) {
  if (!std::ranges::equal(actual_links, expected_links))
    throw_error(ErrorCode::corrupt_data, "a page at or after {} does not match its digest", first_page);
}

// Reads one page for each of `links`.
Bytes read_linked_pages(const File& file, size_t first_page, ByteView links) {
  Bytes pages = read_range_around_damage(file, first_page * key_page_bytes,
                                         links.size() / page_link_bytes * key_page_bytes);
  verify_page_links(compute_page_links(pages), links, first_page);
  return pages;
}

// The next page that a probe reads.
struct PageCursor {
  std::shared_ptr<const File> file;
  size_t page_index = 0;
  std::array<uint8_t, page_link_bytes> link{};

  // `links` are those of the pages from `first_page` on.
  void follow_link(ByteView links, size_t first_page, const PermanentKey& key, bool should_prefetch) {
    const size_t link_index = locate_link(links, key);
    page_index = first_page + link_index;
    std::ranges::copy(slice_links(links, link_index, 1), link.begin());
    if (should_prefetch) file->prefetch_range(page_index * key_page_bytes, key_page_bytes);
  }
};

}  // namespace

SortedKeyRun::SortedKeyRun(const PieceStore& pieces, std::span<const PermanentKey> keys,
                           size_t filter_block_key_count)
    : pieces_(pieces) {
  Bytes content;
  content.reserve(keys.size_bytes() + 3 * key_page_bytes);
  for (auto remaining = keys; !remaining.empty(); ++piece_.key_page_count)
    remaining = remaining.subspan(append_key_page(remaining, content));
  const size_t index_offset = content.size();
  ByteWriter(content).write_raw(compute_page_links(content));
  content.resize(get_summary_offset(piece_));
  ByteWriter(content).write_raw(compute_page_links(ByteView(content).subspan(index_offset)));
  if (filter_block_key_count > 0) KeyFilter::append_filter(keys, filter_block_key_count, content);
  const ByteView summary = ByteView(content).subspan(get_summary_offset(piece_));
  piece_.summary_digest = compute_piece_id(summary).digest;
  piece_.id = pieces.write_piece(content);
  adopt_summary(summary);
}

uint64_t SortedKeyRun::get_summary_bytes() const { return piece_.id.size - get_summary_offset(piece_); }

auto SortedKeyRun::detect_damage(const auto& read_piece) const {
  try {
    return read_piece();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    pieces_.mark_damaged(piece_.id);
    throw_error(ErrorCode::corrupt_data, "snapshot piece {}: {}", to_hex(piece_.id.digest), error.what());
  }
}

void SortedKeyRun::read_summary() const {
  const std::lock_guard lock(load_mutex_);
  if (is_loaded_) return;
  detect_damage([&] {
    const Bytes summary = read_range_around_damage(*pieces_.open_piece(piece_.id), get_summary_offset(piece_),
                                                   get_summary_bytes());
    if (compute_piece_id(summary).digest != piece_.summary_digest)
      throw_error(ErrorCode::corrupt_data, "the summary does not match its digest");
    adopt_summary(summary);
  });
}

void SortedKeyRun::adopt_summary(ByteView summary) const {
  ByteReader reader(summary);
  root_links_ = to_bytes(reader.read_raw(count_index_pages(piece_) * page_link_bytes));
  root_checksum_ = compute_checksum(root_links_);
  filter_ = KeyFilter(reader.get_remaining());
  is_loaded_ = true;
}

ByteView SortedKeyRun::load_root_links() const {
  load_filter();
  require_intact(compute_checksum(root_links_) == root_checksum_, "an index of the permanent keys");
  return root_links_;
}

std::vector<PermanentKey> SortedKeyRun::read_keys(const PermanentKey& first_key,
                                                  const PermanentKey& limit) const {
  const ByteView root_links = load_root_links();
  const Bytes pages = detect_damage([&] {
    const auto file = pieces_.open_piece(piece_.id);
    const Bytes index_pages = read_linked_pages(*file, piece_.key_page_count, root_links);
    const ByteView links = slice_links(index_pages, 0, piece_.key_page_count);
    const size_t first_page = locate_link(links, first_key);
    const size_t end_page = std::min<size_t>(locate_link(links, limit) + 2, piece_.key_page_count);
    return read_linked_pages(*file, first_page, slice_links(links, first_page, end_page - first_page));
  });
  constexpr size_t min_typical_key_bytes = 7;
  std::vector<PermanentKey> keys;
  keys.reserve(pages.size() / min_typical_key_bytes);
  for (size_t offset = 0; offset < pages.size(); offset += key_page_bytes)
    decode_key_page(ByteView(pages).subspan(offset, key_page_bytes), keys);
  if (const auto last = std::ranges::lower_bound(keys, limit); last != keys.end())
    keys.erase(last + 1, keys.end());
  keys.erase(keys.begin(), std::ranges::lower_bound(keys, first_key));
  return keys;
}

void SortedKeyRun::find_keys(std::span<const Probe> probes, std::vector<PermanentKey>& output) {
  const bool should_prefetch = probes.size() > 1;
  std::vector<PageCursor> cursors(probes.size());
  const auto visit_probes = [&](const auto& visit_probe) {
    for (size_t index = 0; index < probes.size(); ++index) {
      const SortedKeyRun& run = *probes[index].run;
      run.detect_damage([&] { visit_probe(index, run, cursors[index]); });
    }
  };
  Bytes pages(probes.size() * key_page_bytes);
  const auto get_page = [&](size_t index) {
    return std::span(pages).subspan(index * key_page_bytes, key_page_bytes);
  };
  // Every probe has requested its page before any waits for one, and the pages are hashed in parallel.
  const auto read_pages = [&] {
    visit_probes([&](size_t index, const SortedKeyRun& /*run*/, const PageCursor& cursor) {
      read_around_damage(*cursor.file, cursor.page_index * key_page_bytes, get_page(index));
    });
    const Bytes links = compute_page_links(pages);
    visit_probes([&](size_t index, const SortedKeyRun& /*run*/, const PageCursor& cursor) {
      verify_page_links(slice_links(links, index, 1), cursor.link, cursor.page_index);
    });
  };

  visit_probes([&](size_t index, const SortedKeyRun& run, PageCursor& cursor) {
    cursor.file = run.pieces_.open_piece(run.piece_.id);
    cursor.follow_link(run.load_root_links(), run.piece_.key_page_count, probes[index].key, should_prefetch);
  });
  read_pages();
  visit_probes([&](size_t index, const SortedKeyRun& run, PageCursor& cursor) {
    const size_t first_page = (cursor.page_index - run.piece_.key_page_count) * index_page_link_count;
    const size_t link_count = std::min(index_page_link_count, run.piece_.key_page_count - first_page);
    cursor.follow_link(slice_links(get_page(index), 0, link_count), first_page, probes[index].key,
                       should_prefetch);
  });
  read_pages();
  for (size_t index = 0; index < probes.size(); ++index) {
    if (has_key_in_page(get_page(index), probes[index].key)) output.push_back(probes[index].key);
  }
}

}  // namespace lemark
