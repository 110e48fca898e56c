# Takes the build environment's path out of the installed files. They would load libraries, settings and
# certificates from there, and once that folder is deleted, as pip does, another user could make it anew.

# The environment's compiler adds its own folder to the search path.
file(RPATH_SET FILE "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/bin/nearjoin" NEW_RPATH "$ORIGIN/../lib")

# Paths within a binary file must keep their length, and nobody can make a folder in /proc.
string(REGEX REPLACE "." "-" filler "${environment}")
string(LENGTH "${environment}" length)
string(SUBSTRING "/proc/${filler}" 0 ${length} nowhere)
string(REGEX REPLACE "[][.*^$|\\]" "\\\\\\0" pattern "${environment}")
foreach(file IN LISTS CMAKE_INSTALL_MANIFEST_FILES)
  string(PREPEND file "$ENV{DESTDIR}")
  if(file MATCHES "/(bin|lib)/[^/]+$" AND NOT IS_SYMLINK "${file}")
    execute_process(COMMAND env LC_ALL=C sed -i "s|${pattern}/|${nowhere}/|g" "${file}"
                    COMMAND_ERROR_IS_FATAL ANY)
  endif()
endforeach()
