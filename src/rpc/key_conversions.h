#pragma once

#include "api/member_keys.h"
#include "rpc/conversions.h"

namespace lemark {

v1::ListKeysRequest to_proto(const KeysQuery& query);
KeysQuery from_proto(const v1::ListKeysRequest& message);
v1::ListKeysResponse to_proto(const KeysAnswer& answer);
KeysAnswer from_proto(const v1::ListKeysResponse& message);

}  // namespace lemark
