# A new source file made everything compile again

**Found by** developers, whose builds missed the compiler's cache.

**How it showed.** The second run of CMake in a build folder added `-pthread` to the compiler's flags, which cost an hour of one core.

**Cause.** The first package that asks for threads makes their target without that flag. The AWS SDK's packages ask later and prefer the flag, which CMake
caches. The next run then makes the target with it.

**Fix.** `CMakeLists.txt` settles `THREADS_HAVE_PTHREAD_ARG` before it looks for any package. The program is linked as before.

**Test.** `test_a_second_configuration_changes_no_flag`.
