nearjoin_layer(cluster nearjoin_job)

if(NEARJOIN_TESTS)
  find_package(CLI11 REQUIRED)
  add_executable(leader_bench ${PROJECT_SOURCE_DIR}/bench/leader.cc)
  target_include_directories(leader_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(leader_bench PRIVATE nearjoin_cluster CLI11::CLI11)
endif()
