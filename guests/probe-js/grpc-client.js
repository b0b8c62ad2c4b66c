// Usage: node grpc-client.js ADDRESS HOST
// Makes a unary and a two-way call to a service that echoes, and prints what each gets.

import { Client, credentials } from "@grpc/grpc-js";

const [address, host] = process.argv.slice(2);
const options = { "grpc.default_authority": host, "grpc.enable_http_proxy": 0 };
const client = new Client(address, credentials.createInsecure(), options);
const encode = (/** @type {string} */ text) => Buffer.from(text);

client.makeUnaryRequest("/test.Echo/Once", encode, String, "one", (error, answer) => {
  console.log(`unary: ${error ?? answer}`);
  const call = client.makeBidiStreamRequest("/test.Echo/Each", encode, String);
  call.on("data", (word) => {
    console.log(`stream: ${word}`);
    if (word === "two") call.write("three");
    else call.end();
  });
  call.on("status", ({ code }) => {
    console.log(`status: ${code}`);
    client.close();
  });
  call.write("two");
});
