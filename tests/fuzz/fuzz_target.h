#pragma once

#include "simulation/cluster.h"

namespace lemark::fuzz {

// What a short simulated run has produced with the production encoders.
struct Samples {
  Configuration genesis;
  std::vector<SharedBytes> messages;
  std::vector<SharedFrame> frames;
  std::vector<std::string> receipts;
  std::string history_text;
  DirectoryImage data_directory;   // Of r0.
  DirectoryImage archive;          // With sealed segments.
  std::vector<TraceEvent> events;  // Of r0.
};

const Samples& get_samples();
// Returns the contents of the files of `image` that have `extension`, in the order of their paths.
std::vector<Bytes> list_file_contents(const DirectoryImage& image, std::string_view extension);

// `parse_input` may throw Error. Any other exception, a failed check or a sanitizer report is a finding.
struct FuzzTarget {
  std::string_view name;
  std::vector<Bytes> (*create_seeds)();
  void (*parse_input)(const SharedBytes& input);
};

std::vector<FuzzTarget> list_wire_targets();
std::vector<FuzzTarget> list_storage_targets();
std::vector<FuzzTarget> list_credential_targets();

}  // namespace lemark::fuzz
