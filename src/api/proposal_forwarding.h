#pragma once

#include <string_view>

namespace lemark {

// A follower's refusal of SubmitProposal ends with this text if the follower finds the proposal executable.
// The client should then repeat the call, whatever the leader answers.
constexpr std::string_view proposal_forwarding_notice = "it passes the proposal on if it is submitted again";

}  // namespace lemark
