#include "tools/gateway/commands.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <thread>

#include "common/file.h"
#include "gateway/gateway_api.h"
#include "gateway/http_server.h"
#include "server/log_sink.h"
#include "tools/common/connect.h"
#include "tools/common/payment_file_options.h"

namespace lemark {
namespace {

constexpr size_t file_thread_count = 16;

struct GatewayOptions {
  ConnectionOptions connection;
  PaymentFileOptions file;
  HttpServerOptions server;
};

void run_gateway(GatewayOptions& options) {
  raise_file_limit();
  // Operators send SIGHUP to reload certificates, which the server does without it.
  std::signal(SIGHUP, SIG_IGN);
  GatewayMonitor monitor;
  options.server.count_response = std::bind_front(&GatewayMonitor::count_response, &monitor);
  // The server outlives the client, whose destructor answers the requests in progress.
  HttpServer server(options.server);
  boost::asio::thread_pool file_threads(file_thread_count);  // The client's callbacks use it.
  const auto client = connect_member(options.connection, options.file.member);
  const GatewayApi api(
      *client, monitor,
      [&file_threads](std::function<void()> task) { boost::asio::post(file_threads, std::move(task)); },
      options.connection.get_timeout(), options.file);
  const absl::Cleanup join_file_threads = [&file_threads] {
    file_threads.stop();
    file_threads.join();
  };
  const std::jthread prober(
      [&](const std::stop_token& stop_token) { monitor.probe_until_stopped(stop_token, *client); });
  fmt::print("Gateway of {} listens on {}, with the token in {}\n", client->get_name(), server.get_url(),
             options.server.token_path.string());
  std::fflush(stdout);
  spdlog::default_logger()->sinks() = {create_non_blocking_sink(STDERR_FILENO)};
  spdlog::set_pattern("%l: %v");
  server.serve_until_signal([&api](HttpRequest request, const HttpResponder& respond) {
    api.handle_request(std::move(request), respond);
  });
}

}  // namespace

void register_gateway_commands(CLI::App& app) {
  const auto options = std::make_shared<GatewayOptions>();
  HttpServerOptions& server = options->server;
  CLI::App& command = *app.add_subcommand("gateway", "Serve one member's transfers and reads over HTTP");
  add_connection_options(command, options->connection);
  command.add_option("--member", options->file.member, "Member whose key signs; required with --directory");
  command.add_option("--token-file", server.token_path, "Bearer tokens and their scopes; created if missing")
      ->required();
  command.add_option("--address", server.address, "IP address to listen on")->capture_default_str();
  command.add_option("--port", server.port, "TCP port, or 0 for a free one")->capture_default_str();
  CLI::Option* certificate =
      command.add_option("--tls-certificate", server.certificate_path,
                         "PEM certificate chain; required unless the address is loopback");
  CLI::Option* private_key =
      command.add_option("--tls-key", server.private_key_path, "PEM key of the certificate");
  certificate->needs(private_key);
  private_key->needs(certificate);
  add_bounded_option(command, "--threads", server.thread_count, 1, 256, "HTTP threads");
  add_payment_file_options(command, options->file);
  command.callback([options] { run_gateway(*options); });
}

}  // namespace lemark
