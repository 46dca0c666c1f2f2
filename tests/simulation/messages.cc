#include "simulation/messages.h"

#include "common/codec.h"

namespace lemark::simulation {
namespace {

// Omits keys, signatures, digests and byte strings.
template <typename Value>
void append_fields(const Value& value, std::string& text) {
  if constexpr (std::is_same_v<Value, EntryId>) {
    text += " " + format_transaction_id(value);
  } else if constexpr (std::is_integral_v<Value>) {
    text += fmt::format(" {}", value);
  } else if constexpr (std::is_same_v<Value, std::vector<EntryId>>) {
    for (const EntryId& id : value) append_fields(id, text);
  } else if constexpr (RecordField<Value>) {
    text += " (";
    std::apply([&](const auto&... fields) { (append_fields(fields, text), ...); }, Value::tie_fields(value));
    text += " )";
  } else if constexpr (requires { value.has_value(); }) {
    text += value ? " some" : " none";
    if (value) append_fields(*value, text);
  }
}

}  // namespace

SharedFrame find_delivered_frame(const Packet& packet) {
  const PeerMessage message = decode_envelope(packet.bytes).message;
  const auto* delivery = std::get_if<FrameDelivery>(&message);
  return delivery == nullptr ? nullptr : parse_frame(delivery->tail);
}

std::string describe_packet(const Packet& packet) {
  std::string text = fmt::format("r{} <- r{} ", packet.receiver, packet.sender);
  std::visit(
      [&](const auto& message) {
        text += message.name;
        append_fields(message, text);
      },
      decode_envelope(packet.bytes).message);
  if (const SharedFrame frame = find_delivered_frame(packet)) append_fields(frame->header, text);
  return text;
}

}  // namespace lemark::simulation
