#include "archive/archive.h"

#include "common/error.h"

namespace lemark {

bool has_object(Archive& archive, const std::string& name) {
  try {
    archive.read_back_object(name, 1);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) throw;
    return false;
  }
}

}  // namespace lemark
