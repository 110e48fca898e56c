nearjoin_layer(node nearjoin_cluster nearjoin_net ${UV_LIBRARY})

if(NEARJOIN_TESTS)
  foreach(bench transport exchange)
    add_executable(${bench}_bench ${PROJECT_SOURCE_DIR}/bench/${bench}.cc)
    target_link_libraries(${bench}_bench PRIVATE nearjoin_node)
  endforeach()
endif()
