#include "history_replication/catalog_certifier.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"

namespace lemark {
namespace {

// Between two proposals of the whole cluster, on average. A shorter scrub interval replaces it.
constexpr Duration max_proposal_interval = std::chrono::seconds(10);
// A proposal is sent once per election timeout.
constexpr int max_send_count = 30;
// One peer's proposals get at most this fraction of the archive queue's time.
constexpr int proposer_share_divisor = 4;

}  // namespace

bool CatalogCertifier::can_sign() const {
  return adopter_.is_enabled() &&
         contains_replica(configurations_.get_latest()->get_voters(), runtime_.get_self());
}

void CatalogCertifier::handle_message(const Cause& cause, const CatalogProposal& message) {
  if (!can_sign() || message.base_version != adopter_.get_version()) return;
  if (message.tail.size() > max_extension_bytes) {
    throw_error(ErrorCode::invalid_argument, "the extension has {} bytes, expected at most {}",
                message.tail.size(), max_extension_bytes);
  }
  Proposer& proposer = proposers_[cause.sender];
  const Duration start_time = runtime_.get_time();
  if (start_time < proposer.next_verification_time) return;
  const Digest digest = compute_sha256({encode_fields(message)});
  if (digest == proposer.signed_proposal_digest)
    return messenger_.send_message(cause.sender, proposer.signature);
  const auto extension = decode_value<CatalogExtension>(message.tail);
  if (extension.configuration_number != configurations_.get_latest()->number) return;
  proposer.next_verification_time = Duration::max();
  const auto finish_verification = [=, this, &proposer,
                                    peer = cause.sender](const Result<CatalogVersion>& result) {
    proposer.next_verification_time =
        start_time + (runtime_.get_time() - start_time) * proposer_share_divisor;
    if (const auto* version = std::get_if<CatalogVersion>(&result)) {
      const std::optional<Signature> signature = signer_.attest_catalog(*version);
      if (!signature) return;
      proposer.signed_proposal_digest = digest;
      proposer.signature = {*version, *signature};
      return messenger_.send_message(peer, proposer.signature);
    }
    const auto& error = std::get<Error>(result);
    spdlog::debug("cannot sign the catalog of {}: {}", format_replica_name(peer), error.what());
    if (error.get_code() == ErrorCode::bad_signature)
      runtime_.environment.increment_counter("catalog_proposal_refused");
  };
  runtime_.submit_job(
      JobQueue::archive,
      [=, this, base = adopter_.get_root(), history = configurations_.get_configurations()]() -> Completion {
        return std::bind_front(
            finish_verification, capture_error([&] {
              return shared_catalog_.apply_extension(*base, extension, *history).compute_version();
            }));
      });
}

void CatalogCertifier::handle_message(const Cause& cause, const CatalogSignature& message) {
  if (proposal_ && proposal_->version == message.version) add_signature({cause.sender, message.signature});
}

void CatalogCertifier::add_signature(const ReplicaSignature& signature) {
  CertifiedCatalog& catalog = proposal_->catalog;
  const auto configuration = configurations_.get_latest();
  if (configuration->number != catalog.root.configuration_number) return proposal_.reset();
  if (contains_replica(collect_replicas(catalog.signatures), signature.replica)) return;
  verify_replica_signatures(*configuration,
                            encode_catalog_statement(runtime_.get_origin(), proposal_->version), {signature});
  catalog.signatures.push_back(signature);
  if (!contains_majority(collect_replicas(catalog.signatures), configuration->get_voters())) return;
  runtime_.environment.increment_counter("catalog_certified");
  if (proposal_->is_full) next_proposal_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  adopter_.add_catalog(std::move(catalog));
  proposal_.reset();
}

void CatalogCertifier::schedule_proposal() {
  const Duration interval =
      std::max(runtime_.options.heartbeat_interval,
               std::min(runtime_.options.history.scrub_interval, max_proposal_interval));
  const auto replica_count = static_cast<int>(configurations_.get_latest()->replicas.size());
  next_proposal_time_ = runtime_.get_time() + runtime_.draw_duration(2 * replica_count * interval);
}

void CatalogCertifier::start_proposal() {
  is_building_ = true;
  const auto build_proposal = [this, base = adopter_.get_root(), base_version = adopter_.get_version(),
                               omits_patterns = std::exchange(omits_spelling_patterns_, false),
                               history =
                                   configurations_.get_configurations()]() -> std::optional<OwnProposal> {
    auto extension = shared_catalog_.build_extension(*base, history->get_latest().number);
    if (!extension) return std::nullopt;
    if (omits_patterns) extension->spelling_patterns.clear();
    CatalogRoot root = shared_catalog_.apply_extension(*base, *extension, *history);
    return OwnProposal{
        {base_version, SharedBytes(encode_fields(*extension))},
        root.compute_version(),
        {std::move(root)},
        std::max(extension->segments.size(), extension->tables.size()) >= max_extension_record_count};
  };
  runtime_.submit_job(JobQueue::archive, [this, build_proposal]() -> Completion {
    return [this, result = capture_error(build_proposal)] {
      is_building_ = false;
      schedule_proposal();
      if (const auto* error = std::get_if<Error>(&result))
        return spdlog::debug("cannot propose a catalog: {}", error->what());
      proposal_ = std::get<0>(result);
      next_send_time_ = {};
      if (!proposal_) return;
      if (const auto signature = signer_.attest_catalog(proposal_->version))
        add_signature({runtime_.get_self(), *signature});
    };
  });
}

void CatalogCertifier::handle_tick() {
  if (!can_sign()) return;
  const Duration now = runtime_.get_time();
  if (!next_proposal_time_) return schedule_proposal();
  if (proposal_ && (proposal_->message.base_version != adopter_.get_version() ||
                    proposal_->send_count == max_send_count)) {
    omits_spelling_patterns_ = proposal_->send_count == max_send_count;
    proposal_.reset();
  }
  if (!proposal_) {
    if (!is_building_ && now >= *next_proposal_time_) start_proposal();
  } else if (now >= next_send_time_) {
    next_send_time_ = now + runtime_.options.election_timeout;
    ++proposal_->send_count;
    messenger_.broadcast_message(proposal_->message);
  }
}

}  // namespace lemark
