#pragma once

#include "addresses/address_service.h"
#include "files/file_service.h"
#include "inspection/report.h"
#include "records/record_manager.h"
#include "records/recovery/recovery.h"
#include "sessions/session_manager.h"

// Each function returns this node's part of an answer. They change nothing, and work during a
// recovery too.
namespace godwit::inspection {

Report ReportAddresses(NodeId self, const addresses::AddressService& addresses,
                       sessions::SessionManager& sessions);

// Observes the requests for `duration`.
Task<Report> ReportHotFiles(Environment environment, records::RecordManager& records,
                            files::FileService& files, sessions::SessionManager& sessions,
                            Duration duration);

// The location master reports too, because no node has a record while it migrates.
Report ReportRecord(NodeId self, records::RecordManager& records, const records::RecordKey& key);

Report ReportRecoveries(const Environment& environment, const recovery::Recovery& recovery);

}  // namespace godwit::inspection
