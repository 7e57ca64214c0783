include(GoogleTest)

function(godwit_configure_target target)
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  godwit_use_precompiled_header(${target})
  target_compile_options(${target} PRIVATE
    -Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion -Wno-missing-field-initializers)
endfunction()

# godwit_add_library(NAME SOURCES ... DEPENDS ...) defines the static library godwit::NAME.
function(godwit_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_library(godwit_${name} STATIC ${ARG_SOURCES})
  add_library(godwit::${name} ALIAS godwit_${name})
  godwit_configure_target(godwit_${name})
  target_link_libraries(godwit_${name} PUBLIC ${ARG_DEPENDS})
endfunction()

# godwit_add_executable(NAME SOURCES ... DEPENDS ...) defines the program bin/NAME.
function(godwit_add_executable name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_executable(${name} ${ARG_SOURCES})
  godwit_configure_target(${name})
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS})
  # Abseil brings over 20 shared libraries, and loading the unused ones delays every start.
  target_link_options(${name} PRIVATE LINKER:--as-needed)
endfunction()

# godwit_add_test(NAME SOURCES ... DEPENDS ...) defines the GoogleTest program tests/NAME_test.
# The unit_tests target builds it; the default target does not.
add_custom_target(unit_tests)
function(godwit_add_test name)
  if(NOT GODWIT_BUILD_TESTS)
    return()
  endif()
  godwit_add_executable(${name}_test ${ARGN})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES
    EXCLUDE_FROM_ALL ON RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(unit_tests ${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()

# godwit_add_fuzzer(NAME SOURCES ... DEPENDS ...) defines the libFuzzer program fuzzers/NAME_fuzzer,
# which the fuzzers target builds. Other presets only compile it, as part of unit_tests.
add_custom_target(fuzzers)
function(godwit_add_fuzzer name)
  if(GODWIT_BUILD_FUZZERS)
    set(target ${name}_fuzzer)
    godwit_add_executable(${target} ${ARGN})
    target_link_options(${target} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${target})
  else()
    set(target godwit_${name}_fuzzer)
    godwit_add_library(${name}_fuzzer ${ARGN})
    add_dependencies(unit_tests ${target})
  endif()
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_target_properties(${target} PROPERTIES
    EXCLUDE_FROM_ALL ON RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
endfunction()

# godwit_add_proto(NAME [IMPORT ...]) compiles proto/godwit/proto/NAME.proto to godwit::NAME_proto.
# The generated_sources target only runs protoc.
add_custom_target(generated_sources)
function(godwit_add_proto name)
  set(source ${PROJECT_SOURCE_DIR}/proto/godwit/proto/${name}.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  set(output_stem ${output_directory}/godwit/proto/${name}.pb)
  file(MAKE_DIRECTORY ${output_directory})
  add_custom_command(
    OUTPUT ${output_stem}.cc ${output_stem}.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/proto --cpp_out ${output_directory} ${source}
    DEPENDS ${source})
  add_custom_target(godwit_${name}_proto_sources DEPENDS ${output_stem}.cc)
  add_dependencies(generated_sources godwit_${name}_proto_sources)
  add_library(godwit_${name}_proto STATIC ${output_stem}.cc)
  add_library(godwit::${name}_proto ALIAS godwit_${name}_proto)
  target_include_directories(godwit_${name}_proto SYSTEM PUBLIC
    $<BUILD_INTERFACE:${output_directory}>)
  godwit_use_precompiled_header(godwit_${name}_proto)
  list(TRANSFORM ARGN REPLACE "(.+)" "godwit::\\1_proto" OUTPUT_VARIABLE imports)
  target_link_libraries(godwit_${name}_proto PUBLIC protobuf::libprotobuf ${imports})
endfunction()
