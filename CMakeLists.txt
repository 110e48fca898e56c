cmake_minimum_required(VERSION 3.28)
project(nearjoin VERSION 0.4.0 LANGUAGES C CXX)

option(NEARJOIN_TESTS "Build the tests and benchmarks" ON)
set(NEARJOIN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_LINKER_TYPE LLD)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Without contraction, a score has the same bits on CPUs with and without fused multiply-add.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off -gline-tables-only)
# ccache can reuse a precompiled header only if it holds no times.
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
add_link_options(LINKER:--as-needed)
if(NEARJOIN_SANITIZE)
  add_compile_options(-fsanitize=${NEARJOIN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${NEARJOIN_SANITIZE})
  # Otherwise Abseil's hash tables change their layout, and no longer match its prebuilt library.
  add_compile_definitions(NDEBUG_SANITIZER)
endif()

# Otherwise a later package caches this, and the next configuration adds -pthread and rebuilds everything.
set(THREADS_HAVE_PTHREAD_ARG FALSE)
find_package(Arrow REQUIRED)
find_package(ArrowCompute REQUIRED)
find_package(Parquet REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(hwy REQUIRED)
if(NEARJOIN_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

include(cmake/layer.cmake)

# In dependency order: a layer may use only those before it.
foreach(layer base net store delta table kmeans kernel ivf plan exchange partition index join work planner job cluster node monitor tools cli)
  add_subdirectory(src/${layer})
endforeach()
if(NEARJOIN_TESTS)
  add_subdirectory(bench/kernel)
  # The simulator runs each cluster on one thread, and on stacks that ThreadSanitizer cannot follow.
  if(NOT NEARJOIN_SANITIZE MATCHES thread)
    add_subdirectory(tests/sim)
    add_subdirectory(tests/search)
  endif()
endif()
