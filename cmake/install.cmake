# Installs a folder that can be moved to any Linux machine with glibc 2.28 or later: the program, every
# library that it loads but glibc's own, and the certificate authorities that HTTPS needs.

# The libraries from conda-forge already look for each other in their own folder.
set_target_properties(nearjoin PROPERTIES INSTALL_RPATH "$ORIGIN/../lib")
# An RPATH, unlike a RUNPATH, wins over a machine's LD_LIBRARY_PATH.
target_link_options(nearjoin PRIVATE LINKER:--disable-new-dtags)

cmake_path(GET OPENSSL_INCLUDE_DIR PARENT_PATH environment)
install(CODE "cmake_policy(SET CMP0207 NEW)")
install(TARGETS nearjoin
  RUNTIME_DEPENDENCIES
    DIRECTORIES ${environment}/lib
    PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(anl|c|dl|m|pthread|resolv|rt|util)\\.so"
  RUNTIME DESTINATION bin
  LIBRARY DESTINATION lib)
install(FILES ${environment}/ssl/cacert.pem DESTINATION share/nearjoin)
install(CODE "set(environment [==[${environment}]==])")
install(SCRIPT ${CMAKE_CURRENT_LIST_DIR}/forget_environment.cmake)
