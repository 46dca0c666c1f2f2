#include "payments/payment_reader.h"

#include "payments/csv_reader.h"
#include "payments/iso20022_reader.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

PaymentFormat detect_format(std::istream& input) {
  std::string prefix(256, '\0');
  input.read(prefix.data(), std::ssize(prefix));
  prefix.resize(input.gcount());
  input.clear();
  if (!input.seekg(0)) throw_error(ErrorCode::invalid_argument, "the input is not a regular file");
  if (prefix.starts_with("PK\x03\x04") || prefix.starts_with("\xd0\xcf\x11\xe0")) {
    throw_error(ErrorCode::invalid_argument, "the file is a workbook or a ZIP archive; save it as CSV");
  }
  // Skips white space, byte order marks and the zero bytes of UTF-16.
  const size_t offset = prefix.find_first_not_of(" \t\r\n\xef\xbb\xbf\xfe\xff\0"sv);
  return offset != std::string::npos && prefix[offset] == '<' ? PaymentFormat::iso20022 : PaymentFormat::csv;
}

}  // namespace

PaymentFileSummary read_payment_file(std::istream& input, const Configuration& configuration,
                                     const PaymentFileOptions& options, InstructionHandler handler) {
  const PaymentFormat format = detect_format(input);
  InstructionChecker checker(configuration, options, std::move(handler));
  if (format == PaymentFormat::iso20022) {
    read_iso20022_instructions(input, checker);
  } else {
    read_csv_instructions(input, checker);
  }
  if (input.bad()) throw_error(ErrorCode::io_failure, "reading the file failed");
  return {format, checker.finish_file()};
}

}  // namespace lemark
