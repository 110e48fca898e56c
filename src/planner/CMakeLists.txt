nearjoin_layer(planner nearjoin_work)
