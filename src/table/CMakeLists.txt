nearjoin_layer(table nearjoin_delta Parquet::parquet_shared absl::strings nlohmann_json::nlohmann_json)
