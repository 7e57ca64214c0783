#pragma once

#include "base/file_time.h"
#include "godwit/proto/client.pb.h"

namespace godwit::client {

struct FileTimes {
  FileTime creation_time;
  FileTime access_time;
  FileTime modification_time;
  FileTime change_time;
};

// Joins the two fields of each time.
inline FileTimes GetFileTimes(const proto::FileInfo& info) {
  return {JoinFileTime({info.creation_time(), info.creation_time_extra_seconds()}),
          JoinFileTime({info.access_time(), info.access_time_extra_seconds()}),
          JoinFileTime({info.modification_time(), info.modification_time_extra_seconds()}),
          JoinFileTime({info.change_time(), info.change_time_extra_seconds()})};
}

}  // namespace godwit::client
