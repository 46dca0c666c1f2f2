#pragma once

#include <mutex>

#include "client/client.h"

namespace lemark {

// The BIC of a branch names its primary office until a branch of that institution becomes a member. This
// keeps that meaning for the transfers that have executed before, so that their files can be sent again.
// Thread-safe. Copies share the admissions that they have read from the history.
class BranchAdmissions {
 public:
  // `client` must outlive this object and its copies.
  explicit BranchAdmissions(Client& client) : client_(client) {}

  // True if the entry of `transfer`, of which only the reference and created_at are read, precedes the
  // admission of the first branch of `institution_bic`. Blocks, and throws Error(unavailable).
  bool precedes_admission(std::string_view institution_bic, const TransferRequest& transfer);

 private:
  struct Admission {
    LogIndex index = 0;
    Timestamp ledger_time = 0;
  };

  using AdmissionMap = std::map<std::string, Admission, std::less<>>;  // By institution.
  struct Cache {
    std::mutex mutex;
    std::shared_ptr<const ConfigurationHistory> history;
    AdmissionMap admissions;
  };

  static AdmissionMap read_admissions(const ConfigurationHistory& history);
  std::optional<Admission> find_admission(std::string_view institution_bic) const;

  Client& client_;
  std::shared_ptr<Cache> cache_ = std::make_shared<Cache>();
};

}  // namespace lemark
