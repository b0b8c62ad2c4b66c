// Usage: node ws-client.js ADDRESS HOST
// Says one thing to the service of grip.js with the package `ws`, and prints what comes back.

import { WebSocket } from "ws";

const [address, host] = process.argv.slice(2);
const socket = new WebSocket(`ws://${address}/`, { headers: { host } });
socket.on("open", () => socket.send("hello"));
socket.on("message", (data) => {
  console.log(String(data));
  socket.close(1000);
});
socket.on("close", (code) => console.log(code));
