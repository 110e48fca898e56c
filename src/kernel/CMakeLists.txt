nearjoin_layer(kernel nearjoin_kmeans hwy::hwy)
