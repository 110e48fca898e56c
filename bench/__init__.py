"""Benchmarks of whole processes, Parquet to Parquet. See bench/README.md."""
