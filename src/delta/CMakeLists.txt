nearjoin_layer(delta nearjoin_store nlohmann_json::nlohmann_json Parquet::parquet_shared)
