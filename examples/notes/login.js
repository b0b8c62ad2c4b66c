// Stands in for a login service. For each algorithm it prints a new public key, and a token that the key accepts.

import { exportJWK, generateKeyPair, SignJWT } from "jose";

for (const alg of ["ES256", "RS256", "EdDSA"]) {
  const { privateKey, publicKey } = await generateKeyPair(alg);
  const token = await new SignJWT().setProtectedHeader({ alg }).setExpirationTime("1 day").sign(privateKey);
  console.log(JSON.stringify(await exportJWK(publicKey)), token);
}
