nearjoin_layer(exchange nearjoin_store nearjoin_table hwy::hwy_contrib)
