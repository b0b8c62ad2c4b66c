# `formData()` threw for a part in `quoted-printable`

**Found by** a tester of the fixes for JavaScript. It was a regression of the fix for multipart bodies.

**Cause.** That fix allowed only four values of `Content-Transfer-Encoding`.

**Fix.** Only base64 is undone, and any other part is given as it is. We first decoded `quoted-printable`, having seen Node 20 throw for another reason. Node 24 gives the bytes as they are.

**Test.** A case in `guests/web-cases/cases/messages.txt`.
