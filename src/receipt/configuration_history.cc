#include "receipt/configuration_history.h"

#include <algorithm>
#include <future>
#include <mutex>

#include "common/codec.h"
#include "common/file.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr std::string_view history_header = "lemark/history/v1";
constexpr size_t min_thread_link_count = 8;
constexpr size_t max_group_link_count = 256;
constexpr size_t max_history_bytes = size_t{4} << 30;
// A pipe or a device can be endless, and would exhaust the memory before that limit.
constexpr size_t max_history_stream_bytes = size_t{256} << 20;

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

// Returns configuration `number`. Whoever holds the keys that this requires could also sign a chain of
// ordinary links from `base`, so omitting those in between gives a forger nothing.
Configuration verify_distant_link(Configuration base, uint64_t number, std::string_view link) {
  base.number = number - 1;
  base.members.clear();  // A member's freeze can be checked only against the configuration before it.
  SignedProposal signed_proposal = verify_governance_receipt(ConfigurationHistory(base), link);
  Configuration& configuration = signed_proposal.proposal.configuration;
  if (configuration.number != number || configuration.origin != base.origin) {
    throw_error(ErrorCode::invalid_argument, "the link does not lead to configuration {} of {}", number,
                base.origin);
  }
  verify_proposal_signatures(base, signed_proposal);
  validate_configuration(configuration);
  return std::move(configuration);
}

void reject_reused_replicas(const ConfigurationHistory& history, const Configuration& next) {
  for (const ReplicaRecord& replica : next.replicas) {
    if (history.get_latest().find_replica(replica.id) != nullptr) continue;
    const bool has_unused_id = ~(history.get_used_replicas() | next.get_replica_set()) != 0;
    for (const Configuration* configuration : history.list_configurations()) {
      for (const ReplicaRecord& earlier : configuration->replicas) {
        if ((earlier.id == replica.id && has_unused_id) || earlier.public_key == replica.public_key) {
          throw_error(
              ErrorCode::invalid_argument,
              "new replica r{} reuses the ID or key of r{} in configuration {}; a key is never reused, "
              "and an ID only after all {} have been used",
              replica.id, earlier.id, configuration->number, max_replica_count);
        }
      }
    }
  }
}

// For each link after the first, a history that ends with it, if it extends what the link before it claims.
std::vector<std::optional<ConfigurationHistory>> verify_steps(std::span<const std::string_view> links) {
  std::vector<std::optional<ConfigurationHistory>> steps(links.size());
  const size_t thread_count =
      std::min<size_t>(links.size() / min_thread_link_count, std::thread::hardware_concurrency());
  const auto verify_share = [&](size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      describe_failure([&] {
        ConfigurationHistory step(index > first_index && steps[index - 1]
                                      ? steps[index - 1]->get_latest()
                                      : parse_link_configuration(links[index - 1]));
        std::ranges::for_each(step.get_latest().replicas, validate_replica_record);
        step.append_link(links[index]);
        steps[index] = std::move(step);
      });
    }
  };
  const auto get_first_index = [&](size_t share_index) {
    return 1 + (links.size() - 1) * share_index / thread_count;
  };
  std::vector<std::future<void>> shares(thread_count);
  for (size_t index = 0; index < thread_count; ++index)
    shares[index] =
        std::async(std::launch::async, verify_share, get_first_index(index), get_first_index(index + 1));
  for (std::future<void>& share : shares) share.get();
  return steps;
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

// Otherwise a program that is configured for a drill would reach production.
ConfigurationHistory require_expected_drill(ConfigurationHistory history) {
  if (history.get_genesis().expects_drill && !history.is_drill())
    throw_error(ErrorCode::invalid_argument,
                "the genesis file has drill = true, but the history has no drill");
  return history;
}

}  // namespace

struct ConfigurationHistory::DeferredLink {
  uint64_t number = 0;
  uint64_t duplicate_window_seconds = 0;
  std::function<Bytes()> load_link;
  std::once_flag link_flag;
  std::once_flag configuration_flag;
};

uint64_t ConfigurationHistory::SharedRecord::get_number() const {
  return deferred ? deferred->number : pointer->configuration.number;
}

uint64_t ConfigurationHistory::SharedRecord::get_duplicate_window() const {
  return deferred ? deferred->duplicate_window_seconds : pointer->configuration.duplicate_window_seconds;
}

const Bytes& ConfigurationHistory::SharedRecord::load_link() const {
  if (deferred) std::call_once(deferred->link_flag, [this] { pointer->link = deferred->load_link(); });
  return pointer->link;
}

ConfigurationHistory::Record& ConfigurationHistory::SharedRecord::load_record() const {
  if (!deferred) return *pointer;
  std::call_once(deferred->configuration_flag, [this] {
    pointer->configuration = parse_link_configuration(to_string_view(load_link()));
    LEMARK_CHECK(pointer->configuration.number == deferred->number,
                 "the link to configuration {} has number {}", deferred->number,
                 pointer->configuration.number);
  });
  return *pointer;
}

ConfigurationHistory::ConfigurationHistory(Configuration genesis)
    : records_{share_record({std::move(genesis), {}, std::nullopt})} {}

ConfigurationHistory::RecordIterator ConfigurationHistory::find_lower_bound(uint64_t number) const {
  if (number < records_.size() && records_[number].get_number() == number)
    return records_.begin() + static_cast<ptrdiff_t>(number);
  return std::ranges::lower_bound(records_, number, {},
                                  [](const SharedRecord& record) { return record.get_number(); });
}

const Configuration* ConfigurationHistory::find_configuration(uint64_t number) const {
  const auto record = find_lower_bound(number);
  return record != records_.end() && record->get_number() == number ? &(*record)->configuration : nullptr;
}

std::string_view ConfigurationHistory::get_link(uint64_t number) const {
  const auto record = find_lower_bound(number);
  LEMARK_CHECK(record != records_.end() && record->get_number() == number,
               "the history lacks configuration {}", number);
  return to_string_view(record->load_link());
}

ConfigurationHistory::LinkSummary ConfigurationHistory::get_link_summary(uint64_t number) const {
  const SharedRecord& record = records_.at(number);
  LEMARK_CHECK(record.get_number() == number, "the history has a gap before configuration {}", number);
  return {record.get_duplicate_window(), record.get_resume_checkpoint()};
}

std::vector<uint64_t> ConfigurationHistory::list_recovery_numbers() const {
  std::vector<uint64_t> numbers;
  for (const SharedRecord& record : records_) {
    if (record.get_resume_checkpoint()) numbers.push_back(record.get_number());
  }
  return numbers;
}

uint64_t ConfigurationHistory::find_min_duplicate_window() const {
  return std::ranges::min_element(records_, {}, &SharedRecord::get_duplicate_window)->get_duplicate_window();
}

uint64_t ConfigurationHistory::count_shared_links(const ConfigurationHistory& other) const {
  const auto links = std::span(records_).subspan(1);
  const auto other_links = std::span(other.records_).subspan(1);
  return std::ranges::mismatch(links, other_links, {}, &SharedRecord::pointer, &SharedRecord::pointer).in1 -
         links.begin();
}

std::vector<const Configuration*> ConfigurationHistory::list_configurations() const {
  std::vector<const Configuration*> configurations(records_.size());
  std::ranges::transform(records_, configurations.begin(),
                         [](const SharedRecord& record) { return &record->configuration; });
  return configurations;
}

ReplicaSet ConfigurationHistory::get_used_replicas() const {
  ReplicaSet used_replicas = 0;
  for (const SharedRecord& record : records_) used_replicas |= record->configuration.get_replica_set();
  return used_replicas;
}

std::map<uint64_t, ReplicaSet> ConfigurationHistory::list_reassigned_ids() const {
  std::map<uint64_t, ReplicaSet> reassigned_ids;
  std::array<std::optional<uint64_t>, max_replica_count> last_numbers;
  for (const SharedRecord& record : records_) {
    const uint64_t number = record->configuration.number;
    for (const ReplicaRecord& replica : record->configuration.replicas) {
      const auto last_number = std::exchange(last_numbers.at(replica.id), number);
      if (last_number && *last_number + 1 < number)
        reassigned_ids[*last_number] |= to_replica_set(replica.id);
    }
  }
  return reassigned_ids;
}

const Configuration& ConfigurationHistory::get_certifying_configuration(const Checkpoint& checkpoint) const {
  const Configuration* configuration = find_configuration(checkpoint.configuration_number);
  if (configuration == nullptr) {
    const bool has_recovery = std::ranges::any_of(
        records_, [](const SharedRecord& record) { return record.get_resume_checkpoint().has_value(); });
    throw_error(ErrorCode::not_found,
                "checkpoint names configuration {}, but the history {} {}; `lemark history export` "
                "writes a newer one{}",
                checkpoint.configuration_number,
                checkpoint.configuration_number > get_latest().number ? "ends at" : "omits it before",
                get_latest().number,
                has_recovery ? ", unless a disaster recovery has discarded that configuration" : "");
  }
  for (auto record = find_lower_bound(configuration->number) + 1; record != records_.end(); ++record) {
    const std::optional<Checkpoint>& resume = record->get_resume_checkpoint();
    if (resume && is_discarded(checkpoint.id, resume->id) && checkpoint != *resume) {
      if ((*record)->configuration.origin != configuration->origin) {
        throw_error(
            ErrorCode::bad_signature,
            "checkpoint {} is not part of this drill; verify it with production's genesis and history",
            format_transaction_id(checkpoint.id));
      }
      throw_error(
          ErrorCode::bad_signature,
          "checkpoint {} of configuration {} was discarded by the disaster recovery that resumed from {}",
          format_transaction_id(checkpoint.id), checkpoint.configuration_number,
          format_transaction_id(resume->id));
    }
  }
  return *configuration;
}

const Checkpoint* ConfigurationHistory::find_resume_checkpoint(uint64_t number) const {
  if (number >= get_latest().number) return nullptr;
  const SharedRecord& next = *find_lower_bound(number + 1);
  const std::optional<Checkpoint>& resume = next.get_resume_checkpoint();
  return resume && next.get_number() == number + 1 ? &*resume : nullptr;
}

bool ConfigurationHistory::is_resume_checkpoint(const Checkpoint& checkpoint) const {
  const Checkpoint* resume = find_resume_checkpoint(checkpoint.configuration_number);
  return resume != nullptr && *resume == checkpoint;
}

std::string_view ConfigurationHistory::get_origin(LogIndex index) const {
  if (is_drill()) {
    for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
      const std::optional<Checkpoint>& resume = record->get_resume_checkpoint();
      if (resume && resume->id.index < index) return (*record)->configuration.origin;
    }
  }
  return get_genesis().origin;
}

const Configuration& ConfigurationHistory::get_electing_configuration(const Checkpoint& checkpoint) const {
  return is_resume_checkpoint(checkpoint) ? *find_configuration(checkpoint.configuration_number + 1)
                                          : get_certifying_configuration(checkpoint);
}

void ConfigurationHistory::validate_proposal(const Proposal& proposal) const {
  validate_transition(get_latest(), proposal);
  reject_reused_replicas(*this, proposal.configuration);
}

void ConfigurationHistory::append_link(std::string_view link, bool accepts_drill) {
  const std::string text = normalize_text_file(link);
  SignedProposal signed_proposal =
      text.starts_with(recovery_header) ? parse_recovery_link(text) : verify_governance_receipt(*this, text);
  validate_proposal_base(get_latest(), signed_proposal.proposal);
  verify_proposal_signatures(get_latest(), signed_proposal);
  validate_proposal(signed_proposal.proposal);
  if (signed_proposal.proposal.starts_drill() && !accepts_drill && !get_genesis().expects_drill) {
    throw_error(ErrorCode::permission_denied,
                "it is from a recovery DRILL, which needs that drill's genesis and history files");
  }
  const Checkpoint* resume = signed_proposal.proposal.find_resume_checkpoint();
  records_.push_back(
      share_record({std::move(signed_proposal.proposal.configuration), to_bytes(to_byte_view(text)),
                    resume != nullptr ? std::optional(*resume) : std::nullopt}));
}

void ConfigurationHistory::append_verified_link(LinkSummary summary, std::function<Bytes()> load_link) {
  SharedRecord record = share_record({.resume_checkpoint = summary.resume_checkpoint});
  record.deferred = std::make_shared<DeferredLink>();
  record.deferred->number = records_.back().get_number() + 1;
  record.deferred->duplicate_window_seconds = summary.duplicate_window_seconds;
  record.deferred->load_link = std::move(load_link);
  records_.push_back(std::move(record));
}

void ConfigurationHistory::append_file_text(std::string_view text) {
  const std::string normalized_text = normalize_text_file(text);
  LineReader reader(normalized_text);
  reader.expect_line("history header", history_header);
  std::vector<std::string_view> links;
  for (std::string_view rest = reader.get_remaining(); !rest.empty();) {
    const size_t link_size = get_link_size(rest);
    if (const auto link = strip_white_space(rest.substr(0, link_size)); !link.empty()) links.push_back(link);
    rest.remove_prefix(link_size);
  }
  try {
    while (get_latest().number < links.size()) {
      auto group = std::span(links).subspan(get_latest().number);
      group = group.first(std::min(group.size(), max_group_link_count));
      const auto steps = verify_steps(group);
      for (size_t index = 0; index < group.size(); ++index) {
        if (const auto& step = steps[index]) {
          reject_reused_replicas(*this, step->get_latest());
          records_.push_back(step->records_.back());
        } else {
          append_link(group[index]);
        }
      }
    }
  } catch (const Error& error) {
    throw_error(error.get_code(), "history link to configuration {}: {}", get_latest().number + 1,
                error.what());
  }
}

void ConfigurationHistory::add_shortcut(uint64_t number, std::string_view link) {
  if (find_configuration(number) != nullptr) return;
  const auto position = find_lower_bound(number);
  const Configuration& base = (*(position - 1))->configuration;
  if (base.number + 1 == number) {
    ConfigurationHistory step(base);
    step.append_link(link, get_genesis().expects_drill);
    records_.insert(position, step.records_.back());
  } else {
    records_.insert(position,
                    share_record({verify_distant_link(base, number, link), to_bytes(to_byte_view(link))}));
  }
}

ConfigurationHistory ConfigurationHistory::copy_prefix(uint64_t number) const {
  ConfigurationHistory prefix;
  prefix.records_.assign(records_.begin(),
                         number >= get_latest().number ? records_.end() : find_lower_bound(number + 1));
  return prefix;
}

void ConfigurationHistory::replace_link(uint64_t number, ByteView link) {
  SharedRecord& record = records_.at(number);
  if (!std::ranges::equal(record->link, link))
    record = share_record({record->configuration, to_bytes(link), record->resume_checkpoint});
}

LinkPage ConfigurationHistory::get_page(uint64_t first_number, size_t target_bytes) const {
  LinkPage page{{}, get_latest().number};
  size_t byte_count = 0;
  for (uint64_t number = std::max<uint64_t>(first_number, 1);
       number < records_.size() && byte_count < target_bytes; ++number) {
    byte_count += page.links.emplace_back(records_[number].load_link()).size();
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

Configuration parse_link_configuration(std::string_view link) {
  const std::string text = normalize_text_file(link);
  if (text.starts_with(recovery_header)) return parse_recovery_link(text).proposal.configuration;
  LineReader reader(text);
  reader.expect_line("receipt header", receipt_header);
  const Bytes leaf = parse_base64(reader.read_line("extra", "extra "));
  const Leaf entry = parse_leaf(leaf);
  if (entry.kind != EntryKind::governance)
    throw_error(ErrorCode::invalid_argument, "the link has no governance entry");
  return decode_value<SignedProposal>(std::get<ByteView>(entry.body)).proposal.configuration;
}

std::string format_configuration_history(const ConfigurationHistory& history) {
  std::string text = fmt::format("{}\n", history_header);
  for (uint64_t number = 1; number <= history.get_latest().number; ++number) text += history.get_link(number);
  return text;
}

ConfigurationHistory parse_configuration_history(Configuration genesis, std::string_view text) {
  ConfigurationHistory history(std::move(genesis));
  history.append_file_text(text);
  return require_expected_drill(std::move(history));
}

ConfigurationHistory load_history_file(Configuration genesis, const std::filesystem::path& path) {
  std::error_code error;
  const size_t max_bytes =
      std::filesystem::is_regular_file(path, error) ? max_history_bytes : max_history_stream_bytes;
  return parse_configuration_history(std::move(genesis), read_text_file(path, max_bytes));
}

ConfigurationHistory reload_history_file(const ConfigurationHistory& known,
                                         const std::filesystem::path& path) {
  const std::string text = normalize_text_file(read_text_file(path, max_history_bytes));
  std::string_view links = std::string_view(text).substr(text.find('\n') + 1);
  uint64_t number = 0;
  while (number < known.get_latest().number && links.starts_with(known.get_link(number + 1)))
    links.remove_prefix(known.get_link(++number).size());
  ConfigurationHistory history = known.copy_prefix(number);
  // Only the parser checks that the file is that of a drill.
  if (history.is_drill() != known.get_genesis().expects_drill)
    return parse_configuration_history(known.get_genesis(), text);
  history.append_file_text(text);
  return history;
}

ConfigurationHistory load_optional_history(Configuration genesis, const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? load_history_file(std::move(genesis), path)
                                       : require_expected_drill(ConfigurationHistory(std::move(genesis)));
}

std::filesystem::path get_default_history_path(const std::filesystem::path& genesis_path) {
  return genesis_path.parent_path() / "history.txt";
}

}  // namespace lemark
