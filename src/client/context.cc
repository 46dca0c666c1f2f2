#include "client/context.h"

#include "client/certificate_cache.h"
#include "client/event_loop.h"
#include "client/replica_tracker.h"
#include "common/atomic.h"
#include "rpc/credentials.h"

namespace lemark {

ClientContext::ClientContext(ConfigurationHistory history, size_t thread_count,
                             std::shared_ptr<std::atomic<LogIndex>> commit_index)
    : history_(std::make_shared<const ConfigurationHistory>(std::move(history))),
      commit_index_(std::move(commit_index)),
      certificates_(std::make_unique<CertificateCache>()),
      tracker_(std::make_unique<ReplicaTracker>(history_->get_latest().get_voters())) {
  if (thread_count == 0) throw_error(ErrorCode::invalid_argument, "thread_count is 0, expected at least 1");
  configure_grpc_runtime();
  while (event_loops_.size() < thread_count) event_loops_.push_back(std::make_unique<EventLoop>());
}

ClientContext::~ClientContext() = default;

std::shared_ptr<const ConfigurationHistory> ClientContext::get_history() const {
  const std::lock_guard lock(history_mutex_);
  return history_;
}

std::shared_ptr<const Configuration> ClientContext::get_configuration() const {
  const auto history = get_history();
  return {history, &history->get_latest()};
}

void ClientContext::extend_history(uint64_t first_number, const HistoryPage& page) {
  const std::lock_guard lock(history_mutex_);
  if (first_number + page.links.size() <= history_->get_latest().number + 1) return;
  auto history = std::make_shared<ConfigurationHistory>(*history_);
  history->append_page(first_number, page);
  tracker_->set_voters(history->get_latest().get_voters());
  history_ = std::move(history);
}

std::shared_ptr<const CommitCertificate> ClientContext::verify_certificate(
    const CommitCertificate& certificate) {
  auto verified =
      certificates_->verify_certificate(get_history()->get_certifying_configuration(certificate.checkpoint),
                                        std::make_shared<const CommitCertificate>(certificate));
  raise_commit_index(verified->checkpoint.id.index);
  return verified;
}

void ClientContext::raise_commit_index(LogIndex index) { store_max(*commit_index_, index); }

std::shared_ptr<const VerifiedRange> ClientContext::verify_receipts(ReceiptRange range) {
  const auto history = get_history();
  std::shared_ptr<const Configuration> configuration(
      history, &history->get_certifying_configuration(range.certificate->checkpoint));
  range.certificate = certificates_->verify_certificate(*configuration, range.certificate);
  verify_receipt_range(range);
  raise_commit_index(range.certificate->checkpoint.id.index);
  return std::make_shared<const VerifiedRange>(VerifiedRange{std::move(range), std::move(configuration)});
}

EventLoop& ClientContext::assign_event_loop() { return *event_loops_[client_count_++ % event_loops_.size()]; }

}  // namespace lemark
