#pragma once

#include <cstdint>

namespace lemark {

// One value per rule of spec/lemark.m, with the rule's name. Values are stored in trace files.
enum class Step : uint8_t {
  restart,
};

}  // namespace lemark
