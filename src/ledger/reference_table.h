#pragma once

#include "ledger/record_table.h"

namespace lemark {

using ReferenceTable = RecordTable<ReferenceRecord>;

}  // namespace lemark
