#include "audit/record_pipeline.h"

#include "common/codec.h"

namespace lemark {
namespace {

// The executing thread takes all queued records at once, so at most twice as many are in memory.
constexpr size_t max_queued_record_count = 96;

// Execution reads no payload, except that of a command. Without them the text fields are adjacent, so the
// executing core streams them instead of missing its cache once for each transfer.
SharedBatch remove_payloads(const SignedBatch& batch) {
  const auto list_texts = [](TransferFields& fields) {
    return std::array{&fields.debtor_account, &fields.creditor_account, &fields.currency, &fields.reference};
  };
  SignedBatch copy = batch;
  Bytes texts = to_bytes(to_byte_view(copy.member));
  for (BatchItem& item : copy.items) {
    for (const std::string_view* text : list_texts(item.fields))
      ByteWriter(texts).write_raw(to_byte_view(*text));
  }
  copy.encoded = SharedBytes(std::move(texts));
  ByteReader reader(copy.encoded.get_view());
  copy.member = to_string_view(reader.read_raw(copy.member.size()));
  for (BatchItem& item : copy.items) {
    item.payload = {};
    item.fields.member = copy.member;
    for (std::string_view* text : list_texts(item.fields))
      *text = to_string_view(reader.read_raw(text->size()));
  }
  return std::make_shared<const SignedBatch>(std::move(copy));
}

PreparedRecord prepare_record(const LogRecord& record, std::string_view origin,
                              const SharedStoredReferences& references, const PreparationBasis& basis) {
  PreparedRecord prepared{.record = record, .references = references};
  if (const auto* frame = std::get_if<SharedFrame>(&record)) {
    FramePreparation& preparation = prepared.preparation;
    preparation.batches = verify_frame_batches(origin, **frame);
    preparation.lookup = look_up_batches(references, preparation.batches);
    preparation.stated_leaves = hash_stated_leaves(**frame, preparation.batches);
    for (SharedBatch& batch : preparation.batches) {
      if (batch->rules_version < queue_rules_version) batch = remove_payloads(*batch);
    }
    preparation.transfers = prepare_transfers(basis, preparation.batches);
  }
  return prepared;
}

}  // namespace

RecordPipeline::RecordPipeline(const AuditContext& context, LedgerSource source,
                               SharedStoredReferences references, PreparationBasis basis)
    : context_(context),
      epoch_(source.branch.get_epoch()),
      references_(std::move(references)),
      basis_(std::move(basis)),
      thread_([this, source = std::move(source)] {
        try {
          read_ledger_records(
              source, [this](const LogRecord& record) { return queue_record(record); }, outcome_.report);
        } catch (const Error& error) {
          outcome_.error = error;
        } catch (const std::filesystem::filesystem_error& error) {
          outcome_.error = Error(ErrorCode::io_failure, error.what());
        }
        const std::lock_guard lock(mutex_);
        is_finished_ = true;
        changed_.notify_all();
      }) {}

RecordPipeline::~RecordPipeline() { finish_reading(); }

bool RecordPipeline::queue_record(const LogRecord& record) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return is_stopping_ || queued_records_.size() < max_queued_record_count; });
  if (is_stopping_) return false;
  std::vector<PendingRecord> used_records = std::exchange(used_records_, {});
  SharedStoredReferences references = references_;
  PreparationBasis basis = basis_;
  lock.unlock();
  used_records.clear();
  const auto* frame = std::get_if<SharedFrame>(&record);
  const std::string_view origin = epoch_ != nullptr && frame != nullptr
                                      ? epoch_->history.get_origin((*frame)->header.first_index)
                                      : context_.genesis.origin;
  PendingRecord pending = run_on_pool(
      context_.pool, [record, origin, references = std::move(references), basis = std::move(basis)] {
        return prepare_record(record, origin, references, basis);
      });
  lock.lock();
  queued_records_.push_back(std::move(pending));
  changed_.notify_all();
  return true;
}

const PreparedRecord* RecordPipeline::take_record() {
  {
    std::unique_lock lock(mutex_);
    if (!taken_records_.empty()) {
      used_records_.push_back(std::move(taken_records_.front()));
      taken_records_.pop_front();
    }
    if (taken_records_.empty()) {
      changed_.wait(lock, [this] { return !queued_records_.empty() || is_finished_; });
      taken_records_.swap(queued_records_);
      changed_.notify_all();
    }
  }
  return taken_records_.empty() ? nullptr : &taken_records_.front().get();
}

void RecordPipeline::set_execution_state(SharedStoredReferences references, PreparationBasis basis) {
  const std::lock_guard lock(mutex_);
  references_ = std::move(references);
  basis_ = std::move(basis);
}

const ReadOutcome& RecordPipeline::finish_reading() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return is_finished_; });
  // The tasks read the snapshot pieces of this replay, so none may outlive it.
  for (const auto* records : {&taken_records_, &queued_records_}) {
    for (const PendingRecord& record : *records) record.wait();
  }
  return outcome_;
}

}  // namespace lemark
