# Bugs

Each file tells how one bug showed, its cause and its fix. A file that says **Open** has no fix yet.

An *independent audit* is a check by a model that had not written that code. It read the code and the manual, and tested the product as a client.
