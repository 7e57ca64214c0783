godwit_add_library(rpc
  SOURCES ndr.cc pipe.cc srvsvc.cc
  DEPENDS godwit::files godwit::utf16)
