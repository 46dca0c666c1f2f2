#include "tools/common/history_file.h"

#include "common/file.h"
#include "common/text.h"
#include "crypto/hash.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr size_t max_file_bytes = size_t{4} << 30;
constexpr size_t suffix_digest_bytes = 6;

[[noreturn]] void refuse_replacement(const std::filesystem::path& path, std::string_view reason) {
  throw_error(ErrorCode::invalid_argument, "{} is not replaced, since {}; name another file, or move it away",
              path.string(), reason);
}

ConfigurationHistory parse_existing_history(Configuration genesis, std::string_view text,
                                            const std::filesystem::path& path) {
  genesis.expects_drill = true;
  ConfigurationHistory history(std::move(genesis));
  if (const std::string error = describe_failure([&] { history.append_file_text(text); }); !error.empty())
    refuse_replacement(path, fmt::format("it is damaged or of another ledger ({})", error));
  return history;
}

// Two replicas can prove one configuration with different links.
bool is_prefix(const ConfigurationHistory& prefix, const ConfigurationHistory& history) {
  const uint64_t last_number = prefix.get_latest().number;
  if (last_number > history.get_latest().number) return false;
  for (uint64_t number = 1; number <= last_number; ++number) {
    if (*prefix.find_configuration(number) != *history.find_configuration(number)) return false;
  }
  return list_recoveries(prefix) == list_recoveries(history.copy_prefix(last_number));
}

// A first term is the time of `prepare` in milliseconds, or is ahead of it. So it does not show that a
// proposal is newer than an epoch that is not its ancestor.
bool is_later_epoch(const ConfigurationHistory& history, const ConfigurationHistory& existing,
                    const std::filesystem::path& path, std::optional<Timestamp> recovery_time) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  const std::vector<Recovery> old_recoveries = list_recoveries(existing);
  if (!recovery_time || count_common_recoveries(recoveries, old_recoveries) == old_recoveries.size())
    return std::is_gt(compare_epochs(recoveries, old_recoveries));
  const auto write_time = std::chrono::file_clock::to_sys(last_write_time(path)).time_since_epoch();
  return std::chrono::microseconds(*recovery_time) > write_time ||
         *recovery_time / 1000 > old_recoveries.back().get_base_term().get_number();
}

}  // namespace

void save_history_file(const ConfigurationHistory& history, const std::filesystem::path& path,
                       std::optional<Timestamp> recovery_time) {
  const std::string text = format_configuration_history(history);
  const std::string old_text =
      is_regular_file(path) ? normalize_text_file(read_text_file(path, max_file_bytes)) : "";
  // Usually the file is the start of the new text, and needs no verification.
  if (!old_text.starts_with("lemark/history/") || (!history.is_drill() && text.starts_with(old_text)))
    return replace_file(path, text, public_file_mode);

  const ConfigurationHistory existing = parse_existing_history(history.get_genesis(), old_text, path);
  if (existing.is_drill() != history.is_drill())
    refuse_replacement(path,
                       existing.is_drill() ? "it is from a recovery DRILL" : "it may belong to production");
  if (!is_prefix(existing, history)) {
    const bool is_same_epoch = list_recoveries(history) == list_recoveries(existing);
    if (is_same_epoch && is_prefix(history, existing)) return;
    if (is_same_epoch) refuse_replacement(path, "it has other configurations of the same epoch");
    if (is_prefix(history, existing) || !is_later_epoch(history, existing, path, recovery_time))
      refuse_replacement(path, "it has a later disaster recovery, or one that may be later");
    // Only these links may show that a key was revoked.
    const Digest digest = compute_sha256({to_byte_view(old_text)});
    const std::string copy_path =
        fmt::format("{}.discarded-{}", path.string(), to_hex(ByteView(digest).first(suffix_digest_bytes)));
    replace_file(copy_path, old_text, public_file_mode);
    fmt::print(stderr, "Warning: a recovery has discarded links of {}, which is kept as {}\n", path.string(),
               copy_path);
  }
  replace_file(path, text, public_file_mode);
}

}  // namespace lemark
