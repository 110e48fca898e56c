find_package(CLI11 REQUIRED)
find_package(utf8proc REQUIRED)
nearjoin_layer(cli nearjoin_monitor nearjoin_tools CLI11::CLI11 utf8proc::utf8proc)

add_executable(nearjoin main.cc)
target_link_libraries(nearjoin PRIVATE nearjoin_cli)
target_compile_definitions(nearjoin PRIVATE NEARJOIN_VERSION="${PROJECT_VERSION}")

include(${PROJECT_SOURCE_DIR}/cmake/install.cmake)
