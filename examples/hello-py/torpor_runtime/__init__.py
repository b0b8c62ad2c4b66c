"""What stands between a Python app and WASI. A project need not change these files."""
