#include "server/port_probe.h"

#include "lemark/v1/ledger.pb.h"

namespace lemark {
namespace {

constexpr auto probe_interval = std::chrono::seconds(1);
constexpr auto probe_timeout = std::chrono::seconds(5);

}  // namespace

PortProbe::PortProbe(std::string address, const SigningKey& key)
    : options_{std::move(address), key.get_public_key(), http2::create_client_context(key)} {}

void PortProbe::start_probing() {
  loop_.post_task([this] { run_probe(); });
}

std::string PortProbe::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

void PortProbe::run_probe() {
  const auto connection = http2::ClientConnection::open_connection(loop_, options_);
  const auto finish_probe = [this, connection](const http2::Status& status, ByteView /*response*/) {
    connection->close_connection("the probe has ended");
    loop_.schedule_task(http2::Clock::now() + probe_interval, [this] { run_probe(); });
    // A new replica refuses its own key until it has executed the entry that adds it.
    const bool has_answer = status.is_ok() || status.code == http2::StatusCode::permission_denied;
    const std::scoped_lock lock(mutex_);
    failure_ = has_answer ? "" : status.message;
  };
  connection->start_unary_call({"/lemark.v1.Ledger/GetReplicaStatus", http2::Clock::now() + probe_timeout},
                               v1::GetReplicaStatusRequest(), finish_probe);
}

}  // namespace lemark
