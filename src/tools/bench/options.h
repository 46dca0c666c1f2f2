#pragma once

#include "tools/bench/payload.h"
#include "tools/common/options.h"

namespace lemark {

constexpr double max_bench_seconds = 86'400;

enum class ReadKind : uint8_t { mixed, balance, status, receipt, old_receipt };

enum class Traffic : uint8_t { custom, bank, batched };

// `lemark bench --help` describes each option.
struct BenchOptions {
  ConnectionOptions connection;
  Traffic traffic = Traffic::custom;
  double rate = 1000;
  double duration_seconds = 10;
  PayloadKind payload_kind = PayloadKind::xml;
  size_t payload_bytes = 1024;
  size_t transfers_per_signature = max_batch_transfer_count;
  size_t pipeline_depth = ClientOptions().pipeline_depth;
  bool send_uncompressed = false;
  bool uses_congestion_control = true;
  bool shares_requests = true;
  double read_fraction = 0.05;
  ReadKind read_kind = ReadKind::mixed;
  size_t account_count = 10'000;
  size_t connection_count = 0;  // At least one per member.
  size_t thread_count = 0;      // 0 derives it from the rate.
  std::vector<std::string> member_names;
  bool has_independent_members = false;
  bool has_uuid_references = false;
  bool has_identities = false;
  bool confirms_reads = false;  // Otherwise a wrong answer of any replica shows.
  bool is_ledger_wide = false;
  bool follows_feeds = false;
  double burst_factor = 1;
  double resubmit_seconds = 0;  // 0 leaves retries to the client library.
  double max_resubmit_ratio = 3;
  double surge_rate = 0;
  double surge_start_seconds = 0;
  double surge_duration_seconds = 30;
  std::string surge_member;  // Empty for all members.
  size_t bulk_transfer_count = 0;
  double bulk_interval_seconds = 10;
  std::filesystem::path workload_path;
  std::filesystem::path record_path;
  std::filesystem::path plot_path;
  std::string validator_address;
  std::vector<std::string> metrics_addresses;
  bool allow_partial = false;
  bool is_coordinated = false;
  bool use_json = false;
};

}  // namespace lemark
