#pragma once

#include <set>

#include "payments/iso20022_section.h"

namespace lemark {

// What the envelope and the business application header say about one message.
struct MessageHeader {
  const MemberRecord* receiver = nullptr;  // Set if AppHdr/To is a member other than the submitter.
  ResendFlag resend_flag = ResendFlag::none;
};

// Reads everything outside the messages: business application headers, and the elements of any envelope.
// An element of unknown name is accepted only as a wrapper, which encloses a header or a message.
class EnvelopeReader {
 public:
  explicit EnvelopeReader(InstructionChecker& checker) : checker_(checker), header_section_(checker) {}

  void start_element(const XmlElement& element);
  void end_element(std::string_view name, std::string_view text);
  bool is_in_header() const { return header_section_.is_open(); }
  // Takes the root element of a supported message, and returns the header that applies to it.
  MessageHeader start_message(const XmlElement& root);
  void finish_file();

 private:
  struct Ancestor {
    uint64_t line_number = 0;
    bool is_ignored = false;
    bool is_document = false;
    bool is_wrapper = false;
    bool is_informational = false;  // It or an ancestor is known to hold no message.
    bool has_message = false;
    // The envelope's duplicate flag for the messages that follow in this element.
    std::optional<bool> is_possible_duplicate;
    bool has_unused_flag = false;  // The flag is true, and no message has followed it.
  };
  struct DeclaredCount {
    std::string element_name;
    std::string text;
    uint64_t line_number = 0;
    size_t preceding_message_count = 0;
  };

  void check_namespace(const XmlElement& element);
  void check_attributes(const XmlElement& element);
  void mark_wrappers();
  void read_header(const XmlNode& header);
  const MemberRecord* find_header_member(const XmlNode& header, const std::string& name) const;
  // Returns false if `name` is not a field of a supported envelope.
  bool read_field(uint64_t line_number, std::string_view name, std::string_view text);
  void set_duplicate_flag(uint64_t line_number, bool is_possible_duplicate);
  void record_unused_flag(uint64_t line_number);
  void check_declared_count();
  void check_header_is_consumed();
  void record_unknown_name(uint64_t line_number, std::string_view name);

  InstructionChecker& checker_;
  std::vector<Ancestor> ancestors_;
  SectionReader header_section_;
  bool has_unconsumed_header_ = false;
  std::string declared_message_name_;  // Applies to the next message, as does `header_`.
  MessageHeader header_;
  std::optional<DeclaredCount> declared_count_;
  size_t message_count_ = 0;
  std::set<std::string> reported_names_;
};

}  // namespace lemark
