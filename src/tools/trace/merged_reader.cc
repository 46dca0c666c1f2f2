#include "tools/trace/merged_reader.h"

#include <deque>

#include "trace/trace_reader.h"
#include "validator/directory_validation.h"

namespace lemark {
namespace {

constexpr size_t chunk_bytes = size_t{64} << 10;

}  // namespace

class MergedTraceReader::RecordSource : public TraceConsumer {
 public:
  explicit RecordSource(const std::filesystem::path& directory) : reader_(directory, {}) {}

  // Returns nullptr at the end of the trace. Damage is thrown once the records before it are consumed.
  const TraceRecord* peek_record() {
    while (records_.empty() && !is_finished_) {
      try {
        const TraceChunk chunk = reader_.read_chunk(chunk_bytes);
        is_finished_ = chunk.records.empty();
        decoder_.decode_chunk(chunk, *this);
      } catch (const Error&) {
        damage_ = std::current_exception();
        is_finished_ = true;
      }
    }
    if (records_.empty() && damage_) std::rethrow_exception(damage_);
    return records_.empty() ? nullptr : &records_.front();
  }
  void pop_record() { records_.pop_front(); }
  ReplicaId get_replica() const { return decoder_.get_header().replica; }

  void consume_record(const TraceRecord& record) override { records_.push_back(record); }

 private:
  TraceReader reader_;
  TraceDecoder decoder_;
  std::deque<TraceRecord> records_;
  std::exception_ptr damage_;
  bool is_finished_ = false;
};

MergedTraceReader::MergedTraceReader(const std::filesystem::path& directory) {
  if (!list_trace_files(directory).empty()) {
    sources_.push_back(std::make_unique<RecordSource>(directory));
    return;
  }
  for (const auto& [replica, path] : find_trace_directories(directory)) {
    sources_.push_back(std::make_unique<RecordSource>(path));
  }
}

MergedTraceReader::~MergedTraceReader() = default;

std::optional<ReplicaStep> MergedTraceReader::read_step() {
  std::erase_if(sources_, [](const auto& source) { return source->peek_record() == nullptr; });
  if (sources_.empty()) return std::nullopt;
  RecordSource& earliest = **std::ranges::min_element(
      sources_, {}, [](const auto& source) { return source->peek_record()->wall_time; });
  const ReplicaStep step{earliest.get_replica(), *earliest.peek_record()};
  earliest.pop_record();
  return step;
}

}  // namespace lemark
