#pragma once

#include "tools/bench/payload.h"
#include "tools/common/options.h"

namespace lemark {

constexpr double max_bench_seconds = 86'400;

enum class ReadKind : uint8_t { mixed, balance, status, receipt };

// `lemark bench --help` describes each option.
struct BenchOptions {
  ConnectionOptions connection;
  double rate = 1000;
  double duration_seconds = 10;
  PayloadKind payload_kind = PayloadKind::xml;
  size_t payload_bytes = 1024;
  size_t transfers_per_signature = max_batch_transfer_count;
  size_t pipeline_depth = ClientOptions().pipeline_depth;
  bool send_uncompressed = false;
  double read_fraction = 0.05;
  ReadKind read_kind = ReadKind::mixed;
  size_t account_count = 10'000;
  size_t connection_count = 0;  // At least one per member.
  size_t thread_count = 0;      // 0 derives it from the rate.
  std::vector<std::string> member_names;
  std::filesystem::path workload_path;
  std::filesystem::path record_path;
  std::filesystem::path plot_path;
  std::string validator_address;
  bool allow_partial = false;
  bool use_json = false;

  // Transfers and reads per second.
  double get_request_rate() const { return rate / (1 - read_fraction); }
};

}  // namespace lemark
