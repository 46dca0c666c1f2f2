#pragma once

#include <string>
#include <vector>

#include "common/bytes.h"

namespace lemark {

// A bucket's lifecycle rule deletes objects long after a replica has verified them and evicted its own copy.
// Not every server announces that in its responses, so the rules themselves are read.
struct ExpirationRule {
  std::string id;
  // The rule may delete any key with this prefix. Its conditions on tags and sizes are ignored: tags can
  // change, and servers differ in which conditions they apply.
  std::string key_prefix;
};

// Returns the rules of a GetBucketLifecycleConfiguration response that can delete the current version of an
// object, or move it to a storage class that is not known to be readable at once, in Amazon's or Google's
// syntax. A rule that is not understood is among them. Throws Error(unavailable) if `response_body` is no
// such response.
std::vector<ExpirationRule> parse_expiration_rules(ByteView response_body);

}  // namespace lemark
