#include "gateway/gateway_monitor.h"

#include <prometheus/text_serializer.h>

#include <condition_variable>

namespace lemark {
namespace {

constexpr std::chrono::seconds probe_interval{1};
constexpr std::chrono::seconds result_lifetime{5};

prometheus::Gauge& register_gauge(prometheus::Registry& registry, const char* name, const char* help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({});
}

}  // namespace

GatewayMonitor::GatewayMonitor()
    : responses_(prometheus::BuildCounter()
                     .Name("lemark_gateway_responses_total")
                     .Help("HTTP responses, by status code")
                     .Register(registry_)),
      health_gauge_(register_gauge(registry_, "lemark_gateway_healthy", "1 if /healthz answers 200")),
      configuration_gauge_(register_gauge(registry_, "lemark_gateway_configuration_number",
                                          "The latest configuration that a probe has verified")) {}

void GatewayMonitor::probe_until_stopped(const std::stop_token& stop_token, Client& client) {
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    if (!is_probing_.exchange(true)) start_probe(client);
    if (client.get_key().is_external()) probe_key(client.get_key());
    std::unique_lock lock(mutex_);
    stop_condition.wait_for(lock, stop_token, probe_interval, [] { return false; });
  }
}

void GatewayMonitor::probe_key(const SigningKey& key) {
  std::unique_lock lock(mutex_);
  is_probing_key_ = true;
  lock.unlock();
  std::string failure = describe_failure([&] { key.sign_message(to_byte_view("lemark/health-probe/v1")); });
  lock.lock();
  is_probing_key_ = false;
  key_failure_ = std::move(failure);
}

// One replica can answer the first read. The second needs two, as balances and UUID payments do.
void GatewayMonitor::start_probe(Client& client) {
  client.refresh_configuration_async([this, &client](const auto& configuration) {
    if (std::holds_alternative<Error>(configuration)) return record_probe(client.get_name(), configuration);
    client.read_transfers_async(
        {.member = client.get_name(), .cursor = std::nullopt},
        [this, member = client.get_name(), configuration](const Result<TransferPage>& page) {
          const auto* error = std::get_if<Error>(&page);
          error == nullptr ? record_probe(member, configuration) : record_probe(member, *error);
        });
  });
}

void GatewayMonitor::record_probe(const std::string& member,
                                  const Result<std::shared_ptr<const Configuration>>& result) {
  const std::lock_guard lock(mutex_);
  is_probing_ = false;
  result_expiry_time_ = std::chrono::steady_clock::now() + result_lifetime;
  if (const auto* error = std::get_if<Error>(&result)) {
    probe_failure_ = error->what();
    return;
  }
  const Configuration& configuration = *std::get<0>(result);
  configuration_gauge_.Set(static_cast<double>(configuration.number));
  const MemberRecord* record = configuration.find_member(member);
  probe_failure_ = record == nullptr || record->is_suspended ? "the member is suspended" : "";
}

void GatewayMonitor::count_response(HttpStatus status) {
  responses_.Add({{"code", std::to_string(static_cast<int>(status))}}).Increment();
}

std::string GatewayMonitor::describe_health_failure() const {
  const std::lock_guard lock(mutex_);
  if (!key_failure_.empty()) return key_failure_;
  if (std::chrono::steady_clock::now() < result_expiry_time_) return probe_failure_;
  return is_probing_key_ ? "the key has not returned a signature"
                         : "no majority of the replicas, or no second replica, has answered recently";
}

HttpResponse GatewayMonitor::format_health() const {
  const std::string failure = describe_health_failure();
  if (!failure.empty()) return make_error_response(HttpStatus::unavailable, failure);
  return {HttpStatus::ok, "text/plain", "ok\n"};
}

HttpResponse GatewayMonitor::format_metrics() const {
  health_gauge_.Set(describe_health_failure().empty() ? 1 : 0);
  return {HttpStatus::ok, "text/plain; version=0.0.4",
          prometheus::TextSerializer().Serialize(registry_.Collect())};
}

}  // namespace lemark
