#pragma once

#include <mutex>

#include "gateway/gateway_monitor.h"
#include "payments/bic_changes.h"
#include "payments/instruction_submitter.h"

namespace lemark {

// The routes of docs/openapi.yaml, for the member of `client`. Thread-safe.
class GatewayApi {
 public:
  // `client` and `monitor` must outlive the API. A payment file that has waited `timeout`
  // for `run_task` is not sent.
  GatewayApi(Client& client, const GatewayMonitor& monitor, TaskRunner run_task, Duration timeout,
             PaymentFileOptions file_options);

  void handle_request(HttpRequest request, const HttpResponder& respond) const;

 private:
  struct Call;
  using CallHandler = void (GatewayApi::*)(const Call&) const;

  // Repeats a refused call if the ledger has a later configuration, which may have its member or currency.
  void run_with_latest_configuration(CallHandler handle_call, Call call) const;

  void post_transfers(const Call& call) const;
  void get_transfer(const Call& call) const;
  void get_transaction(const Call& call) const;
  void get_receipt(const Call& call) const;
  void get_balance(const Call& call) const;
  void get_health(const Call& call) const;
  void get_metrics(const Call& call) const;
  void get_payload(const Call& call) const;
  void get_incoming_payments(const Call& call) const;
  void get_outgoing_payments(const Call& call) const;
  void answer_feed_query(const Call& call, bool (*selects_leaf)(std::string_view member, const Leaf&)) const;

  // These are in submission_routes.cc.
  void post_json_transfers(const Call& call) const;
  void post_payment_file(const Call& call) const;
  void submit_payment_file(const Call& call) const;
  void check_ledger_support() const;
  std::shared_ptr<const MemberDirectory> get_member_directory(
      const std::shared_ptr<const Configuration>& configuration) const;

  // These are in open_payment_routes.cc.
  void get_open_payments(const Call& call) const;
  void post_cancellation(const Call& call) const;
  void post_amendment(const Call& call) const;
  void post_resumption(const Call& call) const;
  // Calls `handle_payment` if the call's reference has a receipt, and otherwise responds with an error.
  void look_up_payment(const Call& call, std::function<void(const TransferAnswer&)> handle_payment,
                       std::function<void(const ListedPayment&)> handle_listed_payment) const;

  ReferenceKey parse_reference_key(const Call& call) const;
  // Also finds the payment of a resend that has another reference.
  void read_status(const StatusQuery& query, Callback<TransferAnswer> callback) const;
  void answer_status_query(const Call& call, StatusQuery query) const;

  Client& client_;
  const GatewayMonitor& monitor_;
  TaskRunner run_task_;
  Duration timeout_;
  PaymentFileOptions file_options_;
  const std::shared_ptr<BicChanges> bic_changes_ = std::make_shared<BicChanges>();
  mutable std::mutex mutex_;  // Guards the next three.
  // The history with which check_iso20022_support has passed. A disaster recovery can revoke an import.
  mutable std::shared_ptr<const ConfigurationHistory> checked_history_;
  mutable std::shared_ptr<const Configuration> directory_configuration_;
  mutable std::shared_ptr<const MemberDirectory> member_directory_;
};

}  // namespace lemark
