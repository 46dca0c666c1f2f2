#include "gateway/transfer_json.h"

#include <unordered_set>

#include "api/reference.h"
#include "common/text.h"
#include "payload/payload_check.h"
#include "payments/instruction_checker.h"
#include "payments/replay_lookup.h"
#include "presentation/created_at.h"
#include "presentation/formats.h"
#include "presentation/queue_options.h"
#include "receipt/amount.h"

namespace lemark {
namespace {

enum Field : uint8_t {
  reference,
  created_at,
  debtor_account,
  creditor_account,
  amount,
  currency,
  payload,
  mode,
  priority,
  expires_at
};
constexpr std::array<std::string_view, 10> field_names = {
    "reference", "created_at", "debtor_account", "creditor_account", "amount",
    "currency",  "payload",    "mode",           "priority",         "expires_at"};

// The SAX interface keeps the text of numbers, and reveals repeated keys.
class TransferParser final : public Json::json_sax_t {
 public:
  TransferParser(const Configuration& configuration, const std::string& member, JsonTransfers& output)
      : configuration_(configuration), member_(member), output_(output) {}

  bool start_array(size_t /*size*/) override {
    if (output_.is_array || is_in_object_) refuse_value("an array");
    output_.is_array = true;
    return true;
  }
  bool end_array() override { return true; }
  bool start_object(size_t /*size*/) override {
    if (is_in_object_) refuse_value("an object");
    if (output_.transfers.size() == max_request_transfer_count) {
      throw_error(ErrorCode::invalid_argument, "a request holds at most {} transfers",
                  max_request_transfer_count);
    }
    values_ = {};
    is_in_object_ = true;
    return true;
  }
  bool key(std::string& name) override {
    field_index_ = std::ranges::find(field_names, name) - field_names.begin();
    if (field_index_ == field_names.size()) {
      throw_error(ErrorCode::invalid_argument, "field {} is not one of {}", quote_text(name),
                  fmt::join(field_names, ", "));
    }
    if (values_[field_index_]) throw_error(ErrorCode::invalid_argument, "field {} is repeated", name);
    return true;
  }
  bool end_object() override {
    output_.transfers.push_back(build_transfer());
    is_in_object_ = false;
    return true;
  }
  bool string(std::string& text) override {
    if (!is_in_object_) refuse_value("a string");
    values_[field_index_] = std::move(text);
    return true;
  }
  bool number_integer(int64_t value) override { return store_number(std::to_string(value)); }
  bool number_unsigned(uint64_t value) override { return store_number(std::to_string(value)); }
  bool number_float(double /*value*/, const std::string& text) override { return store_number(text); }
  bool null() override {
    if (!is_in_object_) refuse_value("null");
    return true;
  }
  bool boolean(bool /*value*/) override { refuse_value("a boolean"); }
  bool binary(Json::binary_t& /*value*/) override { refuse_value("binary data"); }
  bool parse_error(size_t offset, const std::string& token, const Json::exception& /*error*/) override {
    throw_error(ErrorCode::invalid_argument, "malformed JSON at byte {}, near {}", offset, quote_text(token));
  }

 private:
  [[noreturn]] void refuse_value(std::string_view type_name) const {
    if (!is_in_object_)
      throw_error(ErrorCode::invalid_argument, "found {}, expected a transfer object", type_name);
    throw_error(ErrorCode::invalid_argument, "{} is {}, expected a string", field_names[field_index_],
                type_name);
  }

  bool store_number(std::string text) {
    if (!is_in_object_ || field_index_ != amount) refuse_value("a number");
    return string(text);
  }

  std::string take_required_value(Field field) {
    if (!values_[field]) throw_error(ErrorCode::invalid_argument, "{} is missing", field_names[field]);
    return std::move(*values_[field]);
  }

  GatewayTransfer build_transfer() {
    TransferRequest transfer{.reference = take_required_value(reference),
                             .debtor_account = values_[debtor_account].value_or(member_),
                             .creditor_account = take_required_value(creditor_account),
                             .currency = take_required_value(currency),
                             .payload = std::move(values_[payload]).value_or("")};
    transfer.amount_minor =
        parse_amount(take_required_value(amount), get_minor_digits(configuration_, transfer.currency));
    if (values_[created_at]) transfer.created_at = parse_timestamp(*values_[created_at]);
    transfer.condition = parse_queue_options(
        {values_[mode].value_or(""), values_[priority].value_or(""), values_[expires_at].value_or("")});
    const std::string normalized_reference = validate_normalized_transfer(transfer.get_view());
    check_unreserved_reference(normalized_reference);
    output_.has_payment_message =
        output_.has_payment_message || is_payment_message(to_byte_view(transfer.payload));
    auto refusal = find_new_payment_refusal(configuration_, transfer, get_max_created_at());
    if (output_.is_array && !references_.insert(normalized_reference).second) {
      throw_error(ErrorCode::invalid_argument, "reference {} is repeated", quote_text(transfer.reference));
    }
    return {std::move(transfer), values_[created_at].has_value(), std::move(refusal)};
  }

  const Configuration& configuration_;
  const std::string& member_;
  JsonTransfers& output_;
  std::array<std::optional<std::string>, field_names.size()> values_;
  std::unordered_set<std::string> references_;
  size_t field_index_ = 0;
  bool is_in_object_ = false;
};

}  // namespace

JsonTransfers parse_json_transfers(std::string_view body, const Configuration& configuration,
                                   const std::string& member) {
  // nlohmann::json takes a zero byte for the end of the input.
  if (const size_t offset = body.find('\0'); offset != std::string_view::npos)
    throw_error(ErrorCode::invalid_argument, "malformed JSON: byte {} is zero", offset + 1);
  JsonTransfers output;
  TransferParser parser(configuration, member, output);
  try {
    Json::sax_parse(body, &parser);
  } catch (const Error& error) {
    if (!output.is_array) throw;
    throw_error(error.get_code(), "array index {}: {}", output.transfers.size(), error.what());
  }
  if (output.transfers.empty()) throw_error(ErrorCode::invalid_argument, "the array has no transfers");
  return output;
}

}  // namespace lemark
