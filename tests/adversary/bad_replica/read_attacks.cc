// False answers to clients' reads. No peer sees them, so only a client can refuse them.

#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

// `edit_answer` takes each Answer that the replica has computed.
template <typename Answer>
Attack make_read_attack(std::string_view name, void (*edit_answer)(Answer&)) {
  return {.name = name,
          .role = AttackRole::server,
          .intercept_message = [](Interception& /*interception*/) { return false; },
          .forge_answer =
              [edit_answer](ReadResult result) {
                auto* const* typed_result = std::get_if<Result<Answer>*>(&result);
                Answer* answer = typed_result != nullptr ? std::get_if<Answer>(*typed_result) : nullptr;
                if (answer != nullptr) edit_answer(*answer);
                return answer != nullptr;
              }};
}

void inflate_balance(BalanceAnswer& answer) { answer.balance_minor += 1'000'000; }

// The client cannot expect another replica to have the same sequence number.
void invent_transfer(BalanceAnswer& answer) {
  inflate_balance(answer);
  ++answer.sequence;
}

void deny_transfer(StatusAnswer& answer) { answer = {.commit_index = answer.commit_index}; }

void claim_pending(StatusAnswer& answer) {
  answer = {TransferStatus::pending, EntryId{1, answer.commit_index + 1}, {}, answer.commit_index};
}

void claim_commit(StatusAnswer& answer) { answer.status = TransferStatus::committed; }

void omit_entries(WatchAnswer& answer) { answer.ranges.clear(); }

bool refuse_read(ReadResult result) {
  std::visit([](auto* value) { *value = Error(ErrorCode::not_found, "there is no such account"); }, result);
  return true;
}

}  // namespace

std::vector<Attack> list_read_attacks() {
  return {make_read_attack("inflate_balances", inflate_balance),
          make_read_attack("invent_transfers", invent_transfer),
          make_read_attack("deny_transfers", deny_transfer),
          make_read_attack("claim_pending", claim_pending),
          make_read_attack("claim_commits", claim_commit),
          make_read_attack("omit_feed_entries", omit_entries),
          {.name = "refuse_reads",
           .role = AttackRole::server,
           .intercept_message = [](Interception& /*interception*/) { return false; },
           .forge_answer = refuse_read}};
}

}  // namespace lemark::adversary
