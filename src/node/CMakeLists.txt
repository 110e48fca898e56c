find_library(UV_LIBRARY uv REQUIRED)
nearjoin_layer(node nearjoin_net ${UV_LIBRARY})
