add_subdirectory(godwit)
add_subdirectory(godwitd)
