#pragma once

// Requests of delegated keys. Each key is make_test_key of its name.

#include "operations/key_grant.h"
#include "testing/test_batch.h"

namespace lemark {

KeyGrant make_test_grant(const std::string& key_name, std::initializer_list<KeyRole> roles,
                         std::vector<CurrencyLimits> limits = {});

TestTransfer make_key_command(Operation operation, std::string_view member, std::string reference,
                              const Bytes& payload);
TestTransfer make_add_key_command(std::string_view member, std::string reference,
                                  std::string_view issuer_name, const KeyGrant& grant,
                                  uint64_t recovery_id = 0);

// Gives `request` an approval for a list that has only it.
TestTransfer approve_request(std::string_view approver_name, TestTransfer request,
                             Timestamp expires_at = max_timestamp);

// A batch of version 4, for the owner of the first debtor account.
SharedBatch sign_delegated_batch(std::string_view key_name, const std::vector<TestTransfer>& requests);

}  // namespace lemark
