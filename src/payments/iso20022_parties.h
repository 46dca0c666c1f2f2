#pragma once

#include "payments/instruction_checker.h"
#include "payments/xml_tree.h"

namespace lemark {

// The BIC of an agent, or else its clearing system member ID, or "".
const std::string& get_agent_identifier(const XmlNode& agent);

// Each returns the member at one end of the interbank leg that a transaction instructs: the agent that is
// nearest to the ledger in the payment chain. Throws Error(invalid_argument) if that agent is not a member,
// is ambiguous, or has an account other than its settlement account.
const MemberRecord& resolve_debtor(const XmlNode& group, const XmlNode& transaction,
                                   const InstructionChecker& checker);
const MemberRecord& resolve_creditor(const XmlNode& group, const XmlNode& transaction,
                                     const InstructionChecker& checker);

}  // namespace lemark
