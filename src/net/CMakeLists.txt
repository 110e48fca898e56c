find_package(OpenSSL REQUIRED)
nearjoin_layer(net nearjoin_cluster OpenSSL::SSL)
