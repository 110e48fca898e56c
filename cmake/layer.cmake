# nearjoin_precompiled(NAME HEADER...) parses the headers once, for the targets that reuse NAME.
function(nearjoin_precompiled name)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE spdlog::spdlog Arrow::arrow_shared protobuf::libprotobuf)
  target_precompile_headers(${name} PRIVATE ${ARGN})
endfunction()

# Most files need these, and parsing them takes longer than compiling a typical file.
set(common_headers
  <arrow/array.h> <arrow/builder.h> <arrow/record_batch.h> <arrow/scalar.h> <arrow/table.h>
  <google/protobuf/extension_set.h> <google/protobuf/generated_message_tctable_decl.h> <google/protobuf/map_field.h>
  <spdlog/spdlog.h> <algorithm> <chrono> <cmath> <deque> <filesystem> <format> <functional> <map> <numeric> <random>
  <ranges> <set> <span> <thread>)
nearjoin_precompiled(library_headers ${common_headers})
if(NEARJOIN_TESTS)
  nearjoin_precompiled(test_headers ${common_headers} <gmock/gmock.h>)
  target_link_libraries(test_headers PRIVATE GTest::gmock_main)
endif()

# nearjoin_layer(NAME DEPENDENCY...) builds src/NAME as the library nearjoin_NAME, and tests/NAME as NAME_test.
function(nearjoin_layer name)
  set(target nearjoin_${name})
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h *.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${target} STATIC ${sources})
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PUBLIC ${generated})
  target_link_libraries(${target} PUBLIC ${ARGN})
  target_precompile_headers(${target} REUSE_FROM library_headers)

  list(FILTER sources INCLUDE REGEX "\\.proto$")
  if(sources)
    file(MAKE_DIRECTORY ${generated})
    foreach(schema ${sources})
      cmake_path(GET schema STEM stem)
      set(outputs ${generated}/${name}/${stem}.pb.cc ${generated}/${name}/${stem}.pb.h)
      add_custom_command(
        OUTPUT ${outputs}
        COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${schema}
        DEPENDS ${schema})
      target_sources(${target} PRIVATE ${outputs})
    endforeach()
    target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  endif()

  file(GLOB_RECURSE tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cc)
  if(NEARJOIN_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE ${target} GTest::gmock_main)
    target_precompile_headers(${name}_test REUSE_FROM test_headers)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
