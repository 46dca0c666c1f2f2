#pragma once

// One number orders all formats that replicas exchange: batches, frames and peer messages. A build reads
// every version up to its maximum, and writes a version only once each replica reads it
// (FrameLog::select_frame_version).

#include <cstdint>

namespace lemark {

using FormatVersion = uint32_t;

constexpr FormatVersion initial_format_version = 1;
// Batches and leaves have salts, so that the hashes in a proof do not disclose other parties' transfers.
constexpr FormatVersion salted_format_version = 2;
// Frames have the layout of version 2. docs/formats.md lists the rules and messages that depend on it.
constexpr FormatVersion guarded_format_version = 3;
// Batches have conditions and streams, and execution keeps permanent keys (docs/execution.md).
constexpr FormatVersion format_version_4 = 4;
// Frames have a TimeReport, and batches stay at version 4. It follows the last key import, and changes rules
// of execution (docs/execution.md).
constexpr FormatVersion format_version_5 = 5;
constexpr FormatVersion max_format_version = format_version_5;

}  // namespace lemark
