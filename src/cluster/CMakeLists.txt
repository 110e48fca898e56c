nearjoin_layer(cluster nearjoin_job)
