#include "history/refill_notices.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/text.h"
#include "crypto/hash.h"

namespace lemark {
namespace {

// A name is "refills/<number>-<digest of the request's ID>", and that of a finish has this suffix too. Each
// start has a higher number than the earlier ones, so the greatest name is the latest notice of the latest
// pass.
constexpr std::string_view finish_suffix = "-finished";
constexpr const char* notice_directory = "refills";

}  // namespace

void publish_refill_state(Archive& archive, const std::string& request_id, bool is_finished) {
  const std::vector<std::string> names = archive.list_objects(notice_directory);
  const std::string pass_id = to_hex(compute_sha256({to_byte_view(request_id)}));
  const auto start = std::ranges::find_if(names, [&](const auto& name) { return name.ends_with(pass_id); });
  if (is_finished == (start == names.end())) return;
  const std::string name = is_finished ? *start + std::string(finish_suffix)
                                       : fmt::format("{}/{:08}-{}", notice_directory, names.size(), pass_id);
  if (std::ranges::count(names, name) == 0)
    archive.write_object(name, to_byte_view("lemark/refill-notice/v1\n"));
}

bool has_unfinished_refill(Archive& archive) {
  const std::vector<std::string> names = archive.list_objects(notice_directory);
  return !names.empty() && !std::ranges::max(names).ends_with(finish_suffix);
}

}  // namespace lemark
