#pragma once

// Recognizes and decodes the text of a payment message. docs/formats.md defines both for every verifier.

#include <string>

#include "common/bytes.h"

namespace lemark {

// True if some XML parser may read `payload` as a payment. It reads bytes, so that a malformed message counts
// too, and so does XML in an encoding that can spell a name with other bytes.
bool is_payment_message(ByteView payload);

// Returns the characters after the byte order mark and the XML declaration. Throws Error(invalid_argument)
// for an unsupported encoding, or bytes that it lacks.
std::u32string decode_message_text(ByteView payload);

}  // namespace lemark
