# All targets share one precompiled header.
if(GODWIT_PRECOMPILE_HEADERS)
  add_library(godwit_precompiled_header OBJECT cmake/precompiled_header.cc)
  target_precompile_headers(godwit_precompiled_header PRIVATE cmake/precompiled_header.h)
  target_link_libraries(godwit_precompiled_header PRIVATE
    absl::any_invocable absl::btree Boost::headers protobuf::libprotobuf spdlog::spdlog tl::expected)
  # With timestamps in it, ccache could not reuse the objects that depend on it.
  target_compile_options(godwit_precompiled_header PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
  # Every program links godwit_base, which is defined later.
  cmake_language(DEFER CALL
    target_sources godwit_base PRIVATE $<TARGET_OBJECTS:godwit_precompiled_header>)
endif()

function(godwit_use_precompiled_header target)
  if(GODWIT_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} REUSE_FROM godwit_precompiled_header)
  endif()
endfunction()
