"""One module for each suite, with a `run(settings)` that returns its table."""
