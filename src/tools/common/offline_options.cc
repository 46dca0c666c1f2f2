#include "tools/common/offline_options.h"

#include <fstream>

#include "common/file.h"
#include "common/temporary_directory.h"
#include "receipt/line_reader.h"
#include "receipt/proof_file.h"

namespace lemark {
namespace {

std::string describe_file_failure(const std::filesystem::path& path, const Error& error) {
  return fmt::format("{} does not verify: {}", path.string(), error.what());
}

// Each input is read twice, first for the recoveries that it proves, and a pipe can be read only once.
class RereadableInputs {
 public:
  explicit RereadableInputs(std::vector<std::filesystem::path> paths) : paths_(std::move(paths)) {
    for (size_t index = 0; index < paths_.size(); ++index) {
      if (std::error_code error; is_fifo(paths_[index], error)) paths_[index] = copy_pipe(index);
    }
  }

  const std::vector<std::filesystem::path>& get_paths() const { return paths_; }

 private:
  std::filesystem::path copy_pipe(size_t index) {
    if (!directory_) directory_.emplace();
    std::filesystem::path copy_path = directory_->get_path() / std::to_string(index);
    std::ifstream input = open_input_file(paths_[index]);
    std::ofstream output(copy_path);
    std::string chunk(size_t{1} << 16, '\0');
    for (size_t byte_count = 0; input && output;) {
      input.read(chunk.data(), std::ssize(chunk));
      if ((byte_count += input.gcount()) > max_pipe_bytes)
        throw_error(ErrorCode::invalid_argument, "the pipe {} exceeds {} bytes; save it as a file",
                    paths_[index].string(), max_pipe_bytes);
      output.write(chunk.data(), input.gcount());
    }
    if (input.bad() || !output.flush())
      throw_error(ErrorCode::io_failure, "cannot copy {} to {}", paths_[index].string(), copy_path.string());
    return copy_path;
  }

  static constexpr size_t max_pipe_bytes = size_t{1} << 30;

  std::optional<TemporaryDirectory> directory_;
  std::vector<std::filesystem::path> paths_;
};

ConfigurationHistory apply_recoveries_of_files(ConfigurationHistory history,
                                               const std::vector<std::filesystem::path>& paths) {
  for (const std::filesystem::path& path : paths) {
    if (std::error_code error; is_regular_file(path, error)) history = apply_proved_recoveries(path, history);
  }
  return history;
}

}  // namespace

void add_offline_options(CLI::App& command, OfflineOptions& options) {
  command.add_option("--genesis", options.genesis_path, "The ledger's genesis.toml")->required();
  command.add_option(
      "--history", options.history_path,
      "The output of `lemark history export` (default: history.txt beside genesis, if it exists)");
}

// Without the history, the receipts that a disaster recovery revoked would verify.
ConfigurationHistory load_offline_configurations(const OfflineOptions& options) {
  Configuration genesis = load_genesis(options.genesis_path);
  return options.history_path.empty()
             ? load_optional_history(std::move(genesis), get_default_history_path(options.genesis_path))
             : load_history_file(std::move(genesis), options.history_path);
}

void add_recovery_fields(const ConfigurationHistory& history, const std::vector<Recovery>& unknown_recoveries,
                         Json& report) {
  if (history.is_drill()) report["drill"] = true;
  for (const Recovery& recovery : unknown_recoveries) {
    report["unknown_recoveries"].push_back(
        {{"configuration_number", recovery.configuration_number},
         {"resume_checkpoint", format_transaction_id(recovery.resume_id)}});
  }
}

void verify_files(const OfflineOptions& options, const std::vector<std::filesystem::path>& paths,
                  bool use_json, const FileVerifier& verify_file,
                  const std::function<void(const Json& report)>& print_text) {
  const bool has_one_file = paths.size() == 1;
  std::optional<ConfigurationHistory> known;
  ConfigurationHistory current;
  Json reports = Json::array();
  std::vector<std::string> failures;
  const RereadableInputs inputs(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::filesystem::path& path = paths[index];
    Json report = has_one_file ? Json::object() : Json{{"file", path.string()}};
    try {
      if (!known) {
        known = load_offline_configurations(options);
        current = apply_recoveries_of_files(*known, inputs.get_paths());
      }
      ConfigurationHistory history = current;
      report.update(verify_file(history, inputs.get_paths()[index]));
      // Comparing the last configurations spares a directory of receipts the parsing of every link.
      const std::vector<Recovery> unknown_recoveries = &history.get_latest() == &known->get_latest()
                                                           ? std::vector<Recovery>()
                                                           : list_unknown_recoveries(history, *known);
      add_recovery_fields(history, unknown_recoveries, report);
      if (!use_json && !has_one_file) fmt::print("{}: ", path.string());
      if (!use_json && history.is_drill()) fmt::print("DRILL: ");
      if (!use_json) print_text(report);
      for (const Recovery& recovery : unknown_recoveries)
        fmt::print(use_json ? stderr : stdout, "WARNING: {}\n", describe_unknown_recovery(recovery));
    } catch (const Error& error) {
      report.update({{"valid", false}, {"error", error.what()}});
      failures.push_back(describe_file_failure(path, error));
      if (!use_json && !has_one_file) fmt::print("{}: NOT VERIFIED: {}\n", path.string(), error.what());
    }
    if (use_json) reports.push_back(std::move(report));
  }
  if (use_json) print_json(has_one_file ? reports.front() : reports);
  if (failures.empty()) return;
  throw_error(
      ErrorCode::bad_signature, "{}{}",
      has_one_file ? "" : fmt::format("{} of {} files failed verification; ", failures.size(), paths.size()),
      failures.front());
}

CommitCertificate load_certificate(const ConfigurationHistory& history, const std::filesystem::path& path) {
  const std::string text = normalize_text_file(read_text_file(path, max_receipt_bytes));
  try {
    return text.starts_with(receipt_header) ? verify_receipt(history, text).certificate
                                            : verify_signed_note(history, text);
  } catch (const Error& error) {
    throw Error(error.get_code(), describe_file_failure(path, error));
  }
}

}  // namespace lemark
