nearjoin_layer(kmeans nearjoin_base hwy::hwy hwy::hwy_contrib)

# Clang's generic tuning splits the one instruction that multiplies and adds integer pairs into two.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(lattice.cc rough_panel.cc PROPERTIES COMPILE_OPTIONS -mtune=znver4 SKIP_PRECOMPILE_HEADERS ON)
endif()
