nearjoin_layer(join nearjoin_plan nearjoin_ivf)
