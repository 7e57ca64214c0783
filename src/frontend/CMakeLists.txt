godwit_add_library(utf16 SOURCES utf16.cc DEPENDS godwit::base)

add_subdirectory(native)
add_subdirectory(rpc)
add_subdirectory(smb)
add_subdirectory(witness)
