#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "io/file_system.h"

namespace lemark {

// An untrusted store of named objects, which replicas may share. A name is "<directory>/<file>", of
// letters, digits, '-' and '.'. Methods are thread-safe and may block. They throw Error(not_found) if
// the object is absent, and another Error if the archive cannot be reached or refuses the call.
class Archive {
 public:
  virtual ~Archive() = default;

  // The URL or path, without credentials.
  virtual std::string get_location() const = 0;
  // Creates or replaces the object, atomically and durably.
  virtual void write_object(const std::string& name, ByteView content) = 0;
  // Returns fewer than `max_bytes` only if the object ends before offset + max_bytes.
  virtual Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) = 0;
  // Like read_range, for a caller that has another copy: returns nothing instead of waiting for long.
  virtual std::optional<Bytes> try_read_range(const std::string& name, uint64_t offset, size_t max_bytes) {
    return read_range(name, offset, max_bytes);
  }
  // Like read_range from offset 0, but returns only durable bytes, and bypasses caches where it can.
  // Throws Error(unavailable) if the storage is going to delete the object.
  virtual Bytes read_back_object(const std::string& name, size_t max_bytes) = 0;
  // Returns the names of the objects in `directory`.
  virtual std::vector<std::string> list_objects(const std::string& directory) = 0;
  // True from a call's timeout until the next response. It does not block.
  virtual bool is_stalled() const { return false; }

  // Between two calls of this method, write_object, read_back_object and read_object_identity all reach one
  // volume, or throw Error(unavailable). It does not block.
  virtual void reset_volume_binding() {}
  // Returns a value without white space that differs for a copy of the object, or "" if the storage has none.
  // It fails like read_back_object.
  virtual std::string read_object_identity(const std::string& name) {
    read_back_object(name, 1);
    return "";
  }
  // Returns the name of something in the same bucket or directory that no replica has written, or "".
  virtual std::string find_foreign_object() { return ""; }
};

// The identity of an object in these directories is recorded, so its write must take effect at most once.
constexpr const char* archive_marker_directory = "identity";
constexpr const char* archive_generation_directory = "generations";

// Throws an Error if `archive` cannot be reached.
bool has_object(Archive& archive, const std::string& name);

// A call's deadline is the archive's timeout plus the call's transfer time at this rate.
constexpr size_t min_archive_bytes_per_second = size_t{128} << 10;

// Runs the calls of `archive` on other threads, and throws Error(unavailable) at their deadline even if they
// never return. While the result is stalled, it refuses most calls at once.
std::shared_ptr<Archive> make_timeout_archive(std::shared_ptr<Archive> archive, Duration timeout);

// `root` must exist; otherwise the archive counts as unreachable.
// `writer_name` is unique among the instances that share `root`.
std::shared_ptr<Archive> make_directory_archive(FileSystem& file_system, std::filesystem::path root,
                                                std::string writer_name);

// A directory archive on the host's file system, where any volume can be mounted on `root` at any time.
// `writer_name` need not be unique.
std::shared_ptr<Archive> make_volume_archive(const std::filesystem::path& root,
                                             const std::string& writer_name);

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty unless the credentials are temporary.
};

struct S3Options {
  std::string url;  // Path style: http(s)://host[:port]/bucket[/prefix].
  std::string region = "us-east-1";
  // Called for each request, from any thread.
  std::function<S3Credentials()> get_credentials;
  // A request fails if it stalls for this long, or at its deadline.
  unsigned timeout_seconds = 10;
  std::filesystem::path ca_path;  // Unless it is empty, its PEM certificates replace the system's.
};

// Throws Error(invalid_argument) if options.url is malformed. Sends no request.
std::shared_ptr<Archive> make_s3_archive(S3Options options);

}  // namespace lemark
