// A closed-loop load generator for etcd, with the payloads of `lemark bench`. A closed loop finds the
// highest throughput, and reports a lower latency than an open loop would, so both favour etcd.

#include <absl/synchronization/mutex.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <ctime>
#include <deque>
#include <thread>

#include "client/backoff.h"
#include "etcd_kv.pb.h"
#include "tools/bench/measurements.h"
#include "tools/bench/workload.h"

namespace lemark {
namespace {

struct LoadOptions {
  std::string address;
  size_t concurrency = 64;
  size_t puts_per_request = 1;
  size_t thread_count = 8;
  double duration_seconds = 5;
  bool use_random_payload = false;
};

struct LoadResults {
  Histogram latencies;
  FailureCounter failures;
};

// One connection with its own thread, which keeps `concurrency` requests outstanding.
class PutWorker {
 public:
  PutWorker(const LoadOptions& options, const PayloadGenerator& payloads, LoadResults& results)
      : options_(options), payloads_(payloads), results_(results), stub_(create_channel(options.address)) {}

  void start_requests(size_t concurrency, TimePoint end_time) {
    end_time_ = end_time;
    thread_ = std::jthread([this, concurrency] { run_requests(concurrency); });
  }

 private:
  struct Call {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<etcd_kv::Response>> reader;
    etcd_kv::Response response;
    grpc::Status status;
    TimePoint send_time = Clock::now();
  };

  static std::shared_ptr<grpc::Channel> create_channel(const std::string& address) {
    grpc::ChannelArguments arguments;
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    return grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), arguments);
  }

  void fill_put(etcd_kv::PutRequest& put) {
    const TransferRequest transfer{.reference = fmt::format("{}-{}", run_id_, ++put_count_),
                                   .created_at = get_current_timestamp(),
                                   .currency = "EUR"};
    put.set_key(transfer.reference);
    put.set_value(payloads_.generate_payload(transfer, "12.50", "BANKDE01XXX", "BANKDE02XXX", generator_));
  }

  void send_request() {
    etcd_kv::TxnRequest transaction;
    for (size_t count = 0; count < options_.puts_per_request; ++count) {
      fill_put(*transaction.add_success()->mutable_put());
    }
    auto call = std::make_unique<Call>();
    call->context.set_deadline(std::chrono::system_clock::now() + std::chrono::seconds(30));
    call->reader = options_.puts_per_request == 1
                       ? stub_.PrepareUnaryCall(&call->context, "/etcdserverpb.KV/Put",
                                                transaction.success(0).put(), &queue_)
                       : stub_.PrepareUnaryCall(&call->context, "/etcdserverpb.KV/Txn", transaction, &queue_);
    call->reader->StartCall();
    Call* tag = call.release();
    tag->reader->Finish(&tag->response, &tag->status, tag);
  }

  void run_requests(size_t concurrency) {
    for (size_t count = 0; count < concurrency; ++count) send_request();
    void* tag = nullptr;
    for (bool is_ok = false; concurrency > 0 && queue_.Next(&tag, &is_ok);) {
      const std::unique_ptr<Call> call(static_cast<Call*>(tag));
      const TimePoint now = Clock::now();
      if (call->status.ok()) {
        results_.latencies.add_sample(std::chrono::duration_cast<Duration>(now - call->send_time));
      } else {
        results_.failures.add_failure(call->status.error_message());
      }
      if (now < end_time_) {
        send_request();
      } else {
        --concurrency;
      }
    }
  }

  const LoadOptions& options_;
  const PayloadGenerator& payloads_;
  LoadResults& results_;
  const std::string run_id_ = generate_run_id();
  RandomGenerator generator_{std::random_device{}()};
  uint64_t put_count_ = 0;
  TimePoint end_time_;
  grpc::TemplatedGenericStub<google::protobuf::Message, etcd_kv::Response> stub_;
  grpc::CompletionQueue queue_;
  std::jthread thread_;
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run_load(const LoadOptions& options) {
  // Debian's Abseil enables a deadlock detector that serialises every mutex operation.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const PayloadGenerator payloads(options.use_random_payload ? PayloadKind::random : PayloadKind::xml,
                                  BenchOptions().payload_bytes, std::random_device{}());
  LoadResults results;
  const size_t thread_count = std::min(options.thread_count, options.concurrency);
  const double start_cpu_seconds = get_cpu_seconds();
  const TimePoint start_time = Clock::now();
  {
    std::deque<PutWorker> workers;
    for (size_t index = 0; index < thread_count; ++index) {
      workers.emplace_back(options, payloads, results)
          .start_requests((options.concurrency + index) / thread_count,
                          start_time + to_duration(options.duration_seconds));
    }
  }
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  print_json({{"puts_per_second",
               static_cast<double>(results.latencies.get_count() * options.puts_per_request) / seconds},
              {"p50_ms", results.latencies.get_quantile_ms(0.5)},
              {"p99_ms", results.latencies.get_quantile_ms(0.99)},
              {"failed_request_count", results.failures.get_count()},
              {"first_failure", results.failures.get_first_description()},
              // Near 1, the generator would be the bottleneck.
              {"generator_utilization",
               (get_cpu_seconds() - start_cpu_seconds) / seconds / static_cast<double>(thread_count)}});
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {
  lemark::LoadOptions options;
  CLI::App app("Writes new 1 KB values to etcd, and prints throughput and latency as JSON");
  app.add_option("--address", options.address, "host:port of the leader")->required();
  app.add_option("--concurrency", options.concurrency, "Outstanding requests")->check(CLI::PositiveNumber);
  app.add_option("--puts-per-request", options.puts_per_request, "Above 1, a request is a transaction")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Threads and connections")->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_flag("--random", options.use_random_payload, "Incompressible values instead of pacs.008 messages");
  CLI11_PARSE(app, argument_count, arguments);
  lemark::run_load(options);
}
