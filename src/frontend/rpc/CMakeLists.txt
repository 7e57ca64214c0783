godwit_add_library(ndr SOURCES ndr.cc DEPENDS godwit::access godwit::utf16)

godwit_add_library(rpc
  SOURCES dssetup.cc lsarpc.cc net_api.cc pipe.cc session_calls.cc srvsvc.cc wkssvc.cc
  DEPENDS godwit::files godwit::identity godwit::ndr godwit::smb_connection_proto absl::flat_hash_map
          absl::time)
