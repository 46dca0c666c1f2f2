#include "client/fork_detector.h"

#include "common/error.h"

namespace lemark {
namespace {

constexpr auto fork_report_interval = std::chrono::seconds(1);

}  // namespace

void ForkDetector::check_certificate(const ConfigurationHistory& history,
                                     const std::shared_ptr<const CommitCertificate>& certificate) {
  std::unique_lock lock(mutex_);
  if (const auto proof =
          latest_certificate_ && !proof_ ? find_fork(*latest_certificate_, *certificate) : std::nullopt) {
    lock.unlock();
    add_proof(history, *proof);
    lock.lock();
  }
  if (proof_) throw Error(ErrorCode::unavailable, describe_fork(*proof_));
  if (!latest_certificate_) latest_certificate_ = sampled_certificate_ = certificate;
  if (certificate->checkpoint.id.term > latest_certificate_->checkpoint.id.term)
    term_end_certificate_ = latest_certificate_;
  if (certificate->checkpoint.id > latest_certificate_->checkpoint.id) latest_certificate_ = certificate;
}

void ForkDetector::add_proof(const ConfigurationHistory& history, const ForkProof& proof) {
  const std::lock_guard lock(mutex_);
  if (proof_ || !describe_failure([&] { verify_fork_proof(history, proof); }).empty()) return;
  proof_ = proof;
  next_report_time_.emplace();
}

std::optional<ForkProof> ForkDetector::get_proof() const {
  const std::lock_guard lock(mutex_);
  return proof_;
}

void ForkDetector::request_report(std::shared_ptr<const CommitCertificate> certificate) {
  const std::lock_guard lock(mutex_);
  term_end_certificate_ = std::move(certificate);
  next_report_time_.emplace();
}

ForkDetector::AddressedReport ForkDetector::take_report(const Configuration& configuration,
                                                        std::chrono::steady_clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (!next_report_time_) next_report_time_ = now + fork_report_interval;
  if (!latest_certificate_ || now < *next_report_time_) return {};
  next_report_time_ = now + fork_report_interval;
  const auto sample = std::exchange(sampled_certificate_, latest_certificate_);
  if (!proof_ && !term_end_certificate_)
    return {{*sample}, {configuration.replicas[report_count_++ % configuration.replicas.size()].id}};
  AddressedReport result{{.proof = proof_}};
  if (term_end_certificate_) result.report.certificate = *std::exchange(term_end_certificate_, nullptr);
  for (const ReplicaRecord& replica : configuration.replicas) result.receivers.push_back(replica.id);
  return result;
}

}  // namespace lemark
