#include "audit/segment_objects.h"

#include "common/codec.h"
#include "common/text.h"
#include "crypto/stream_hash.h"
#include "history/segment_builder.h"

namespace lemark {
namespace {

void verify_name_digest(const std::filesystem::path& path, const Digest& digest) {
  if (!path.stem().string().ends_with(to_hex(digest)))
    throw_error(ErrorCode::corrupt_data, "its content does not match the digest in its name");
}

// Appends to `frames` until one does not parse.
void read_verified_frames(const std::filesystem::path& path, std::vector<SharedFrame>& frames) {
  const SharedBytes content(read_file(get_posix_file_system(), path));
  std::vector<FrameChunk> chunks;
  for (ByteReader reader(content); !reader.get_remaining().empty();) {
    frames.push_back(parse_frame(reader.read_value<SharedBytes>()));
    append_to_chunks(*frames.back(), chunks);
  }
  const Digest digest = compute_sha256({encode_fields(chunks)});
  if (is_archived_object(path)) return verify_name_digest(path, digest);
  const auto manifest_path =
      std::filesystem::path(path).replace_extension(get_object_extension(ObjectKind::manifest));
  // A replica writes and removes the files of a segment one at a time.
  if (exists(manifest_path) && read_segment_manifest(manifest_path).frames_object.digest != digest)
    throw_error(ErrorCode::corrupt_data, "its content does not match the digest in its manifest");
}

}  // namespace

FramesObject read_frames_object(const SegmentFile& file) {
  FramesObject object;
  const std::string error = describe_failure([&] { read_verified_frames(file.path, object.frames); });
  if (!error.empty()) object.error = fmt::format("{}: {}", file.path.string(), error);
  return object;
}

Digest compute_file_digest(const File& file) {
  constexpr uint64_t read_bytes = uint64_t{1} << 18;
  const uint64_t size = file.get_size();
  uint64_t offset = 0;
  return compute_stream_sha256([&] {
    Bytes part = read_file_range(file, offset, std::min(read_bytes, size - offset));
    offset += part.size();
    return part;
  });
}

void verify_object_digest(const std::filesystem::path& path, ObjectKind kind) {
  if (kind == ObjectKind::frames) {
    std::vector<SharedFrame> frames;
    return read_verified_frames(path, frames);
  }
  verify_name_digest(path,
                     compute_file_digest(*get_posix_file_system().open_file(path, OpenMode::read_only)));
}

}  // namespace lemark
