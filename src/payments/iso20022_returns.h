#pragma once

// Reads pacs.004, camt.056 and camt.029, whose transactions each concern an earlier payment.

#include "payments/iso20022_envelope.h"
#include "payments/iso20022_message.h"

namespace lemark {

// Returns nothing unless `message_type` is one of the three.
std::optional<PaymentFormat> find_related_format(std::string_view message_type);
// `root` is the root element of one of the three.
std::unique_ptr<MessageReader> create_related_message_reader(const XmlElement& root,
                                                             const MessageHeader& header,
                                                             uint64_t message_index,
                                                             InstructionChecker& checker);

}  // namespace lemark
