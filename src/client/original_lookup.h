#pragma once

#include "client/reader.h"

namespace lemark {

// Reads the latest use of key.reference with its receipt, and waits while it is pending. If that use may be
// in a lost range, an intact use at key.created_at is the answer instead of the error.
void read_original(Reader& reader, ReferenceKey key, TimePoint deadline, Callback<TransferAnswer> callback);

}  // namespace lemark
