#pragma once

#include "http/page_server.h"
#include "validator/live/live_validator.h"

namespace lemark {

// /metrics in the Prometheus format, and /health, which answers 503 after a violation.
PageTable create_monitoring_pages(LiveValidator& validator);

}  // namespace lemark
