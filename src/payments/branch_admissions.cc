#include "payments/branch_admissions.h"

#include "api/reference.h"
#include "common/text.h"
#include "payments/blocking_calls.h"
#include "payments/instruction_checker.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// It exceeds the time by which a created_at can be ahead of its entry.
constexpr Duration max_created_at_lead = std::chrono::minutes(1);

}  // namespace

BranchAdmissions::AdmissionMap BranchAdmissions::read_admissions(const ConfigurationHistory& history) {
  AdmissionMap admissions;
  std::set<std::string> institutions;  // Those that have had a branch as a member.
  for (const Configuration* configuration : history.list_configurations()) {
    for (const MemberRecord& member : configuration->members) {
      const std::string bic = normalize_bic(member.bic);
      const std::string institution = bic.substr(0, institution_bic_size);
      if (bic == institution || !institutions.insert(institution).second || configuration->number == 0 ||
          history.find_resume_checkpoint(configuration->number) != nullptr)
        continue;
      const VerifiedReceipt receipt = verify_receipt(history, history.get_link(configuration->number));
      const Leaf leaf = parse_leaf(receipt.leaf);
      admissions[institution] = {leaf.id.index, leaf.ledger_time};
    }
  }
  return admissions;
}

std::optional<BranchAdmissions::Admission> BranchAdmissions::find_admission(
    std::string_view institution_bic) const {
  const std::lock_guard lock(cache_->mutex);
  if (auto history = client_.get_context().get_configurations(); history != cache_->history) {
    cache_->admissions = read_admissions(*history);
    cache_->history = std::move(history);
  }
  const auto admission = cache_->admissions.find(institution_bic);
  return admission == cache_->admissions.end() ? std::nullopt : std::optional(admission->second);
}

bool BranchAdmissions::precedes_admission(std::string_view institution_bic, const TransferRequest& transfer) {
  const std::optional<Admission> admission = find_admission(institution_bic);
  if (!admission || transfer.created_at > admission->ledger_time + max_created_at_lead.count()) return false;
  const std::string reference = normalize_reference(transfer.reference);
  if (reference.size() > max_reference_bytes || !is_printable_ascii(reference)) return false;
  try {
    const std::optional<Receipt> original =
        client_
            .get_status({.key = ReferenceKey{client_.get_name(), transfer.reference, transfer.created_at},
                         .include_receipt = true})
            .receipt;
    // With another created_at, the reference can be that of a new payment.
    if (!original ||
        !(is_uuid(reference) || original->get_transfer().fields.created_at == transfer.created_at))
      return false;
    if (original->get_index() < admission->index) return true;
    // A payment that has waited in the queue got its creditor with its opening event.
    if (original->get_range().configuration->rules_version < queue_rules_version) return false;
    const std::optional<Receipt> first_use = find_first_uses(client_, {reference}).front();
    return first_use && is_opening_event(first_use->get_leaf()) && first_use->get_index() < admission->index;
  } catch (const Error& error) {
    throw_error(ErrorCode::unavailable, "cannot look up the reference {}: {}", reference, error.what());
  }
}

}  // namespace lemark
