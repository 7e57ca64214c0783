cmake_minimum_required(VERSION 3.25)
project(godwit VERSION 0.4.0 DESCRIPTION "Clustered file server" LANGUAGES CXX)

option(GODWIT_BUILD_TESTS "Define the unit_tests target" ON)
# Off by default because it needs the instrumented libraries of the fuzz preset, which turns it on.
option(GODWIT_BUILD_FUZZERS "Link the libFuzzer programs" OFF)
# Halves the compile time (journal/build-time.md). Off by default because it needs Clang, fmt 9 and
# the ccache settings of the presets, which turn it on.
option(GODWIT_PRECOMPILE_HEADERS "Precompile the common third-party headers" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

enable_testing()
include(cmake/Dependencies.cmake)
include(cmake/PrecompiledHeader.cmake)
include(cmake/Targets.cmake)

# In dependency order: a module includes only modules listed before it.
set(GODWIT_MODULES
  base
  effects
  locking
  cluster_log
  membership
  intent_log
  records
  persistent
  access
  identity
  addresses
  notification
  file_store
  volumes
  namespace
  files
  audit
  sessions
  inspection
  node
  platform
  frontend
  domain
  client
  apps)

add_subdirectory(proto)
foreach(module IN LISTS GODWIT_MODULES)
  add_subdirectory(src/${module})
endforeach()
add_subdirectory(examples)
add_subdirectory(python)
add_subdirectory(packaging)
add_subdirectory(bench)
add_subdirectory(tests/simulation)
add_subdirectory(tests/storage)
add_subdirectory(tests/fault EXCLUDE_FROM_ALL)
if(GODWIT_BUILD_TESTS)
  foreach(module IN LISTS GODWIT_MODULES)
    add_subdirectory(tests/unit/${module})
  endforeach()
  add_subdirectory(tests/unit/bench)
  add_subdirectory(tests/fuzz)
endif()
