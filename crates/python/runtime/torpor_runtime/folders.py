"""The top folders of the archives, as in `engine/src/format.rs`."""

PROJECT, FRAMEWORK, PACKAGES = "/app", "/framework", "/packages"
