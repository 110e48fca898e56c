find_package(roaring REQUIRED)
nearjoin_layer(delta nearjoin_store absl::strings nlohmann_json::nlohmann_json Parquet::parquet_shared roaring::roaring)
