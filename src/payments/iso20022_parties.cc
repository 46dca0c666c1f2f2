#include "payments/iso20022_parties.h"

#include <absl/strings/match.h>

#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view member_id_path = "FinInstnId/ClrSysMmbId/MmbId";

struct ChainElement {
  std::string_view agent_name;
  std::string_view account_name;
};

// In order from the ledger outward.
constexpr ChainElement debtor_chain[] = {{"PrvsInstgAgt3", "PrvsInstgAgt3Acct"},
                                         {"PrvsInstgAgt2", "PrvsInstgAgt2Acct"},
                                         {"PrvsInstgAgt1", "PrvsInstgAgt1Acct"},
                                         {"PrvsInstgAgt", "PrvsInstgAgtAcct"},
                                         {"DbtrAgt", "DbtrAgtAcct"},
                                         {"Dbtr", "DbtrAcct"}};
constexpr ChainElement creditor_chain[] = {{"IntrmyAgt1", "IntrmyAgt1Acct"},
                                           {"IntrmyAgt2", "IntrmyAgt2Acct"},
                                           {"IntrmyAgt3", "IntrmyAgt3Acct"},
                                           {"CdtrAgt", "CdtrAgtAcct"},
                                           {"Cdtr", "CdtrAcct"}};

const MemberRecord& resolve_agent(const XmlNode& agent, const InstructionChecker& checker) {
  const std::string& identifier = get_agent_identifier(agent);
  if (identifier.empty()) {
    throw_error(ErrorCode::invalid_argument, "{} has no BIC and no ClrSysMmbId, so it names no member",
                agent.name);
  }
  const MemberRecord* member = checker.find_member(identifier);
  if (member == nullptr) {
    throw_error(ErrorCode::invalid_argument, "{} {} is not a member; --bic BIC=MEMBER adds a mapping",
                agent.name, quote_text(identifier));
  }
  const std::string& member_id = agent.get_text(member_id_path);
  const MemberRecord* other_member = member_id.empty() ? nullptr : checker.find_member(member_id);
  if (other_member != nullptr && other_member != member) {
    throw_error(ErrorCode::invalid_argument, "{} has the BIC of {} and the ClrSysMmbId of {}", agent.name,
                member->name, other_member->name);
  }
  return *member;
}

// Resolves InstgAgt or InstdAgt. Returns nullptr if neither section has it.
const MemberRecord* resolve_direct_agent(std::string_view name, const XmlNode& group,
                                         const XmlNode& transaction, const InstructionChecker& checker) {
  const XmlNode* group_agent = group.find_element(name);
  const XmlNode* agent = transaction.find_element(name);
  if (agent == nullptr) return group_agent == nullptr ? nullptr : &resolve_agent(*group_agent, checker);
  const MemberRecord& member = resolve_agent(*agent, checker);
  const MemberRecord* group_member =
      group_agent == nullptr ? nullptr : checker.find_member(get_agent_identifier(*group_agent));
  if (group_member != nullptr && group_member != &member) {
    throw_error(ErrorCode::invalid_argument, "{} is {} in GrpHdr and {} in the transaction", name,
                group_member->name, member.name);
  }
  return &member;
}

// An account of a customer or of another bank is on that bank's books, unless it has a ledger account's name.
void check_account(const XmlNode& account, const MemberRecord& member, bool is_owned_by_member,
                   const InstructionChecker& checker) {
  const std::string& identifier = account.get_text("Id/Othr/Id");
  if (absl::EqualsIgnoreCase(identifier, member.name)) return;
  const std::string owner_name(get_account_owner(identifier));
  const MemberRecord* owner = checker.find_member(owner_name);
  if (is_owned_by_member || (owner != nullptr && absl::EqualsIgnoreCase(owner->name, owner_name))) {
    throw_error(ErrorCode::invalid_argument,
                "{0} selects an account other than the settlement account {1}; "
                "--ignore-element {0} uses the settlement account regardless",
                account.name, member.name);
  }
}

const MemberRecord& resolve_chain(std::string_view direct_agent_name, std::span<const ChainElement> chain,
                                  const XmlNode& group, const XmlNode& transaction,
                                  const InstructionChecker& checker) {
  const MemberRecord* member = resolve_direct_agent(direct_agent_name, group, transaction, checker);
  const auto nearest = std::ranges::find_if(chain, [&](const ChainElement& element) {
    return transaction.find_element(element.agent_name) != nullptr;
  });
  const XmlNode* nearest_agent =
      nearest == chain.end() ? nullptr : transaction.find_element(nearest->agent_name);
  if (member == nullptr && nearest_agent == nullptr) {
    throw_error(ErrorCode::invalid_argument, "{} and every other agent on its side are missing",
                direct_agent_name);
  }
  if (member == nullptr) member = &resolve_agent(*nearest_agent, checker);
  for (const ChainElement& element : chain) {
    const XmlNode* account = transaction.find_element(element.account_name);
    if (account == nullptr) continue;
    const XmlNode* owner = transaction.find_element(element.agent_name);
    const bool is_owned_by_member =
        owner != nullptr && checker.find_member(get_agent_identifier(*owner)) == member;
    check_account(*account, *member, is_owned_by_member, checker);
  }
  return *member;
}

}  // namespace

const std::string& get_agent_identifier(const XmlNode& agent) {
  const std::string& bic = agent.get_text("FinInstnId/BICFI");
  const std::string& version_2_bic = agent.get_text("FinInstnId/BIC");
  if (!bic.empty() && !version_2_bic.empty()) {
    throw_error(ErrorCode::invalid_argument, "{} has both BICFI and BIC", agent.name);
  }
  if (!bic.empty()) return bic;
  return version_2_bic.empty() ? agent.get_text(member_id_path) : version_2_bic;
}

const MemberRecord& resolve_debtor(const XmlNode& group, const XmlNode& transaction,
                                   const InstructionChecker& checker) {
  return resolve_chain("InstgAgt", debtor_chain, group, transaction, checker);
}

const MemberRecord& resolve_creditor(const XmlNode& group, const XmlNode& transaction,
                                     const InstructionChecker& checker) {
  return resolve_chain("InstdAgt", creditor_chain, group, transaction, checker);
}

}  // namespace lemark
