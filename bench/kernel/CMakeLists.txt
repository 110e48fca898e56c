find_package(CLI11 REQUIRED)
add_executable(kernel_bench main.cc peak.cc)
target_include_directories(kernel_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(kernel_bench PRIVATE nearjoin_kernel nearjoin_table CLI11::CLI11)
target_compile_definitions(kernel_bench PRIVATE $<TARGET_PROPERTY:nearjoin_kernel,COMPILE_DEFINITIONS>)

add_executable(share_bench share.cc)
target_include_directories(share_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(share_bench PRIVATE nearjoin_cli)

add_executable(route_bench route.cc)
target_link_libraries(route_bench PRIVATE nearjoin_ivf)

add_executable(sieve_bench sieve.cc)
target_include_directories(sieve_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(sieve_bench PRIVATE nearjoin_kernel nearjoin_table CLI11::CLI11)
add_executable(count_bench count.cc)
target_link_libraries(count_bench PRIVATE nearjoin_tools CLI11::CLI11)
