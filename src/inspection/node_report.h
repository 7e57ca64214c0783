#pragma once

#include "inspection/context.h"

namespace godwit::inspection {

// Returns this node's part of the answer. Changes nothing, and works during a recovery too.
Task<Report> BuildNodeReport(Context& context, const Message::Query& query);

}  // namespace godwit::inspection
