nearjoin_layer(planner nearjoin_join)
