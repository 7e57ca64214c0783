godwit_add_library(ndr SOURCES ndr.cc DEPENDS godwit::access godwit::utf16)

godwit_add_library(rpc
  SOURCES dssetup.cc lsarpc.cc pipe.cc srvsvc.cc
  DEPENDS godwit::files godwit::ndr)
