#include "tools/governance/proposal_file.h"

#include "common/clock.h"
#include "common/codec.h"
#include "common/file.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "ledger/ledger_time.h"
#include "receipt/frozen_keys.h"
#include "receipt/weak_keys.h"
#include "tools/governance/configuration_report.h"

namespace lemark {
namespace {

constexpr uint64_t initial_file_version = 1;
constexpr uint64_t losses_file_version = 2;
constexpr uint64_t recovery_time_file_version = 3;
constexpr size_t max_proposal_file_bytes = size_t{256} << 20;

void validate_steps(const ProposalFile& file) {
  if (file.steps.empty()) throw_error(ErrorCode::invalid_argument, "the proposal has no steps");
  file.history.validate_proposal(file.steps.front().proposal);
  for (size_t index = 1; index < file.steps.size(); ++index) {
    validate_transition(file.get_step_base(index), file.steps[index].proposal);
  }
  for (const SignedProposal& step : file.steps) {
    reject_weak_keys(step.proposal.configuration, file.history.get_latest());
    reject_frozen_keys(file.history, step.proposal.configuration);
  }
}

// Covers every step and loss and the recovery_time, and no signature.
Digest compute_proposal_digest(const ProposalFile& file) {
  Bytes encoded;
  for (const SignedProposal& step : file.steps) ByteWriter(encoded).write_fields(step.proposal);
  for (const std::string& loss : file.losses) ByteWriter(encoded).write_fields(to_byte_view(loss));
  if (file.recovery_time != 0) ByteWriter(encoded).write_fields(file.recovery_time);
  return compute_sha256({encoded});
}

void merge_signatures(SignedProposal& step, const SignedProposal& other) {
  for (const PartySignature& signature : other.signatures) {
    if (std::ranges::count(step.signatures, signature.name, &PartySignature::name) == 0)
      step.signatures.push_back(signature);
  }
}

}  // namespace

ProposalFile make_proposal_file(ConfigurationHistory history, const std::vector<Proposal>& proposals) {
  ProposalFile file{std::move(history), {}};
  for (const Proposal& proposal : proposals) file.steps.push_back({proposal, {}});
  validate_steps(file);
  return file;
}

ProposalFile load_proposal_file(const Configuration& genesis, const std::filesystem::path& path) {
  TomlReader document = TomlReader::parse_text(read_text_file(path, max_proposal_file_bytes), path.string());
  ProposalFile file;
  const uint64_t version = document.get_integer("version", initial_file_version, recovery_time_file_version);
  if (version >= losses_file_version) file.losses = document.get_strings("losses");
  if (version >= recovery_time_file_version)
    file.recovery_time = document.parse_string("recovery_time", parse_timestamp);
  file.history = document.parse_string(
      "history", [&](std::string_view text) { return parse_configuration_history(genesis, text); });
  const std::vector<std::string> encoded_steps = document.get_strings("steps");
  document.reject_unknown_keys();
  try {
    for (const std::string& text : encoded_steps)
      file.steps.push_back(decode_value<SignedProposal>(parse_base64(text)));
    validate_steps(file);
  } catch (const Error& error) {
    document.throw_key_error("steps", error.what());
  }
  return file;
}

ProposalFile load_signed_proposal_files(const Configuration& genesis,
                                        const std::vector<std::filesystem::path>& paths) {
  ProposalFile file = load_proposal_file(genesis, paths.front());
  for (const std::filesystem::path& path : std::span(paths).subspan(1)) {
    const ProposalFile copy = load_proposal_file(genesis, path);
    if (compute_proposal_digest(copy) != compute_proposal_digest(file)) {
      throw_error(ErrorCode::invalid_argument, "{} and {} are different proposals", paths.front().string(),
                  path.string());
    }
    for (size_t index = 0; index < file.steps.size(); ++index)
      merge_signatures(file.steps[index], copy.steps[index]);
  }
  for (size_t index = 0; index < file.steps.size(); ++index)
    verify_proposal_signatures(file.get_step_base(index), file.steps[index]);
  return file;
}

std::string format_proposal_file(const ProposalFile& file) {
  uint64_t version = file.losses.empty() ? initial_file_version : losses_file_version;
  if (file.recovery_time != 0) version = recovery_time_file_version;
  std::string text = fmt::format("version = {}\n", version);
  if (version >= recovery_time_file_version)
    text += fmt::format("recovery_time = \"{}\"\n", format_timestamp(file.recovery_time));
  if (version >= losses_file_version) {
    text += "losses = [\n";
    for (const std::string& loss : file.losses) text += fmt::format("  {},\n", quote_toml_string(loss));
    text += "]\n";
  }
  text += "steps = [\n";
  for (const SignedProposal& step : file.steps)
    text += fmt::format("  \"{}\",\n", to_base64(encode_fields(step)));
  return text +
         fmt::format("]\nhistory = {}\n", quote_toml_string(format_configuration_history(file.history)));
}

void sign_proposal_file(ProposalFile& file, std::string_view name, const SigningKey& key) {
  const Configuration& base = file.history.get_latest();
  if (std::ranges::count(base.governors, PartyRecord{std::string(name), key.get_public_key()}) == 0) {
    throw_error(ErrorCode::permission_denied, "{} with this key is not a governor of configuration {}", name,
                base.number);
  }
  if (const Timestamp host_time = get_current_timestamp();
      file.recovery_time > host_time + max_clock_skew.count()) {
    throw_error(ErrorCode::invalid_argument,
                "recovery_time {} is ahead of this host's clock {}, and no reset could undo it; correct this "
                "clock, or repeat `lemark recovery prepare` with a correct clock and no future --ledger-time",
                format_timestamp(file.recovery_time), format_timestamp(host_time));
  }
  for (SignedProposal& step : file.steps) add_signature(step, name, key);
}

void print_proposal_file(const ProposalFile& file, bool use_json) {
  std::vector<std::string> signer_names;
  for (const PartySignature& signature : file.steps.front().signatures)
    signer_names.push_back(signature.name);
  const Configuration& base = file.history.get_latest();
  const std::string digest = to_hex(compute_proposal_digest(file));
  Json report = {
      {"digest", digest}, {"signers", signer_names}, {"governor_threshold", base.governor_threshold}};
  std::string text = fmt::format("Proposal {} for {}\n", digest, base.origin);
  for (size_t index = 0; index < file.steps.size(); ++index) {
    const Proposal& proposal = file.steps[index].proposal;
    const std::vector<std::string> changes = describe_changes(file.get_step_base(index), proposal);
    report["steps"].push_back(
        {{"configuration_number", proposal.configuration.number}, {"changes", changes}});
    text +=
        fmt::format("Configuration {}:\n  {}\n", proposal.configuration.number, fmt::join(changes, "\n  "));
  }
  if (file.recovery_time != 0) {
    report["recovery_time"] = format_timestamp(file.recovery_time);
    text += fmt::format("Recovery time: {}\n", format_timestamp(file.recovery_time));
  }
  if (!file.losses.empty()) report["losses"] = file.losses;
  for (const std::string& loss : file.losses) text += fmt::format("LOSS: {}\n", Json(loss).dump());
  if (use_json) return print_json(report);
  fmt::print("{}Signatures: {} of the {} required\n", text, signer_names.size(), base.governor_threshold);
}

}  // namespace lemark
