nearjoin_layer(table nearjoin_delta)
