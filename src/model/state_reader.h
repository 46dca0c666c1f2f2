#pragma once

#include "common/codec.h"

namespace lemark::model {

// Decodes state that was encoded with an earlier state version. A record whose fields differ in age has
// get_field_version(field_index). The fields of later versions keep their values.
class StateReader {
 public:
  StateReader(ByteView input, uint32_t version) : reader_(input), version_(version) {}

  void read_fields(auto&... values) { (read_field(values), ...); }
  bool is_at_end() const { return reader_.get_remaining().empty(); }

 private:
  template <typename Field>
  void read_field(Field& field) {
    if constexpr (RecordField<Field>) {
      size_t index = 0;
      std::apply([&](auto&... members) { ((has_field<Field>(index++) ? read_field(members) : void()), ...); },
                 Field::tie_fields(field));
    } else {
      reader_.read_fields(field);
    }
  }
  template <RecordField Element, size_t Size>
  void read_field(std::array<Element, Size>& elements) {
    for (Element& element : elements) read_field(element);
  }
  template <RecordField Element>
  void read_field(std::vector<Element>& elements) {
    elements.clear();
    for (auto count = reader_.read_value<uint32_t>(); count > 0; --count) read_field(elements.emplace_back());
  }
  template <RecordField Element>
  void read_field(std::optional<Element>& element) {
    element.reset();
    if (reader_.read_value<bool>()) read_field(element.emplace());
  }

  template <typename Record>
  bool has_field(size_t index) const {
    if constexpr (requires { Record::get_field_version(index); }) {
      return Record::get_field_version(index) <= version_;
    }
    return true;
  }

  ByteReader reader_;
  uint32_t version_;
};

}  // namespace lemark::model
