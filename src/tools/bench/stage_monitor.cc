#include "tools/bench/stage_monitor.h"

#include <curl/curl.h>

#include <map>
#include <sstream>

#include "common/toml_reader.h"

namespace lemark {
namespace {

constexpr int64_t fetch_timeout_ms = 1000;

struct StageHistogram {
  double sum_seconds = 0;
  std::map<double, double> cumulative_counts;  // By upper bound in seconds.
};

struct MetricsPage {
  std::string replica;
  double start_time = 0;
  std::map<std::string, StageHistogram> stages;
};

std::string get_label(const std::string& line, const std::string& name) {
  for (const char* separator : {"{", ","}) {
    const std::string prefix = separator + name + "=\"";
    if (const size_t index = line.find(prefix); index != std::string::npos) {
      const size_t start = index + prefix.size();
      return line.substr(start, line.find('"', start) - start);
    }
  }
  return "";
}

MetricsPage parse_page(const std::string& text) {
  MetricsPage page;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const double value = std::strtod(&line[line.rfind(' ') + 1], nullptr);
    if (line.starts_with("lemark_replica_info{")) page.replica = get_label(line, "replica");
    if (line.starts_with("lemark_start_time_seconds ")) page.start_time = value;
    if (line.starts_with("lemark_stage_seconds_sum{"))
      page.stages[get_label(line, "stage")].sum_seconds += value;
    if (line.starts_with("lemark_stage_seconds_bucket{")) {
      const double bound = std::strtod(get_label(line, "le").c_str(), nullptr);
      page.stages[get_label(line, "stage")].cumulative_counts[bound] += value;
    }
  }
  return page;
}

// Interpolates within a bucket. Above the last finite bound, it returns that bound.
double estimate_quantile_seconds(const StageHistogram& histogram, double rank) {
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [bound, count] : histogram.cumulative_counts) {
    if (std::isinf(bound)) break;
    if (count >= rank) return std::lerp(lower_bound, bound, (rank - lower_count) / (count - lower_count));
    lower_bound = bound;
    lower_count = count;
  }
  return lower_bound;
}

double to_rounded_ms(double seconds) { return std::round(seconds * 1e6) / 1000; }

// Returns "" if the replica does not answer.
std::string fetch_metrics_page(const std::string& address) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  std::string page;
  const curl_write_callback append_bytes = [](char* bytes, size_t /*size*/, size_t count, void* target) {
    static_cast<std::string*>(target)->append(bytes, count);
    return count;
  };
  curl_easy_setopt(handle.get(), CURLOPT_URL, fmt::format("http://{}/metrics", address).c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, fetch_timeout_ms);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_bytes);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &page);
  return curl_easy_perform(handle.get()) == CURLE_OK ? page : "";
}

std::vector<std::string> find_metrics_addresses(const BenchOptions& options) {
  std::vector<std::string> addresses = options.metrics_addresses;
  if (!addresses.empty() || options.connection.directory.empty()) return addresses;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    const auto path = options.connection.directory / "config" / (format_replica_name(replica) + ".toml");
    if (!exists(path)) continue;
    std::string address = TomlReader::load_file(path).get_string("monitoring_listen_address", "");
    if (!address.empty()) addresses.push_back(std::move(address));
  }
  return addresses;
}

}  // namespace

Json summarize_stages(const std::string& initial_page, const std::string& final_page) {
  MetricsPage before = parse_page(initial_page);
  MetricsPage after = parse_page(final_page);
  if (before.start_time != after.start_time) before = {};
  Json summary = Json::object();
  for (auto& [stage, histogram] : after.stages) {
    double sample_count = 0;
    for (auto& [bound, count] : histogram.cumulative_counts) {
      count -= before.stages[stage].cumulative_counts[bound];
      sample_count = count;
    }
    if (sample_count < 1) continue;
    summary[stage] = {
        {"count", std::llround(sample_count)},
        {"mean_ms", to_rounded_ms((histogram.sum_seconds - before.stages[stage].sum_seconds) / sample_count)},
        {"p50_ms", to_rounded_ms(estimate_quantile_seconds(histogram, 0.5 * sample_count))},
        {"p99_ms", to_rounded_ms(estimate_quantile_seconds(histogram, 0.99 * sample_count))}};
  }
  return summary;
}

StageMonitor::StageMonitor(const BenchOptions& options)
    : addresses_(find_metrics_addresses(options)), initial_pages_(fetch_pages()) {}

Json StageMonitor::summarize_run() const {
  const std::vector<std::string> pages = fetch_pages();
  Json summaries = Json::object();
  for (size_t index = 0; index < pages.size(); ++index) {
    Json summary = summarize_stages(initial_pages_[index], pages[index]);
    if (!summary.empty()) summaries[parse_page(pages[index]).replica] = std::move(summary);
  }
  return summaries;
}

std::vector<std::string> StageMonitor::fetch_pages() const {
  std::vector<std::string> pages(addresses_.size());
  std::ranges::transform(addresses_, pages.begin(), fetch_metrics_page);
  return pages;
}

}  // namespace lemark
