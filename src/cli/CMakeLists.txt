find_package(CLI11 REQUIRED)
find_package(utf8proc REQUIRED)
nearjoin_layer(cli nearjoin_monitor nearjoin_tools absl::failure_signal_handler absl::time CLI11::CLI11 utf8proc::utf8proc)
target_compile_definitions(nearjoin_cli PUBLIC CLI11_COMPILE)

add_executable(nearjoin main.cc)
# The loader looks for each symbol in one library after another, and this one has the most that are asked for.
target_link_libraries(nearjoin PRIVATE stdc++ nearjoin_cli)
target_compile_definitions(nearjoin PRIVATE NEARJOIN_VERSION="${PROJECT_VERSION}")

include(${PROJECT_SOURCE_DIR}/cmake/install.cmake)
