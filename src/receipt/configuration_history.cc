#include "receipt/configuration_history.h"

#include "common/codec.h"
#include "common/file.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr std::string_view history_header = "lemark/history/v1";
constexpr std::string_view recovery_header = "lemark/recovery/v1";
constexpr size_t page_target_bytes = size_t{2} << 20;
constexpr size_t max_history_bytes = size_t{256} << 20;

SignedProposal verify_governance_receipt(const ConfigurationHistory& history, std::string_view link) {
  const VerifiedReceipt receipt = verify_receipt(history, link);
  const Leaf leaf = parse_leaf(receipt.leaf);
  if (leaf.kind != EntryKind::governance ||
      receipt.certificate.checkpoint.configuration_number != history.get_latest().number) {
    throw_error(ErrorCode::invalid_argument,
                "the link is not the receipt of a governance entry under configuration {}",
                history.get_latest().number);
  }
  auto signed_proposal = decode_value<SignedProposal>(std::get<ByteView>(leaf.body));
  if (signed_proposal.proposal.find_resume_checkpoint() != nullptr) {
    throw_error(ErrorCode::invalid_argument, "a receipt link cannot have a resume_checkpoint");
  }
  return signed_proposal;
}

// Returns the size of the link that starts `text`: it ends before the next header line.
size_t get_link_size(std::string_view text) {
  LineReader reader(text);
  reader.read_line("link header");
  for (auto rest = reader.get_remaining(); !rest.empty(); rest = reader.get_remaining()) {
    const std::string_view line = reader.read_line("link");
    if (line == receipt_header || line == recovery_header) return text.size() - rest.size();
  }
  return text.size();
}

}  // namespace

ConfigurationHistory::ConfigurationHistory(Configuration genesis)
    : records_{{std::move(genesis), {}, std::nullopt}} {}

const Configuration* ConfigurationHistory::find_configuration(uint64_t number) const {
  return number < records_.size() ? &records_[number].configuration : nullptr;
}

ReplicaSet ConfigurationHistory::get_used_replicas() const {
  ReplicaSet used_replicas = 0;
  for (const Record& record : records_) used_replicas |= record.configuration.get_replica_set();
  return used_replicas;
}

const Configuration& ConfigurationHistory::get_certifying_configuration(const Checkpoint& checkpoint) const {
  if (checkpoint.configuration_number >= records_.size()) {
    throw_error(ErrorCode::not_found,
                "checkpoint names configuration {}, but the history ends at {}; `lemark history export` "
                "writes a newer one",
                checkpoint.configuration_number, get_latest().number);
  }
  for (uint64_t number = checkpoint.configuration_number + 1; number < records_.size(); ++number) {
    const std::optional<Checkpoint>& resume = records_[number].resume_checkpoint;
    if (resume && is_discarded(checkpoint.id, resume->id) && checkpoint != *resume) {
      throw_error(
          ErrorCode::bad_signature,
          "checkpoint {} of configuration {} was discarded by the disaster recovery that resumed from {}",
          format_transaction_id(checkpoint.id), checkpoint.configuration_number,
          format_transaction_id(resume->id));
    }
  }
  return records_[checkpoint.configuration_number].configuration;
}

const Checkpoint* ConfigurationHistory::find_resume_checkpoint(uint64_t number) const {
  if (number >= get_latest().number) return nullptr;
  const std::optional<Checkpoint>& resume = records_[number + 1].resume_checkpoint;
  return resume ? &*resume : nullptr;
}

bool ConfigurationHistory::is_resume_checkpoint(const Checkpoint& checkpoint) const {
  const Checkpoint* resume = find_resume_checkpoint(checkpoint.configuration_number);
  return resume != nullptr && *resume == checkpoint;
}

const Configuration& ConfigurationHistory::get_electing_configuration(const Checkpoint& checkpoint) const {
  return is_resume_checkpoint(checkpoint) ? records_[checkpoint.configuration_number + 1].configuration
                                          : get_certifying_configuration(checkpoint);
}

void ConfigurationHistory::validate_proposal(const Proposal& proposal) const {
  validate_transition(get_latest(), proposal);
  for (const ReplicaRecord& replica : proposal.configuration.replicas) {
    if (get_latest().find_replica(replica.id) != nullptr) continue;
    for (const Record& record : records_) {
      for (const ReplicaRecord& earlier : record.configuration.replicas) {
        if (earlier.id == replica.id || earlier.public_key == replica.public_key) {
          throw_error(ErrorCode::invalid_argument,
                      "new replica r{} reuses the ID or key of r{} in configuration {}", replica.id,
                      earlier.id, record.configuration.number);
        }
      }
    }
  }
}

void ConfigurationHistory::append_link(std::string_view link) {
  const std::string text = normalize_text_file(link);
  SignedProposal signed_proposal =
      text.starts_with(recovery_header) ? parse_recovery_link(text) : verify_governance_receipt(*this, text);
  validate_proposal(signed_proposal.proposal);
  verify_proposal_signatures(get_latest(), signed_proposal);
  const Checkpoint* resume = signed_proposal.proposal.find_resume_checkpoint();
  records_.push_back({std::move(signed_proposal.proposal.configuration), to_bytes(to_byte_view(text)),
                      resume != nullptr ? std::optional(*resume) : std::nullopt});
}

LinkPage ConfigurationHistory::get_page(uint64_t first_number) const {
  LinkPage page{{}, get_latest().number};
  size_t byte_count = 0;
  for (uint64_t number = std::max<uint64_t>(first_number, 1);
       number < records_.size() && byte_count < page_target_bytes; ++number) {
    byte_count += page.links.emplace_back(records_[number].link).size();
  }
  return page;
}

void ConfigurationHistory::append_page(uint64_t first_number, const LinkPage& page) {
  for (size_t offset = 0; offset < page.links.size(); ++offset) {
    if (first_number + offset == records_.size()) append_link(to_string_view(page.links[offset]));
  }
}

std::string format_recovery_link(const SignedProposal& recovery) {
  return fmt::format("{}\n{}\n", recovery_header, to_base64(encode_fields(recovery)));
}

SignedProposal parse_recovery_link(std::string_view link) {
  LineReader reader(link);
  reader.expect_line("recovery header", recovery_header);
  auto recovery = decode_value<SignedProposal>(parse_base64(reader.read_line("recovery proposal")));
  if (!reader.get_remaining().empty() || recovery.proposal.find_resume_checkpoint() == nullptr) {
    throw_error(ErrorCode::invalid_argument, "a recovery link must be one proposal with a resume_checkpoint");
  }
  return recovery;
}

std::string format_configuration_history(const ConfigurationHistory& history) {
  std::string text = fmt::format("{}\n", history_header);
  for (uint64_t number = 1; number <= history.get_latest().number; ++number) text += history.get_link(number);
  return text;
}

ConfigurationHistory parse_configuration_history(Configuration genesis, std::string_view text) {
  const std::string normalized_text = normalize_text_file(text);
  LineReader reader(normalized_text);
  reader.expect_line("history header", history_header);
  ConfigurationHistory history(std::move(genesis));
  for (std::string_view rest = reader.get_remaining(); !rest.empty();) {
    const size_t link_size = get_link_size(rest);
    try {
      const std::string_view link = strip_white_space(rest.substr(0, link_size));
      if (!link.empty()) history.append_link(link);
    } catch (const Error& error) {
      throw_error(error.get_code(), "history link to configuration {}: {}", history.get_latest().number + 1,
                  error.what());
    }
    rest.remove_prefix(link_size);
  }
  return history;
}

ConfigurationHistory load_history_file(Configuration genesis, const std::filesystem::path& path) {
  return parse_configuration_history(std::move(genesis), read_text_file(path, max_history_bytes));
}

ConfigurationHistory load_optional_history(Configuration genesis, const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? load_history_file(std::move(genesis), path)
                                       : ConfigurationHistory(std::move(genesis));
}

std::filesystem::path get_default_history_path(const std::filesystem::path& genesis_path) {
  return genesis_path.parent_path() / "history.txt";
}

}  // namespace lemark
