find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(main|.*_test)\\.cc$")
add_library(nearjoin_sim STATIC ${sources})
target_include_directories(nearjoin_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(nearjoin_sim PUBLIC nearjoin_cluster)
# The functions of std::filesystem that links.cc stands in for.
foreach(name 6status 14symlink_status 12read_symlink 16weakly_canonical)
  target_link_options(nearjoin_sim INTERFACE
                      LINKER:--wrap=_ZNSt10filesystem${name}ERKNS_7__cxx114pathERSt10error_code)
endforeach()
target_precompile_headers(nearjoin_sim REUSE_FROM library_headers)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE nearjoin_sim CLI11::CLI11)

add_executable(sim_test sim_test.cc retries_test.cc)
target_link_libraries(sim_test PRIVATE nearjoin_sim GTest::gmock_main)
add_test(NAME sim COMMAND sim_test)

# The scenarios of the coordinator run in this world too.
target_link_libraries(cluster_test PRIVATE nearjoin_sim)
