#include "tools/common/offline_options.h"

#include "common/file.h"
#include "receipt/line_reader.h"
#include "tools/common/formats.h"

namespace lemark {

void add_offline_options(CLI::App& command, OfflineOptions& options) {
  command.add_option("--genesis", options.genesis_path, "The ledger's genesis.toml")->required();
  command.add_option(
      "--history", options.history_path,
      "The output of `lemark history export` (default: history.txt beside genesis, if it exists)");
}

// Without the history, the receipts that a disaster recovery revoked would verify.
ConfigurationHistory load_offline_history(const OfflineOptions& options) {
  Configuration genesis = load_genesis(options.genesis_path);
  return options.history_path.empty()
             ? load_optional_history(std::move(genesis), get_default_history_path(options.genesis_path))
             : load_history_file(std::move(genesis), options.history_path);
}

void run_verification(const std::filesystem::path& path, bool use_json,
                      const std::function<void()>& verify_file) {
  try {
    verify_file();
  } catch (const Error& error) {
    if (use_json) print_json({{"valid", false}, {"error", error.what()}});
    throw_error(error.get_code(), "{} does not verify: {}", path.string(), error.what());
  }
}

CommitCertificate load_certificate(const ConfigurationHistory& history, const std::filesystem::path& path) {
  const std::string text = normalize_text_file(read_text_file(path, max_receipt_bytes));
  CommitCertificate certificate;
  run_verification(path, false, [&] {
    certificate = text.starts_with(receipt_header) ? verify_receipt(history, text).certificate
                                                   : verify_signed_note(history, text);
  });
  return certificate;
}

}  // namespace lemark
