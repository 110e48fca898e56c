find_package(httplib REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(zstd REQUIRED)
nearjoin_layer(monitor nearjoin_node prometheus-cpp::core)
target_link_libraries(nearjoin_monitor PRIVATE httplib::httplib anl)
# Idle connections wait in the backlog. The kernel cuts this to its own limit.
target_compile_definitions(nearjoin_monitor PRIVATE CPPHTTPLIB_LISTEN_BACKLOG=65535)
set_source_files_properties(page_server.cc PROPERTIES COMPILE_OPTIONS -Wno-c23-extensions)
