#pragma once

#include "receipt/byte_delta.h"
#include "receipt/configuration_history.h"

namespace lemark {

// Changes whenever a file is written or replaced. All fields are 0 for a missing file.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  uint64_t modification_time_ns = 0;
  uint64_t change_time_ns = 0;

  bool operator==(const FileStamp&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.inode, self.size, self.modification_time_ns, self.change_time_ns);
  }
};

// Returns nothing if a further write could leave the stamp unchanged, as for a pipe or a file just written.
std::optional<FileStamp> read_file_stamp(const std::filesystem::path& path);

// Each link holds a whole configuration, so verifying a history costs its changes times its members. This
// file keeps the result: each link as its difference from the one before, which is expanded only when used.
// The party's own key signs the file, so whoever can write its directory can only cause a new verification.
class HistoryCache {
 public:
  // The stamps that the files which supplied the history had before they were read.
  struct Sources {
    std::optional<FileStamp> history_file;
    std::optional<FileStamp> fetched_links_file;

    static auto tie_fields(auto& self) { return std::tie(self.history_file, self.fetched_links_file); }
  };

  // A file that is missing, damaged, of another genesis or not signed by `key` counts as empty.
  HistoryCache(std::filesystem::path path, const Configuration& genesis, const SigningKey& key);

  // Only genesis if the cache is empty.
  const ConfigurationHistory& get_history() const { return history_; }
  const Sources& get_sources() const { return content_->sources; }
  // `history` must be verified, and have a link. Throws an Error if signing or writing fails.
  void save_history(const ConfigurationHistory& history, const Sources& sources) const;

 private:
  struct LinkDelta {
    ConfigurationHistory::LinkSummary summary;
    Bytes prefix;
    Bytes parts;  // The encoded DeltaParts that lead from the previous link's content to this one's.
    Bytes suffix;

    static auto tie_fields(auto& self) {
      return std::tie(self.summary, self.prefix, self.parts, self.suffix);
    }
  };
  struct Content {
    Sources sources;
    std::vector<LinkDelta> links;
    Bytes latest_link;

    static auto tie_fields(auto& self) { return std::tie(self.sources, self.links, self.latest_link); }
  };
  class LinkExpander;

  Bytes encode_signed_message(ByteView encoded_content) const;
  std::shared_ptr<const Content> read_content() const;

  std::filesystem::path path_;
  SigningKey key_;
  Digest genesis_digest_;
  std::shared_ptr<const Content> content_ = std::make_shared<Content>();
  ConfigurationHistory history_;
};

}  // namespace lemark
