# Usage: cmake -D SOURCE=PATH -D OUTPUT=PATH -D PATCH=NAME -P patch_source.cmake
# Copies a source file of the server and inserts the code of NAME.cmake, which uses NAME.h.
file(READ ${SOURCE} text)

# Inserts `code` before `anchor`, if SOURCE is `file`.
function(insert_code file anchor code)
  if(NOT SOURCE MATCHES "/${file}$")
    return()
  endif()
  string(FIND "${text}" "${anchor}" position)
  if(position EQUAL -1)
    message(FATAL_ERROR "${file} no longer contains `${anchor}`; update ${PATCH}.cmake")
  endif()
  string(REPLACE "${anchor}" "${code} ${anchor}" text "${text}")
  set(text "${text}" PARENT_SCOPE)
endfunction()

include(${CMAKE_CURRENT_LIST_DIR}/${PATCH}.cmake)

file(WRITE ${OUTPUT} "#include \"fault/daemon/${PATCH}.h\"\n#line 1 \"${SOURCE}\"\n${text}")
