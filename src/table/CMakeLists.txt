nearjoin_layer(table nearjoin_delta Parquet::parquet_shared nlohmann_json::nlohmann_json)
