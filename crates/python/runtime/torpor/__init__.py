"""What Torpor offers a Python service beside the standard library."""
