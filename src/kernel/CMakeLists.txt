find_package(Eigen3 REQUIRED NO_MODULE)
nearjoin_layer(kernel nearjoin_kmeans hwy::hwy hwy::hwy_contrib)
target_link_libraries(nearjoin_kernel PRIVATE Eigen3::Eigen)

# Only the targets of target.h are compiled: two for x86, and the platform's baseline.
target_compile_definitions(nearjoin_kernel PRIVATE
  "HWY_DISABLED_TARGETS=(~(HWY_AVX3|HWY_AVX2|HWY_SSE2|HWY_NEON_WITHOUT_AES|HWY_EMU128|HWY_SCALAR))")
# No code here reads errno, and without it a square root is one instruction.
target_compile_options(nearjoin_kernel PRIVATE -fno-math-errno)
set_target_properties(nearjoin_kernel PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
