nearjoin_layer(store nearjoin_base)
