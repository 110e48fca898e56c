"""One job on real machines, with a command for each step on one of them. See bench/README.md."""
