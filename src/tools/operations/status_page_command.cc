#include <future>
#include <mutex>

#include "client/signing_thread.h"
#include "http/page_server.h"
#include "server/process.h"
#include "tools/common/validator_address.h"
#include "tools/operations/commands.h"
#include "tools/operations/status_page_files.h"
#include "tools/operations/status_sampler.h"
#include "trace_stream/validator_status.h"

namespace lemark {
namespace {

constexpr auto max_validator_wait = std::chrono::milliseconds(1500);

struct StatusPageOptions {
  ConnectionOptions connection;
  std::string listen_address = "127.0.0.1:8490";
  std::string validator_address;
  double interval_seconds = 1;
};

// Polls the replicas and the validator, and keeps the document that the page displays.
class StatusDocument {
 public:
  explicit StatusDocument(const StatusPageOptions& options)
      : client_(options.connection),
        signing_thread_(load_identity(options.connection, "operator").key),
        validator_address_(find_validator_address(options.connection, options.validator_address)) {}

  void refresh_document() {
    const auto reports = client_.fetch_reports();
    const double now =
        std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
    sampler_.add_reports(reports, now);
    const auto configuration = client_.get_configuration();
    const ReplicaReport* leader = find_leader(reports);
    const Json document = {
        {"origin", configuration->origin},
        {"configuration_number", configuration->number},
        {"time", now},
        {"leader", leader != nullptr ? Json(format_replica_name(leader->record.id)) : Json()},
        {"commit_index", get_highest_commit_index(reports)},
        {"replicas", describe_replicas(reports)},
        {"validator", describe_validator(*configuration)},
        {"samples", sampler_.get_samples()}};
    const std::scoped_lock lock(mutex_);
    text_ = document.dump(-1, ' ', false, Json::error_handler_t::replace);
  }

  std::string get_text() const {
    const std::scoped_lock lock(mutex_);
    return text_;
  }

 private:
  // A call that the validator does not answer in time continues in the background, and delays no later
  // refresh.
  Json describe_validator(const Configuration& configuration) {
    if (validator_address_.empty()) return {{"verdict", "not configured"}};
    if (!validator_call_.valid()) {
      validator_call_ = std::async(std::launch::async, [this, configuration] {
        return fetch_validator_status(validator_address_, configuration, signing_thread_.get_tls_context())
            .report;
      });
    }
    const auto wait =
        std::exchange(is_validator_reachable_, false) ? max_validator_wait : std::chrono::milliseconds(0);
    if (validator_call_.wait_for(wait) == std::future_status::ready) {
      const Result<Json> report = capture_error([this] { return validator_call_.get(); });
      is_validator_reachable_ = report.index() == 0;
      if (is_validator_reachable_) return std::get<0>(report);
    }
    return {{"verdict", "unreachable"}};
  }

  const OperatorClient client_;
  SigningThread signing_thread_;  // Keeps a session certificate, so that polls need no token.
  const std::string validator_address_;
  StatusSampler sampler_;
  mutable std::mutex mutex_;
  std::string text_;
  bool is_validator_reachable_ = true;
  std::future<Json> validator_call_;
};

void serve_status_page(const StatusPageOptions& options) {
  block_signals();
  StatusDocument document(options);
  document.refresh_document();
  const PageServer server(options.listen_address,
                          {{"/",
                            [] {
                              return Page{status_page_html, "text/html; charset=utf-8"};
                            }},
                           {"/status.css",
                            [] {
                              return Page{status_page_css, "text/css; charset=utf-8"};
                            }},
                           {"/status.js",
                            [] {
                              return Page{status_page_js, "text/javascript; charset=utf-8"};
                            }},
                           {"/status.json", [&] {
                              return Page{document.get_text(), "application/json"};
                            }}});
  fmt::print(stderr, "Serving the status page on http://{}/\n", options.listen_address);
  while (!wait_for_stop_signal(to_duration(options.interval_seconds))) document.refresh_document();
}

}  // namespace

void add_status_page_command(CLI::App& app) {
  const auto options = std::make_shared<StatusPageOptions>();
  CLI::App& command = *app.add_subcommand("status-page", "Serve a read-only status page, until SIGTERM");
  add_connection_options(command, options->connection);
  add_validator_option(command, options->validator_address);
  command.add_option("--listen", options->listen_address, "host:port; the page has no authentication")
      ->capture_default_str();
  add_bounded_option(command, "--interval", options->interval_seconds, 0.05, 3600.0,
                     "Seconds between samples; the plots show 600");
  command.callback([options] { serve_status_page(*options); });
}

}  // namespace lemark
