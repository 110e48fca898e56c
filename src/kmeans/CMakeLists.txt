nearjoin_layer(kmeans nearjoin_base hwy::hwy)
