# godwitd finds the agent in its own directory.
configure_file(godwit-cephfs-agent.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/godwit-cephfs-agent COPYONLY)
