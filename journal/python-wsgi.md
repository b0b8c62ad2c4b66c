# WSGI and HTTP clients in Python

**The problem.** The template gave raw bindings of `wasi:http`. No framework ran on them, and no HTTP client worked, as a guest has no sockets and no `ssl`.

| Question | Chosen | Not chosen |
|---|---|---|
| The server | Our own, for one call | `wsgiref`'s handler. It rejects `Connection`, which apps set for events, and swallows an error in mid-body, after which half a body would pass for whole. |
| The client | Replacing the step that sends, in `urllib.request` and in `requests`. Both get a real `http.client.HTTPResponse`, so redirects, cookies and codings stay theirs. | An API of our own, which no package would use. A fake socket, which `urllib3` would not use for HTTPS. |
| When are they adapted? | Once they have loaded, also inside a call | Importing them for every app, which would grow every image |

**What one app with all of it showed.** Flask, `requests` and `pg8000` each had a test, and two faults lay between them.

- With `import requests`, every TCP connection trapped with "7 is no handle". `urllib3` binds a socket as it loads, to probe for IPv6. The C library then kept the build's handle to the network, and the snapshot kept it too.
  `sockets.py` now refuses sockets to top-level code. Letting the host take any number for that handle would have mended only guests that run directly.
- An upload over 500 KB got a 500, as Werkzeug moves it to a temporary file. `SpooledTemporaryFile` now stays in memory, which the call's limit bounds.

**What is left.** Images are large: 6.9 MB of disk for an app on Jinja2, and 11.9 MB on Flask. Their cold calls took 15 to 23 and 75 to 97 ms.
