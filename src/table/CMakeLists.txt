find_package(ZLIB REQUIRED)
nearjoin_layer(table nearjoin_delta ArrowCompute::arrow_compute_shared Parquet::parquet_shared absl::strings nlohmann_json::nlohmann_json ZLIB::ZLIB)
