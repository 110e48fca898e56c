"""Records what clients and readers see while nodes fail, and checks each promise against that record."""
