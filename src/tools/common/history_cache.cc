#include "tools/common/history_cache.h"

#include <sys/stat.h>

#include <mutex>

#include "common/codec.h"
#include "common/file.h"
#include "receipt/receipt.h"
#include "receipt/shortcut.h"

namespace lemark {
namespace {

// The coarsest file times have this resolution.
constexpr auto min_stamp_age = std::chrono::seconds(2);
constexpr size_t max_history_cache_bytes = size_t{1} << 30;
// Indexing every offset of a link would take longer than verifying it.
constexpr size_t link_delta_stride = 61;

uint64_t to_nanoseconds(const timespec& time) { return time.tv_sec * uint64_t{1'000'000'000} + time.tv_nsec; }

}  // namespace

std::optional<FileStamp> read_file_stamp(const std::filesystem::path& path) {
  const auto max_change_time = std::chrono::system_clock::now().time_since_epoch() - min_stamp_age;
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return errno == ENOENT ? std::optional(FileStamp{}) : std::nullopt;
  if (!S_ISREG(status.st_mode) || std::chrono::nanoseconds(to_nanoseconds(status.st_ctim)) > max_change_time)
    return std::nullopt;
  return FileStamp{status.st_ino, static_cast<uint64_t>(status.st_size), to_nanoseconds(status.st_mtim),
                   to_nanoseconds(status.st_ctim)};
}

// Keeps the content of the last link that it has expanded, so that ascending numbers cost one delta each.
class HistoryCache::LinkExpander {
 public:
  explicit LinkExpander(std::shared_ptr<const Content> content) : content_(std::move(content)) {}

  Bytes expand_link(uint64_t number) {
    if (number == content_->links.size()) return content_->latest_link;
    const std::lock_guard lock(mutex_);
    if (number < expanded_number_) expanded_number_ = 0;
    for (; expanded_number_ < number; ++expanded_number_) {
      const auto parts = decode_value<std::vector<DeltaPart>>(content_->links[expanded_number_].parts);
      expanded_content_ = apply_delta(expanded_content_, parts, max_receipt_bytes);
    }
    const LinkDelta& delta = content_->links[number - 1];
    return to_bytes(to_byte_view(join_link({delta.prefix, expanded_content_, delta.suffix})));
  }

 private:
  const std::shared_ptr<const Content> content_;
  std::mutex mutex_;  // Guards the next two.
  uint64_t expanded_number_ = 0;
  Bytes expanded_content_;  // The first delta copies nothing from it.
};

HistoryCache::HistoryCache(std::filesystem::path path, const Configuration& genesis, const SigningKey& key)
    : path_(std::move(path)),
      key_(key),
      genesis_digest_(compute_configuration_digest(genesis)),
      history_(genesis) {
  describe_failure([this] { content_ = read_content(); });
  const auto expander = std::make_shared<LinkExpander>(content_);
  for (uint64_t number = 1; number <= content_->links.size(); ++number) {
    history_.append_verified_link(content_->links[number - 1].summary,
                                  [expander, number] { return expander->expand_link(number); });
  }
}

Bytes HistoryCache::encode_signed_message(ByteView encoded_content) const {
  return encode_fields(std::string_view("lemark/history-cache/v1"), genesis_digest_,
                       compute_sha256({encoded_content}));
}

std::shared_ptr<const HistoryCache::Content> HistoryCache::read_content() const {
  if (std::error_code error; !std::filesystem::is_regular_file(path_, error))
    throw_error(ErrorCode::not_found, "{} is not a regular file", path_.string());
  const std::string file_text = read_text_file(path_, max_history_cache_bytes);
  ByteReader reader(to_byte_view(file_text));
  const auto signature = reader.read_value<Signature>();
  if (!is_signature_valid(key_.get_public_key(), encode_signed_message(reader.get_remaining()), signature))
    throw_error(ErrorCode::bad_signature, "the party's key has not signed {}", path_.string());
  return std::make_shared<Content>(decode_value<Content>(reader.get_remaining()));
}

void HistoryCache::save_history(const ConfigurationHistory& history, const Sources& sources) const {
  const uint64_t latest_number = history.get_latest().number;
  const uint64_t kept_count = history.count_shared_links(history_);
  Content content{sources, content_->links, to_bytes(to_byte_view(history.get_link(latest_number)))};
  content.links.resize(kept_count);
  Bytes previous_content = kept_count > 0 ? split_link(history.get_link(kept_count)).content : Bytes();
  for (uint64_t number = kept_count + 1; number <= latest_number; ++number) {
    SplitLink link = split_link(history.get_link(number));
    content.links.push_back({history.get_link_summary(number), to_bytes(link.prefix),
                             encode_fields(compute_delta(previous_content, link.content, link_delta_stride)),
                             to_bytes(link.suffix)});
    previous_content = std::move(link.content);
  }
  const Bytes encoded_content = encode_fields(content);
  Bytes file_content = encode_fields(key_.sign_message(encode_signed_message(encoded_content)));
  ByteWriter(file_content).write_raw(encoded_content);
  replace_file(path_, to_string_view(file_content));
}

}  // namespace lemark
