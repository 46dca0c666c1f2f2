#pragma once

// The elements that decide whether and when a payment settles. Each function throws
// Error(invalid_argument), naming the element, if the ledger cannot do what one demands.

#include "payments/instruction_checker.h"
#include "payments/xml_tree.h"

namespace lemark {

// Refuses a service or instrument name that marks an advice, a copy or a test, such as swift.cbprplus.adv.02.
void check_service_name(std::string_view element_name, std::string_view text);

// Refuses a date or time that has not begun.
void check_start_time(std::string_view element_name, const std::string& text, absl::TimeZone time_zone,
                      const PaymentFileOptions& options);

// The conditions of one message.
class SettlementConditions {
 public:
  // Checks the group header. The arguments must outlive this object.
  SettlementConditions(const XmlNode& group, uint64_t line_number, InstructionChecker& checker);

  void check_transaction(const XmlNode& transaction, uint64_t line_number);
  // Of the latest transaction, as in PaymentInstruction.
  bool has_early_expiry() const { return has_early_expiry_; }
  // Sets `deadline` and `options`. An instant payment never waits in the queue.
  TransferCondition create_condition(const XmlNode& transaction) const;
  Timestamp get_created_at() const { return created_at_; }

 private:
  bool is_queue_mode() const { return checker_.get_options().condition.options.has_value(); }
  // Joins `time`, an xs:time, with the transaction's settlement date.
  std::string add_settlement_date(const XmlNode& transaction, const std::string& time) const;
  std::optional<Timestamp> find_instant_deadline(const XmlNode& transaction) const;
  // The earliest of --expires-at, RjctTm and XpryDtTm.
  std::optional<Timestamp> find_queue_deadline(const XmlNode& transaction) const;
  // Checks the elements that both a group header and a transaction can have.
  void check_common_elements(const XmlNode& section, uint64_t line_number);
  void check_due_times(const XmlNode& transaction);
  void check_settlement_date(const std::string& date, uint64_t line_number);
  void check_expiry(const XmlNode& section, std::string_view path);

  const XmlNode& group_;
  InstructionChecker& checker_;
  Timestamp created_at_ = 0;
  bool has_early_group_expiry_ = false;
  bool has_early_expiry_ = false;
  absl::TimeZone time_zone_;             // Of the dates and times that state no UTC offset.
  std::optional<std::string> due_date_;  // The latest IntrBkSttlmDt that was not in the future.
  std::optional<std::string> checked_date_;
};

}  // namespace lemark
