#include "tools/common/payment_file_options.h"

#include <absl/time/clock.h>

#include <CLI/CLI.hpp>

#include "payments/iso20022_schema.h"

namespace lemark {

void add_payment_file_options(CLI::App& command, PaymentFileOptions& options) {
  CLI::App& group = *command.add_option_group("File", "How to read CSV and ISO 20022 input");
  const auto add_text_option = [&group](const char* name, const char* description,
                                        const std::function<void(const std::string&)>& set_value) {
    return group.add_option_function<std::string>(name, set_value, description);
  };
  add_text_option("--decimal-mark", "Decimal mark of CSV amounts; required only for values such as 1,234",
                  [&options](const std::string& name) { options.decimal_mark = name == "comma" ? ',' : '.'; })
      ->check(CLI::IsMember({"point", "comma"}));
  add_text_option("--date-order", "Order of CSV dates; required only for values such as 01/02/2027",
                  [&options](const std::string& name) {
                    options.date_order = name == "dmy" ? DateOrder::day_first : DateOrder::month_first;
                  })
      ->check(CLI::IsMember({"dmy", "mdy"}));
  add_text_option("--time-zone", "Zone of times without a UTC offset, such as Europe/Paris (default: UTC)",
                  [&options](const std::string& name) {
                    if (!absl::LoadTimeZone(name, &options.time_zone)) {
                      throw CLI::ValidationError("--time-zone", "unknown time zone " + name);
                    }
                  });
  const auto set_bic_aliases = [&options](const std::vector<std::string>& mappings) {
    for (const std::string& mapping : mappings) {
      const size_t offset = mapping.find('=');
      if (offset == std::string::npos) throw CLI::ValidationError("--bic", mapping + " is not BIC=MEMBER");
      options.bic_aliases[mapping.substr(0, offset)] = mapping.substr(offset + 1);
    }
  };
  group
      .add_option_function<std::vector<std::string>>("--bic", set_bic_aliases,
                                                     "Maps a further BIC to a member")
      ->type_name("BIC=MEMBER")
      ->allow_extra_args(false);
  group
      .add_option("--ignore-column", options.ignored_columns,
                  "A further CSV column that does not affect the payments")
      ->type_name("NAME")
      ->allow_extra_args(false);
  const auto set_ignored_elements = [&options](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      // Without UETR the reference would be TxId, and a resent payment would settle again.
      if (split_names("AppHdr GrpHdr CdtTrfTxInf PmtId UETR").contains(name)) {
        throw CLI::ValidationError("--ignore-element", name + " cannot be ignored");
      }
      options.ignored_elements.insert(name);
    }
  };
  group
      .add_option_function<std::vector<std::string>>(
          "--ignore-element", set_ignored_elements,
          "An XML element or attribute that does not affect the payments")
      ->type_name("NAME")
      ->allow_extra_args(false);
  group
      .add_option("--instant-timeout", options.instant_timeout_seconds,
                  "Seconds after AccptncDtTm in which an instant payment (INST) can settle")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  group.add_flag("--allow-control-sum-mismatch", options.allow_control_sum_mismatch,
                 "Only warn if a message's CtrlSum or total differs from the sum of its amounts");
}

void add_queue_options(CLI::App& command, QueueOptions& options) {
  command
      .add_option("--mode", options.mode,
                  "`queue` waits for funds instead of being rejected (default: immediate)")
      ->check(CLI::IsMember({"immediate", "queue"}));
  command.add_option("--priority", options.priority,
                     "In the queue: urgent, high or normal (default: normal)");
  command.add_option("--expires-at", options.expires_at,
                     "RFC 3339 time at which it leaves the queue, rejected (default: after 24 hours)");
}

}  // namespace lemark
