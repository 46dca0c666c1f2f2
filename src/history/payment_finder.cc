#include "history/payment_finder.h"

#include "common/sort_unique.h"
#include "history/key_search.h"
#include "history/payment_keys.h"

namespace lemark {
namespace {

// Stands for the stored fingerprints that collide with one of a query.
struct FingerprintProbe {
  SearchKey key = 0;             // It also states whether they are weak, and whether they are flagged.
  SearchKey message_filter = 0;  // The key of `message_key`, or 0.
  ShortDigest value = 0;
  ShortDigest message_key = 0;  // 0 accepts any message.

  auto operator<=>(const FingerprintProbe&) const = default;
};

// Evaluates a query on the keys of a block, which are hashes, and then exactly on the block's identities.
class PaymentMatcher {
 public:
  explicit PaymentMatcher(const PaymentQuery& query) : member_(query.member), keys_(query.member) {
    for (const SearchedPayment& payment : query.payments) {
      for (const Fingerprint& fingerprint : payment.identity.fingerprints) {
        add_probes(payment, fingerprint.value, /*is_weak=*/false);
        if (!fingerprint.is_weak) add_probes(payment, fingerprint.value, /*is_weak=*/true);
      }
    }
    sort_unique(probes_);
  }

  std::vector<SearchKey> list_keys() const {
    std::vector<SearchKey> keys;
    for (const FingerprintProbe& probe : probes_) {
      keys.push_back(probe.key);
      if (probe.message_filter != 0) keys.push_back(probe.message_filter);
    }
    return keys;
  }

  // Returns, in increasing order, the blocks in which the sorted `hits` have all keys of some probe.
  std::vector<uint64_t> select_blocks(const std::vector<KeyHit>& hits) const {
    std::vector<uint64_t> blocks;
    for (const KeyHit& hit : hits) {
      if (!blocks.empty() && blocks.back() == hit.block) continue;
      const auto passes_filter = [&](const FingerprintProbe& probe) {
        return probe.message_filter == 0 ||
               std::ranges::binary_search(hits, KeyHit{hit.block, probe.message_filter});
      };
      if (std::any_of(std::ranges::lower_bound(probes_, hit.key, {}, &FingerprintProbe::key),
                      std::ranges::upper_bound(probes_, hit.key, {}, &FingerprintProbe::key), passes_filter))
        blocks.push_back(hit.block);
    }
    return blocks;
  }

  bool is_match(const EntryPayment& payment) const {
    const PaymentIdentity& identity = payment.identity;
    return payment.member == member_ &&
           std::ranges::any_of(identity.fingerprints, [&](const Fingerprint& stored) {
             const SearchKey key =
                 keys_.compute_fingerprint_key(stored.value, stored.is_weak, identity.is_flagged);
             return std::ranges::binary_search(probes_, create_probe(key, stored.value, 0)) ||
                    std::ranges::binary_search(probes_,
                                               create_probe(key, stored.value, identity.message_key));
           });
  }

 private:
  FingerprintProbe create_probe(SearchKey key, ShortDigest value, ShortDigest message_key) const {
    return {key, message_key != 0 ? keys_.compute_message_key(message_key) : 0, value, message_key};
  }

  void add_probes(const SearchedPayment& payment, ShortDigest value, bool is_weak) {
    probes_.push_back(
        create_probe(keys_.compute_fingerprint_key(value, is_weak, /*is_flagged=*/true), value, 0));
    const ShortDigest message_key = payment.same_message_or_flagged ? payment.identity.message_key : 0;
    if (payment.same_message_or_flagged && message_key == 0) return;
    probes_.push_back(create_probe(keys_.compute_fingerprint_key(value, is_weak, /*is_flagged=*/false), value,
                                   message_key));
  }

  const std::string_view member_;
  const PaymentKeys keys_;
  std::vector<FingerprintProbe> probes_;  // Sorted.
};

// Like search_keys, but it also finds `keys` in the key imports.
std::vector<KeyHit> search_payment_keys(const History& history, std::string_view member,
                                        std::vector<SearchKey> keys, IndexRange range) {
  const SearchKey import_key = PaymentKeys(member).compute_import_key();
  keys.push_back(import_key);
  std::vector<KeyHit> hits = search_keys(history, keys, range);
  IndexRange imports{UINT64_MAX, 0};
  for (const auto& [block, key] : hits) {
    if (key == import_key)
      imports = {std::min(imports.first_index, block << block_level), ((block + 1) << block_level) - 1};
  }
  std::ranges::transform(keys, keys.begin(), to_imported_key);
  for (const auto& [block, key] : search_keys(history, std::move(keys), intersect_ranges(imports, range)))
    hits.push_back({block, key | tree_key_flag});
  sort_unique(hits);
  return hits;
}

// Returns the payments that are indexed at the entries of `frame` in `range`.
std::vector<EntryPayment> list_indexed_payments(const Frame& frame, IndexRange range) {
  if (frame.version < format_version_4) return {};
  std::vector<EntryPayment> payments = list_entry_payments(frame, decompress_batches(frame.batches));
  std::erase_if(payments, [&](const EntryPayment& payment) { return !range.contains_index(payment.index); });
  for (size_t offset = 0; offset < frame.control_entries.size(); ++offset) {
    if (range.contains_index(frame.header.first_index + offset))
      std::ranges::move(list_imported_payments(frame.control_entries[offset]), std::back_inserter(payments));
  }
  return payments;
}

}  // namespace

PaymentPage find_payment_page(const History& history, const PaymentQuery& query, LogIndex last_index,
                              const PaymentPageLimits& limits) {
  const PaymentMatcher matcher(query);
  const IndexRange range{std::max<LogIndex>(query.first_index, 1), last_index};
  const std::vector<uint64_t> blocks =
      matcher.select_blocks(search_payment_keys(history, query.member, matcher.list_keys(), range));
  PaymentPage page{.last_index = last_index};
  size_t decoded_entry_count = 0;
  LogIndex next_index = range.first_index;
  for (auto block = blocks.begin(); block != blocks.end() && next_index <= page.last_index;) {
    for (const SharedFrame& frame : history.read_frames(std::max(next_index, *block << block_level))) {
      if (block == blocks.end() || frame->header.first_index > page.last_index) break;
      next_index = frame->header.get_last_id().index + 1;
      if (next_index <= *block << block_level) continue;
      block = std::lower_bound(block, blocks.end(), next_index >> block_level);
      for (const EntryPayment& payment : list_indexed_payments(*frame, range)) {
        if (matcher.is_match(payment))
          page.candidates.push_back({payment.index, payment.identity, payment.is_marker});
      }
      decoded_entry_count += frame->header.entry_count;
      if (page.candidates.size() >= limits.candidate_count ||
          decoded_entry_count >= limits.decoded_entry_count)
        page.last_index = std::min(last_index, next_index - 1);
    }
  }
  std::ranges::stable_sort(page.candidates, {}, &PaymentCandidate::index);
  page.candidates.erase(std::unique(page.candidates.begin(), page.candidates.end()), page.candidates.end());
  return page;
}

}  // namespace lemark
