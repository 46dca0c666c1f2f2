#include "client/context.h"

#include "client/certificate_cache.h"
#include "client/fork_detector.h"
#include "client/open_transfers.h"
#include "client/replica_tracker.h"
#include "common/atomic.h"
#include "common/file.h"
#include "common/text.h"
#include "http2/event_loop.h"

namespace lemark {
namespace {

constexpr Duration configuration_reload_interval = std::chrono::milliseconds(10);
constexpr Duration history_retry_interval = std::chrono::seconds(1);
constexpr Duration poll_interval_per_connection = std::chrono::microseconds(32);
constexpr size_t max_history_file_bytes = size_t{4} << 30;

std::vector<ReplicaSet> group_voters_by_site(const Configuration& configuration) {
  std::map<std::string_view, ReplicaSet> voters_by_site;
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (replica.is_voter) voters_by_site[replica.site] |= to_replica_set(replica.id);
  }
  std::vector<ReplicaSet> sites(voters_by_site.size());
  std::ranges::transform(voters_by_site, sites.begin(), [](const auto& entry) { return entry.second; });
  return sites;
}

// True if `history` has a disaster recovery that `known` lacks.
bool has_new_recovery(const ConfigurationHistory& history, const ConfigurationHistory& known) {
  for (uint64_t number = history.get_latest().number; number > 0; --number) {
    const Checkpoint* resume = history.find_resume_checkpoint(number - 1);
    if (resume == nullptr) continue;
    if (number > known.get_latest().number) return true;
    // A recovery that is prepared again for the same replicas can have the same configuration.
    const Checkpoint* known_resume = known.find_resume_checkpoint(number - 1);
    return known_resume == nullptr || *known_resume != *resume ||
           compute_configuration_digest(*history.find_configuration(number)) !=
               compute_configuration_digest(*known.find_configuration(number));
  }
  return false;
}

std::vector<ClientThread> start_client_threads(size_t thread_count) {
  std::vector<ClientThread> threads;
  while (threads.size() < thread_count) threads.push_back(start_client_thread());
  return threads;
}

}  // namespace

ClientThread start_client_thread(Duration max_poll_interval) {
  return std::make_shared<http2::EventLoop>("lemark-client", ThreadClass::relay, max_poll_interval,
                                            std::nullopt, poll_interval_per_connection);
}

ClientContext::ClientContext(ConfigurationHistory history, size_t thread_count, SharedIndex commit_index)
    : ClientContext(std::move(history), start_client_threads(thread_count), std::move(commit_index)) {}

ClientContext::ClientContext(ConfigurationHistory history, std::vector<ClientThread> threads,
                             SharedIndex commit_index)
    : view_{std::make_shared<const ConfigurationHistory>(std::move(history)), std::move(commit_index),
            std::make_shared<CertificateCache>(), std::make_shared<ForkDetector>()},
      tracker_(std::make_unique<ReplicaTracker>(group_voters_by_site(view_.history->get_latest()))),
      open_transfers_(std::make_unique<OpenTransfers>()),
      threads_(std::move(threads)) {
  if (threads_.empty()) throw_error(ErrorCode::invalid_argument, "thread_count is 0, expected at least 1");
  tracker_->set_member_count(view_.history->get_latest().members.size());
}

ClientContext::~ClientContext() = default;

std::shared_ptr<const ConfigurationHistory> ClientContext::get_configurations() const {
  const std::lock_guard lock(configurations_mutex_);
  return view_.history;
}

std::shared_ptr<const Configuration> ClientContext::get_configuration() const {
  const auto history = get_configurations();
  return {history, &history->get_latest()};
}

void ClientContext::extend_configurations(uint64_t first_number, const LinkPage& page) {
  const std::lock_guard lock(configurations_mutex_);
  if (first_number + page.links.size() <= view_.history->get_latest().number + 1) return;
  ConfigurationHistory history = *view_.history;
  history.append_page(first_number, page);
  adopt_configurations(std::move(history));
  if (cache_path_.empty()) return;
  describe_failure([this] { replace_file(cache_path_, format_configuration_history(*view_.history)); });
}

void ClientContext::cache_configurations(std::filesystem::path path, bool is_loaded) {
  const std::lock_guard lock(configurations_mutex_);
  cache_path_ = std::move(path);
  if (is_loaded) return;
  ConfigurationHistory history = *view_.history;
  describe_failure([&] { history.append_file_text(read_text_file(cache_path_, max_history_file_bytes)); });
  // Governors may have replaced a cached recovery with another.
  uint64_t number = view_.history->get_latest().number;
  while (number < history.get_latest().number && history.find_resume_checkpoint(number) == nullptr) ++number;
  adopt_configurations(history.copy_prefix(number));
}

void ClientContext::adopt_configurations(ConfigurationHistory history) {
  if (has_new_recovery(history, *view_.history)) {
    view_.commit_index = create_index_ ? create_index_(history) : std::make_shared<std::atomic<LogIndex>>(0);
    view_.certificates = std::make_shared<CertificateCache>();
    view_.fork_detector = std::make_shared<ForkDetector>();
  }
  tracker_->set_sites(group_voters_by_site(history.get_latest()));
  tracker_->set_member_count(history.get_latest().members.size());
  view_.history = std::make_shared<const ConfigurationHistory>(std::move(history));
}

std::optional<ClientContext::FileVersion> ClientContext::read_file_version(
    const std::filesystem::path& path) {
  std::error_code error;
  const FileVersion version{std::filesystem::last_write_time(path, error),
                            std::filesystem::file_size(path, error)};
  return error ? std::nullopt : std::optional(version);
}

void ClientContext::follow_history_file(std::filesystem::path path, IndexFactory create_index,
                                        FileVersion loaded_version) {
  const std::lock_guard lock(configurations_mutex_);
  history_path_ = std::move(path);
  create_index_ = std::move(create_index);
  history_file_version_ = loaded_version;
  next_reload_time_ = TimePoint();
}

void ClientContext::reload_configurations() {
  const TimePoint now = Clock::now();
  if (now < next_reload_time_.load()) return;
  next_reload_time_ = now + configuration_reload_interval;
  const std::lock_guard lock(configurations_mutex_);
  const std::optional<FileVersion> version = read_file_version(history_path_);
  if (!version || version == history_file_version_) return;
  auto result = capture_error([&] { return reload_history_file(*view_.history, history_path_); });
  auto* history = std::get_if<ConfigurationHistory>(&result);
  if (history == nullptr) {  // The file may be incomplete, or not yet readable.
    next_reload_time_ = now + history_retry_interval;
    return;
  }
  history_file_version_ = *version;
  // After an idle period, none of the known replicas may be left to report later configurations.
  const bool is_extension = history->get_latest().number > view_.history->get_latest().number &&
                            !has_new_recovery(*view_.history, *history);
  if (is_extension || has_new_recovery(*history, *view_.history)) adopt_configurations(std::move(*history));
}

ClientContext::LedgerView ClientContext::get_view() const {
  const std::lock_guard lock(configurations_mutex_);
  return view_;
}

std::shared_ptr<const CommitCertificate> ClientContext::verify_certificate(
    const CommitCertificate& certificate) {
  const auto [history, commit_index, certificates, fork_detector] = get_view();
  auto verified =
      certificates->verify_certificate(history->get_certifying_configuration(certificate.checkpoint),
                                       std::make_shared<const CommitCertificate>(certificate));
  fork_detector->check_certificate(*history, verified);
  store_max(*commit_index, verified->checkpoint.id.index);
  return verified;
}

std::optional<ForkProof> ClientContext::get_fork_proof() const { return get_fork_detector()->get_proof(); }

bool ClientContext::is_receipt_valid(const Receipt& receipt) const {
  const LedgerView view = get_view();
  const Checkpoint& checkpoint = receipt.get_range().receipts.certificate->checkpoint;
  return !view.fork_detector->get_proof() &&
         describe_failure([&] { view.history->get_certifying_configuration(checkpoint); }).empty();
}

LogIndex ClientContext::get_commit_index() const {
  const std::lock_guard lock(configurations_mutex_);
  return *view_.commit_index;
}

void ClientContext::raise_commit_index(LogIndex index) { store_max(*get_view().commit_index, index); }

std::shared_ptr<const VerifiedRange> ClientContext::verify_receipts(ReceiptRange range) {
  const auto [history, commit_index, certificates, fork_detector] = get_view();
  std::shared_ptr<const Configuration> configuration(
      history, &history->get_certifying_configuration(range.certificate->checkpoint));
  range.certificate = certificates->verify_certificate(*configuration, range.certificate);
  fork_detector->check_certificate(*history, range.certificate);
  verify_receipt_range(range);
  store_max(*commit_index, range.certificate->checkpoint.id.index);
  return std::make_shared<const VerifiedRange>(VerifiedRange{std::move(range), std::move(configuration)});
}

http2::EventLoop& ClientContext::assign_event_loop() {
  const size_t client_index = client_count_++;
  if (client_index == 1) open_transfers_->enable_sharing();
  return *threads_[client_index % threads_.size()];
}

}  // namespace lemark
