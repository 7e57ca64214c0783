# Assembles the importable and pip-installable package in the build directory.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} godwit/*.py)
foreach(source IN LISTS sources ITEMS godwit/py.typed pyproject.toml)
  add_custom_command(
    OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/${source}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${source}
    DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${source})
  list(APPEND outputs ${CMAKE_CURRENT_BINARY_DIR}/${source})
endforeach()

foreach(name admin client)
  set(schema ${PROJECT_SOURCE_DIR}/proto/godwit/proto/${name}.proto)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/godwit/proto/${name}_pb2.py)
  add_custom_command(
    OUTPUT ${output}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/proto --python_out . ${schema}
    DEPENDS ${schema})
  list(APPEND outputs ${output})
endforeach()

add_custom_target(python_package ALL DEPENDS ${outputs})
