#include "replica/log_replay.h"

#include <spdlog/spdlog.h>

#include "replica/certifier.h"
#include "replica/log_writer.h"
#include "replica/replicated_log.h"
#include "replica/signature_checks.h"
#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

// A certificate costs several signature checks, so only one per this many entries is verified.
constexpr uint64_t entries_per_commit = 20'000;

class LogReplay {
 public:
  explicit LogReplay(ReplicaContext& context) : context_(context) {}

  bool accept_record(const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) return accept_frame(*frame);
    remember_certificate(std::get<CommitCertificate>(record));
    return true;
  }

  void finish_replay() {
    apply_certificate();
    // A certified root covers the members' signatures, so only uncommitted frames need that check.
    Consensus& consensus = context_.consensus;
    for (LogIndex index = consensus.get_commit_id().index + 1; index <= consensus.get_last_id().index;) {
      const Frame& frame = *context_.log->find_frame(index)->frame;
      const auto batches = capture_error([&] { return verify_frame_batches(context_.get_origin(), frame); });
      if (const auto* error = std::get_if<Error>(&batches)) {
        throw_error(ErrorCode::corrupt_data,
                    "the stored frame at index {} is forged: {}; move {} aside to recover from the peers",
                    index, error->what(), context_.options.data_directory.string());
      }
      index += frame.header.entry_count;
    }
    if (consensus.get_last_id() > consensus.get_durable_id()) {
      consensus.sync_log(consensus.get_last_id(), context_.log_writer->get_store().get_synced_index());
    }
  }

 private:
  // A frame that needs a damaged run ends the log, as a damaged frame does. The peers then supply both.
  bool look_up_frame(const Frame& frame, std::span<const SharedBatch> batches,
                     std::vector<BatchLookup>& lookups) {
    try {
      lookups = context_.snapshot_keeper->get_replay_check().look_up_frame(frame, batches);
      return true;
    } catch (const Error& error) {
      const bool has_peer = context_.ledger.get_configuration()->replicas.size() > 1;
      if (error.get_code() != ErrorCode::corrupt_data || !has_peer) throw;
      spdlog::error("the stored frame at index {} cannot be replayed, so the log ends before it: {}",
                    frame.header.first_index, error.what());
      context_.environment.increment_counter("replay_ended_by_damaged_run");
      return false;
    }
  }

  bool accept_frame(const SharedFrame& frame) {
    const auto batches = capture_error([&] { return decompress_batches(frame->batches); });
    const auto* parsed_batches = std::get_if<std::vector<SharedBatch>>(&batches);
    std::vector<BatchLookup> lookups;
    if (parsed_batches != nullptr && !look_up_frame(*frame, *parsed_batches, lookups)) return false;
    try {
      if (parsed_batches == nullptr) throw Error(std::get<Error>(batches));
      if (frame->header.get_previous_id() != context_.consensus.get_last_id()) {
        throw_error(ErrorCode::corrupt_data, "it does not follow entry {}",
                    format_transaction_id(context_.consensus.get_last_id()));
      }
      context_.log->accept_frame(frame, *parsed_batches, lookups, {});
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::io_failure) throw;
      spdlog::error("the stored frame at index {} is invalid, so the log ends before it: {}",
                    frame->header.first_index, error.what());
      context_.environment.increment_counter("stored_frame_invalid");
      return false;
    }
    context_.snapshot_keeper->get_replay_check().accept_frame(frame->header.get_last_id());
    if (frame->certificate) remember_certificate(*frame->certificate);
    return true;
  }

  void remember_certificate(const CommitCertificate& certificate) {
    if (context_.consensus.find_checkpoint(certificate.checkpoint.id) == nullptr) return;
    if (!certificate_ || certificate.checkpoint.id > certificate_->checkpoint.id) certificate_ = certificate;
    if (context_.log->count_uncommitted_entries() >= entries_per_commit) apply_certificate();
  }

  void apply_certificate() {
    if (!certificate_) return;
    // The commit can build a snapshot. An Error from that leaves it half done, and must stop the replica.
    const auto signers = capture_error([&] { return verify_certificate(context_, *certificate_); });
    if (const auto* error = std::get_if<Error>(&signers)) {
      spdlog::error("ignored an invalid stored certificate: {}", error->what());
      context_.environment.increment_counter("stored_certificate_invalid");
    } else {
      context_.certifier->learn_certificate(*certificate_, {});
    }
    certificate_.reset();
  }

  ReplicaContext& context_;
  std::optional<CommitCertificate> certificate_;  // The highest so far, not yet verified.
};

}  // namespace

void replay_log(ReplicaContext& context) {
  LogReplay replay(context);
  context.log->set_replaying(true);
  LogStore& store = context.log_writer->get_store();
  const LogIndex base_index = context.consensus.get_last_id().index;
  try {
    store.replay_records(base_index + 1,
                         [&replay](const LogRecord& record) { return replay.accept_record(record); });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data || !context.snapshot_keeper->is_repairing()) throw;
    context.snapshot_keeper->get_store().get_pieces().remove_damaged_pieces();
    throw_error(ErrorCode::corrupt_data,
                "{}; it was removed from {}, and the next start rebuilds the snapshot", error.what(),
                (context.options.data_directory / "snapshots").string());
  }
  if (const auto& certified = context.snapshot_keeper->get_certified()) {
    // A crash may have interrupted the snapshot's installation, and left a divergent tail below it.
    if (context.consensus.get_last_id().index == base_index) store.restart_at(base_index + 1);
    context.certifier->learn_certificate(certified->proof.certificate, {});
  }
  replay.finish_replay();
  context.log->set_replaying(false);
}

}  // namespace lemark
