add_subdirectory(cephfs_agent)
add_subdirectory(godwit)
add_subdirectory(godwitd)
