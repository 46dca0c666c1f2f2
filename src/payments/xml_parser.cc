#include "payments/xml_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <libxml/parser.h>

#include <algorithm>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>

#include "common/text.h"

namespace lemark {
namespace {

constexpr size_t max_element_depth = 64;
constexpr size_t max_unused_root_count = 64;
constexpr size_t max_bytes_between_tags = size_t{128} * 1024;
// The time that libxml2 takes for one tag grows with each of these.
constexpr size_t max_distinct_name_count = 10'000;
constexpr size_t max_namespace_count = 128;
constexpr size_t max_attribute_count = 64;
constexpr size_t max_namespace_bytes = 512;
constexpr std::string_view schema_instance_namespace = "http://www.w3.org/2001/XMLSchema-instance";
constexpr std::string_view declaration_start = "<?xml";
// libxml2 passes each attribute as its name, prefix, namespace, value and end of value.
constexpr size_t pointers_per_attribute = 5;

std::string_view to_text(const xmlChar* text) {
  return text == nullptr ? "" : reinterpret_cast<const char*>(text);
}

// libxml2 would print encoding errors, which it also reports to the parser, to the standard error.
void discard_message(void* /*context*/, const char* /*format*/, ...) {}

using ParserContext = std::unique_ptr<xmlParserCtxt, decltype(&xmlFreeParserCtxt)>;

// libxml2 creates and frees each context under a global lock, which would serialize the threads of a gateway.
// So a thread keeps the context of its latest well-formed document, unless that has many names.
thread_local ParserContext reusable_context{nullptr, xmlFreeParserCtxt};
constexpr size_t max_reused_name_count = 500;
constexpr size_t max_reused_name_bytes = size_t{64} << 10;

// Parses one root element.
class DocumentParser {
 public:
  DocumentParser(std::istream& input, XmlHandler& handler, FileDiagnostics& diagnostics,
                 uint64_t first_line_number)
      : input_(input), handler_(handler), diagnostics_(diagnostics), first_line_number_(first_line_number) {
    xmlSetGenericErrorFunc(nullptr, discard_message);
    if (!context_) context_.reset(xmlNewParserCtxt());
    LEMARK_CHECK(context_ != nullptr, "xmlNewParserCtxt failed");
    inherited_name_count_ = xmlDictSize(context_->dict);
    context_->userData = this;
    xmlSAXHandler& callbacks = *context_->sax = {};
    callbacks.initialized = XML_SAX2_MAGIC;
    callbacks.startElementNs = handle_start_tag;
    callbacks.endElementNs = handle_end_tag;
    callbacks.characters = callbacks.ignorableWhitespace = callbacks.cdataBlock = handle_text;
    callbacks.internalSubset = handle_document_type;
    callbacks.serror = handle_error;
  }

  // Returns the number of bytes before the next root element, if there is one.
  std::optional<std::streamoff> parse_document() {
    // Without the callbacks that build one, the result is no document.
    xmlCtxtReadIO(context_.get(), read_input, nullptr, this, nullptr, nullptr, XML_PARSE_NONET);
    if (exception_) std::rethrow_exception(exception_);
    if (!next_document_offset_ && !is_root_closed_) {
      diagnostics_.throw_fatal_error(get_line_number(), "malformed XML: the root element is incomplete");
    }
    if (next_document_offset_) return next_document_offset_;
    check_end_of_input();
    if (static_cast<size_t>(xmlDictSize(context_->dict)) <= max_reused_name_count &&
        xmlDictGetUsage(context_->dict) <= max_reused_name_bytes)
      reusable_context = std::move(context_);
    return std::nullopt;
  }
  uint64_t get_next_line_number() const { return next_line_number_; }

 private:
  uint64_t get_line_number() const { return first_line_number_ + context_->input->line - 1; }

  // After the root element, libxml2 takes a zero byte or a conversion error for the end of the input.
  void check_end_of_input() {
    const xmlParserInput& input = *context_->input;
    if (input.cur < input.end)
      diagnostics_.throw_fatal_error(get_line_number(),
                                     "malformed XML: a zero byte follows the root element");
    if (input.buf == nullptr || input.buf->error != 0 ||
        (input.buf->raw != nullptr && xmlBufUse(input.buf->raw) > 0) ||
        input_.peek() != std::istream::traits_type::eof()) {
      diagnostics_.throw_fatal_error(
          get_line_number(), "malformed XML: a byte after the root element is invalid in its encoding");
    }
  }

  void check_limit(size_t count, size_t max_count, std::string_view description) {
    if (count <= max_count) return;
    diagnostics_.throw_fatal_error(last_tag_line_number_,
                                   fmt::format("the XML has more than {} {}", max_count, description));
  }

  // An exception must not unwind through libxml2, so it is stored, and read_input ends the parse.
  template <typename Function>
  static void run_callback(void* context, const Function& function) {
    auto& self = *static_cast<DocumentParser*>(context);
    if (self.exception_ || self.next_document_offset_) return;
    try {
      function(self);
    } catch (...) {
      self.exception_ = std::current_exception();
    }
  }

  static int read_input(void* context, char* buffer, int capacity) {
    int size = 0;
    run_callback(context, [&](DocumentParser& self) {
      if (self.bytes_since_tag_ > max_bytes_between_tags) {
        self.diagnostics_.throw_fatal_error(
            self.last_tag_line_number_,
            fmt::format("a tag or text exceeds {} bytes", max_bytes_between_tags));
      }
      self.check_limit(xmlDictSize(self.context_->dict) - self.inherited_name_count_, max_distinct_name_count,
                       "distinct names");
      size = static_cast<int>(self.input_.read(buffer, capacity).gcount());
      self.bytes_since_tag_ += size;
    });
    return size;
  }

  static void handle_start_tag(void* context, const xmlChar* name, const xmlChar* /*prefix*/,
                               const xmlChar* uri, int /*namespace_count*/, const xmlChar** /*namespaces*/,
                               int attribute_count, int /*defaulted_count*/, const xmlChar** attributes) {
    run_callback(context, [&](DocumentParser& self) {
      self.last_tag_line_number_ = self.get_line_number();
      if (++self.depth_ > max_element_depth) {
        self.diagnostics_.throw_fatal_error(
            self.last_tag_line_number_,
            fmt::format("elements are nested more than {} deep", max_element_depth));
      }
      self.check_limit(self.context_->nsNr / 2, max_namespace_count, "namespace declarations in scope");
      self.check_limit(attribute_count, max_attribute_count, "attributes in one tag");
      if (reinterpret_cast<const char*>(uri) != self.last_uri_.data()) self.last_uri_ = to_text(uri);
      self.check_limit(self.last_uri_.size(), max_namespace_bytes, "bytes in a namespace name");
      if (!self.text_.empty() && !absl::StripAsciiWhitespace(self.text_).empty()) {
        self.diagnostics_.record_error(self.last_tag_line_number_,
                                       fmt::format("unexpected text {} before element {}",
                                                   quote_text(self.text_), quote_text(to_text(name))));
      }
      self.attributes_.clear();
      for (int index = 0; index < attribute_count; ++index) {
        const xmlChar** attribute = attributes + pointers_per_attribute * index;
        const std::string_view attribute_namespace = to_text(attribute[2]);
        if (attribute_namespace == schema_instance_namespace ||
            attribute_namespace == to_text(XML_XML_NAMESPACE))
          continue;
        // Without entity substitution, libxml2 delivers an ampersand in a value as "&#38;".
        self.attributes_.push_back(
            {to_text(attribute[0]),
             absl::StrReplaceAll(std::string(attribute[3], attribute[4]), {{"&#38;", "&"}}),
             !attribute_namespace.empty()});
      }
      self.handler_.start_element(
          {to_text(name), self.last_uri_, self.attributes_, self.last_tag_line_number_});
      self.text_.clear();
      self.bytes_since_tag_ = 0;
    });
  }

  static void handle_end_tag(void* context, const xmlChar* name, const xmlChar* /*prefix*/,
                             const xmlChar* /*uri*/) {
    run_callback(context, [&](DocumentParser& self) {
      const absl::string_view text = absl::StripAsciiWhitespace(self.text_);
      self.handler_.end_element(to_text(name), {text.data(), text.size()});
      self.text_.clear();
      self.bytes_since_tag_ = 0;
      self.is_root_closed_ = --self.depth_ == 0;
    });
  }

  static void handle_text(void* context, const xmlChar* text, int size) {
    run_callback(context,
                 [&](DocumentParser& self) { self.text_.append(reinterpret_cast<const char*>(text), size); });
  }

  static void handle_document_type(void* context, const xmlChar* /*name*/, const xmlChar* /*public_id*/,
                                   const xmlChar* /*system_id*/) {
    run_callback(context, [](DocumentParser& self) {
      self.diagnostics_.throw_fatal_error(
          self.get_line_number(), "a DOCTYPE declaration is not allowed, and entities are never expanded");
    });
    xmlStopParser(static_cast<DocumentParser*>(context)->context_.get());
  }

  static void handle_error(void* context, xmlErrorPtr error) {
    if (error->level == XML_ERR_WARNING) return;
    run_callback(context, [&](DocumentParser& self) {
      // A next root element would not inherit a declared encoding, so only UTF-8 may have one.
      const bool is_declaration = error->code == XML_ERR_RESERVED_XML_NAME;
      if ((error->code == XML_ERR_DOCUMENT_END || is_declaration) && self.is_root_closed_ &&
          self.context_->input->buf->encoder == nullptr) {
        self.next_document_offset_ =
            xmlByteConsumed(self.context_.get()) - (is_declaration ? std::ssize(declaration_start) : 0);
        self.next_line_number_ = self.get_line_number();
        return;
      }
      const std::string_view message = error->message;
      self.diagnostics_.throw_fatal_error(
          self.get_line_number(), fmt::format("malformed XML: {}", message.substr(0, message.find('\n'))));
    });
  }

  std::istream& input_;
  XmlHandler& handler_;
  FileDiagnostics& diagnostics_;
  uint64_t first_line_number_;
  uint64_t last_tag_line_number_ = 1;
  uint64_t next_line_number_ = 0;
  ParserContext context_ = std::move(reusable_context);
  size_t inherited_name_count_ = 0;
  std::vector<XmlAttribute> attributes_;
  std::string text_;
  std::string_view last_uri_;  // libxml2 stores each namespace name once.
  size_t depth_ = 0;
  size_t bytes_since_tag_ = 0;
  bool is_root_closed_ = false;
  std::optional<std::streamoff> next_document_offset_;
  std::exception_ptr exception_;
};

}  // namespace

void parse_xml(std::istream& input, XmlHandler& handler, FileDiagnostics& diagnostics) {
  static std::once_flag initialization;
  std::call_once(initialization, xmlInitParser);
  std::streamoff offset = 0;
  uint64_t line_number = 1;
  for (size_t root_count = 1;; ++root_count) {
    // Each root element costs a new parser.
    if (root_count > max_unused_root_count + 2 * handler.get_transfer_count()) {
      diagnostics.throw_fatal_error(
          line_number, fmt::format("more than {} root elements have no transfer", max_unused_root_count));
    }
    DocumentParser parser(input, handler, diagnostics, line_number);
    const auto document_bytes = parser.parse_document();
    if (!document_bytes) return;
    line_number = parser.get_next_line_number();
    offset += *document_bytes;
    input.clear();
    input.seekg(offset);
  }
}

}  // namespace lemark
