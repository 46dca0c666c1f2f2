// Open-loop lookups of random old receipts on one replica, as the auditor. Every receipt is verified.

#include <CLI/CLI.hpp>
#include <iostream>
#include <latch>
#include <random>
#include <thread>

#include "presentation/formats.h"
#include "tools/bench/histogram.h"
#include "tools/common/connect.h"

namespace lemark {
namespace {

using Clock = std::chrono::steady_clock;
using Clients = std::vector<std::unique_ptr<Client>>;

constexpr size_t client_count = 6;

struct Options {
  ConnectionOptions connection;
  std::string replica_name = "r0";
  std::string key_kind = "time";
  double rate = 10'000;
  double duration_seconds = 10;
  LogIndex max_index = UINT64_MAX;
};

struct Sample {
  EntryId id;
  ReferenceKey key;
};

// Returns the transfer at `index`, or nothing for another entry.
std::optional<Sample> read_sample(Client& client, Term latest_term, LogIndex index) {
  for (Term term = 1; term <= latest_term; ++term) {
    const TransferAnswer answer = client.get_status({EntryId{term, index}, true});
    if (!answer.receipt) continue;
    const Leaf leaf = answer.receipt->get_leaf();
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    if (transfer == nullptr) break;
    const TransferFields& fields = transfer->fields;
    return Sample{leaf.id, {std::string(fields.member), std::string(fields.reference), fields.created_at}};
  }
  return std::nullopt;
}

// Each lookup gets its own random transfer.
std::vector<Sample> draw_samples(const Options& options, const Clients& clients) {
  constexpr size_t thread_count = 768;
  const ReplicaStatus status = clients[0]->get_replica_status(parse_replica_name(options.replica_name));
  std::vector<Sample> samples(static_cast<size_t>(options.rate * options.duration_seconds));
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < thread_count; ++thread) {
    threads.emplace_back([&, thread] {
      std::mt19937_64 random(std::random_device{}());
      for (size_t offset = thread; offset < samples.size();) {
        const LogIndex index = 1 + random() % std::min(options.max_index, status.commit_index);
        if (auto sample = read_sample(*clients[thread % client_count], status.term, index)) {
          samples[std::exchange(offset, offset + thread_count)] = std::move(*sample);
        }
      }
    });
  }
  threads.clear();
  return samples;
}

StatusQuery make_query(const Sample& sample, std::string_view key_kind) {
  if (key_kind == "id") return {sample.id, true};
  ReferenceKey key = sample.key;
  if (key_kind == "date") key.created_day = Duration(*key.created_at) / std::chrono::days(1);
  if (key_kind != "time") key.created_at.reset();
  return {key, true};
}

bool run_benchmark(const Options& options) {
  const auto context = std::make_shared<ClientContext>(load_configurations(options.connection), client_count);
  const Identity identity = load_identity(options.connection, "auditor");
  Clients clients;
  while (clients.size() < client_count) {
    clients.push_back(std::make_unique<Client>(context, identity.name, identity.key));
  }
  const std::vector<Sample> samples = draw_samples(options, clients);
  // The script that runs this program evicts the segments from the page cache here, and then closes standard
  // input.
  fmt::print(stderr, "drew {} transfers; waiting for the end of standard input\n", samples.size());
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());

  Histogram latencies;
  std::atomic<uint64_t> failed_count = 0;
  std::latch remaining(static_cast<ptrdiff_t>(samples.size()));
  const auto start_time = Clock::now();
  for (size_t offset = 0; offset < samples.size(); ++offset) {
    const auto send_time = start_time + to_duration(static_cast<double>(offset) / options.rate);
    std::this_thread::sleep_until(send_time);
    clients[offset % client_count]->get_status_async(
        make_query(samples[offset], options.key_kind),
        [&, send_time, expected_id = samples[offset].id](const Result<TransferAnswer>& result) {
          const auto* answer = std::get_if<TransferAnswer>(&result);
          if (answer == nullptr || !answer->receipt || answer->id != expected_id) ++failed_count;
          latencies.add_sample(std::chrono::duration_cast<Duration>(Clock::now() - send_time));
          remaining.count_down();
        },
        parse_replica_name(options.replica_name));
  }
  remaining.wait();
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  print_json({{"lookup_count", samples.size()},
              {"failed_count", failed_count.load()},
              {"lookups_per_second", static_cast<double>(samples.size()) / elapsed.count()},
              {"p50_ms", latencies.get_quantile_ms(0.5)},
              {"p99_ms", latencies.get_quantile_ms(0.99)},
              {"max_ms", latencies.get_max_ms()}});
  clients.clear();
  return failed_count == 0;
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {
  lemark::Options options;
  CLI::App app("Look up random old receipts on one replica. Starts at the end of standard input.");
  lemark::add_connection_options(app, options.connection);
  app.add_option("--replica", options.replica_name, "The replica to ask")->capture_default_str();
  app.add_option("--key", options.key_kind,
                 "The transaction ID, or the reference with its time, date or alone")
      ->check(CLI::IsMember({"id", "time", "date", "reference"}))
      ->capture_default_str();
  app.add_option("--rate", options.rate, "Lookups per second")->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--max-index", options.max_index, "The newest entry to look up")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  return lemark::run_benchmark(options) ? 0 : 1;
}
