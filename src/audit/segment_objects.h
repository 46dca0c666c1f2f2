#pragma once

// Checks the objects of sealed segments against their digests.

#include "audit/segment_files.h"
#include "io/file_system.h"

namespace lemark {

struct FramesObject {
  std::vector<SharedFrame> frames;  // Of a damaged object, the unverified ones that parse.
  std::string error;                // Empty if the object matches its digest.
};

// An archived object's digest is in its name, and a local one's in its manifest.
FramesObject read_frames_object(const SegmentFile& file);

// Returns the SHA-256 of the whole file.
Digest compute_file_digest(const File& file);

// Throws an Error unless the object matches its digest. Requires an archived object, or a frames object.
void verify_object_digest(const std::filesystem::path& path, ObjectKind kind);

}  // namespace lemark
