#include "history/key_run.h"

#include <cmath>

#include "common/varint.h"

namespace lemark {
namespace {

constexpr uint8_t file_version = 1;
constexpr size_t page_bytes = 256;
// The low bits of a reference key are constant.
constexpr unsigned hash_shift = 17;
constexpr unsigned hash_bit_count = 64 - hash_shift;
constexpr size_t max_varint_bytes = (hash_bit_count + 6) / 7;
constexpr double load_factor = 0.85;
constexpr uint64_t max_probed_page_count = 64;

struct Page {
  uint64_t mac = 0;
  uint8_t has_overflow = 0;  // The next page can hold keys whose home is this page or an earlier one.
  uint8_t delta_bytes = 0;
  std::array<uint8_t, page_bytes - 10> deltas{};
};
static_assert(sizeof(Page) == page_bytes);

std::span<uint8_t> get_page_bytes(std::span<Page> pages) {
  return {reinterpret_cast<uint8_t*>(pages.data()), pages.size_bytes()};
}

uint64_t compute_page_mac(const ShortHashKey& page_key, Page page, uint64_t page_number) {
  page.mac = page_number;
  return compute_short_hash(page_key, get_page_bytes({&page, 1}));
}

void read_pages(const File& file, const ShortHashKey& page_key, uint64_t first_page, std::span<Page> pages) {
  file.read_at(first_page * page_bytes, get_page_bytes(pages));
  for (size_t offset = 0; offset < pages.size(); ++offset) {
    if (pages[offset].mac != compute_page_mac(page_key, pages[offset], first_page + offset))
      throw_error(ErrorCode::corrupt_data, "page {} of a key run has a wrong MAC", first_page + offset);
  }
}

ShortHashKey derive_page_key(const Digest& mac_key, ByteView context) {
  const Digest digest = compute_sha256({to_byte_view("lemark/key-run"), mac_key, context});
  ShortHashKey page_key{};
  std::copy_n(digest.begin(), page_key.size(), page_key.begin());
  return page_key;
}

// The differences between adjacent keys are exponentially distributed.
uint64_t compute_home_page_count(uint64_t key_count) {
  double bytes_per_key = 1;
  for (int bit_count = 7; bit_count < int{hash_bit_count}; bit_count += 7)
    bytes_per_key += std::exp(-std::ldexp(key_count, bit_count - int{hash_bit_count}));
  constexpr double usable_bytes = (sizeof(Page::deltas) - max_varint_bytes) * load_factor;
  return static_cast<uint64_t>(static_cast<double>(key_count) * bytes_per_key / usable_bytes) + 1;
}

uint64_t get_home_page(uint64_t hash, uint64_t home_page_count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(hash) * home_page_count >> hash_bit_count);
}

}  // namespace

// The last page holds the summary instead of keys.
KeyRun::KeyRun(std::shared_ptr<const File> file, const Digest& mac_key)
    : file_(std::move(file)), page_count_(std::max<uint64_t>(file_->get_size() / page_bytes, 1) - 1) {
  Page trailer;
  read_pages(*file_, derive_page_key(mac_key, encode_fields(file_version)), page_count_, {&trailer, 1});
  ByteReader reader(trailer.deltas);
  summary_ = reader.read_value<KeyRunSummary>();
  home_page_count_ = reader.read_value<uint64_t>();
  page_key_ = derive_page_key(mac_key, encode_fields(summary_, home_page_count_));
}

bool KeyRun::may_have_key(SearchKey key) const {
  const uint64_t hash = key >> hash_shift;
  const uint64_t home_page = get_home_page(hash, home_page_count_);
  for (uint64_t page_number = home_page; page_number < home_page + max_probed_page_count; ++page_number) {
    Page page;
    read_pages(*file_, page_key_, page_number, {&page, 1});
    ByteReader reader(ByteView(page.deltas).first(page.delta_bytes));
    for (uint64_t stored_hash = 0; !reader.get_remaining().empty();) {
      stored_hash += read_varint(reader);
      if (stored_hash >= hash) return stored_hash == hash;
    }
    if (page.has_overflow == 0) return false;
  }
  return true;
}

void KeyRun::read_keys(uint64_t first_page, uint64_t max_count, std::vector<SearchKey>& keys) const {
  std::vector<Page> pages(std::min(max_count, page_count_ - first_page));
  read_pages(*file_, page_key_, first_page, pages);
  for (const Page& page : pages) {
    ByteReader reader(ByteView(page.deltas).first(page.delta_bytes));
    for (uint64_t hash = 0; !reader.get_remaining().empty();) {
      hash += read_varint(reader);
      keys.push_back(hash << hash_shift);
    }
  }
}

KeyRunWriter::KeyRunWriter(std::shared_ptr<File> file, const Digest& mac_key, const KeyRunSummary& summary)
    : file_(std::move(file)),
      mac_key_(mac_key),
      summary_(summary),
      home_page_count_(compute_home_page_count(summary.key_count)),
      page_key_(derive_page_key(mac_key, encode_fields(summary_, home_page_count_))) {}

void KeyRunWriter::append_key(SearchKey key) {
  const uint64_t hash = key >> hash_shift;
  if (hash == last_hash_) return;
  const uint64_t home_page = get_home_page(hash, home_page_count_);
  while (page_count_ < home_page) close_page(false);
  if (deltas_.size() + max_varint_bytes > sizeof(Page::deltas)) close_page(true);
  append_varint(deltas_.empty() ? hash : hash - last_hash_.value_or(0), deltas_);
  last_hash_ = hash;
}

void KeyRunWriter::close_page(bool has_overflow) {
  Page page{0, static_cast<uint8_t>(has_overflow), static_cast<uint8_t>(deltas_.size())};
  std::ranges::copy(deltas_, page.deltas.begin());
  page.mac = compute_page_mac(page_key_, page, page_count_++);
  ByteWriter(unwritten_pages_).write_raw(get_page_bytes({&page, 1}));
  deltas_.clear();
}

void KeyRunWriter::flush_pages() {
  file_->write_at(file_size_, unwritten_pages_);
  file_->sync_data();
  file_size_ += unwritten_pages_.size();
  unwritten_pages_ = {};
}

void KeyRunWriter::finish_file() {
  while (page_count_ < home_page_count_ || !deltas_.empty()) close_page(false);
  page_key_ = derive_page_key(mac_key_, encode_fields(file_version));
  deltas_ = encode_fields(summary_, home_page_count_);
  close_page(false);
  flush_pages();
}

}  // namespace lemark
