nearjoin_layer(job nearjoin_planner)
