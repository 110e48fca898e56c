find_package(OpenSSL REQUIRED)
nearjoin_layer(net nearjoin_base spdlog::spdlog OpenSSL::SSL)
