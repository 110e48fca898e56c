nearjoin_layer(tools nearjoin_job)
