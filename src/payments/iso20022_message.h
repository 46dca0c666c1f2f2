#pragma once

// What the readers of all message types share. Each function throws Error(invalid_argument).

#include "payments/iso20022_section.h"

namespace lemark {

// Follows one message from the first child of its root element to its end.
class MessageReader {
 public:
  virtual ~MessageReader() = default;
  virtual void start_element(const XmlElement& element) = 0;
  // Returns true at the end of the message.
  virtual bool end_element(std::string_view name, std::string_view text) = 0;
};

// Returns a name such as "pacs.008.001.08", or only the type if the namespace has none.
std::string_view resolve_message_name(std::string_view root_name, std::string_view namespace_uri);
// The status report repeats an identifier, so it must be valid in that schema too.
const std::string& read_identifier(const XmlNode& section, std::string_view path);
// Returns the currency and the minor units of the element `name`, which must be present.
std::pair<const CurrencyRecord&, uint64_t> read_xml_amount(const XmlNode& section, std::string_view name,
                                                           const InstructionChecker& checker);

// Compares the transactions of a message with the totals of its header.
class MessageTotals {
 public:
  void add_transaction() { ++transaction_count_; }
  uint64_t get_transaction_count() const { return transaction_count_; }
  // Sets the currency and the amount of `transfer`. `total` is the header's element, or null.
  void read_amount(const XmlNode& transaction, std::string_view name, const XmlNode* total,
                   const InstructionChecker& checker, TransferRequest& transfer);
  // Records the differences in `checker`. The sums are compared only if each amount has been read.
  void check_declared_totals(const SectionReader& header, std::string_view total_name,
                             InstructionChecker& checker) const;

 private:
  uint64_t transaction_count_ = 0;
  uint64_t summed_count_ = 0;
  ControlSum amount_sum_;
};

}  // namespace lemark
