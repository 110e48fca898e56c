nearjoin_layer(ivf nearjoin_kmeans nearjoin_kernel hwy::hwy_contrib)
