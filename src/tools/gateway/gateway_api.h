#pragma once

#include "tools/gateway/gateway_monitor.h"
#include "tools/payments/sent_messages.h"

namespace lemark {

// The routes of docs/openapi.yaml, for the member of `client`. Thread-safe.
class GatewayApi {
 public:
  // Runs a task on a thread that may block.
  using TaskRunner = std::function<void(std::function<void()>)>;

  // `client`, `monitor` and `sent_messages` must outlive the API. A payment file that has waited `timeout`
  // for `run_task` is not sent.
  GatewayApi(Client& client, const GatewayMonitor& monitor, SentMessages& sent_messages, TaskRunner run_task,
             Duration timeout, PaymentFileOptions file_options);

  void handle_request(HttpRequest request, const HttpResponder& respond) const;

 private:
  struct Call;
  using CallHandler = void (GatewayApi::*)(const Call&) const;

  // Repeats a refused call if the ledger has a later configuration, which may have its member or currency.
  void run_with_latest_configuration(CallHandler handle_call, Call call) const;

  void post_transfers(const Call& call) const;
  void post_json_transfers(const Call& call) const;
  void post_payment_file(const Call& call) const;
  void submit_payment_file(const Call& call) const;
  void get_transfer(const Call& call) const;
  void get_transaction(const Call& call) const;
  void get_receipt(const Call& call) const;
  void get_balance(const Call& call) const;
  void get_health(const Call& call) const;
  void get_metrics(const Call& call) const;
  void get_payload(const Call& call) const;
  void get_incoming_payments(const Call& call) const;

  ReferenceKey parse_reference_key(const Call& call) const;
  // Also finds the entry of a resend that is bound to the reference of its original.
  void read_status(StatusQuery query, Callback<TransferAnswer> callback) const;
  void answer_status_query(const Call& call, StatusQuery query) const;

  Client& client_;
  const GatewayMonitor& monitor_;
  SentMessages& sent_messages_;
  TaskRunner run_task_;
  Duration timeout_;
  PaymentFileOptions file_options_;
};

}  // namespace lemark
