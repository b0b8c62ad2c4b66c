# Bugs

Each file tells how one bug showed, its cause and its fix. What a file calls **Open** or **Left** had no fix when it was written. The [known issues](../../README.md#known-issues) are those that are open now.

An *independent audit* is a check by a model that had not written that code. It read the code and the manual, and tested the product as a client.
