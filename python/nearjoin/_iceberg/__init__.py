"""Iceberg tables in place: PyIceberg plans and commits, and the program reads and writes the rows."""
