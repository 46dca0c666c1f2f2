#pragma once

// A replica runs the callbacks of these requests on the replica thread, so they must not block.

#include "api/requests.h"  // IWYU pragma: export
