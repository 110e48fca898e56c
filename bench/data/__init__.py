"""The data sets: generated ones and real embeddings."""
