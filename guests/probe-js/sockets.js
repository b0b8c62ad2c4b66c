// Uses all that the `websocket` handlers and `torpor:channels` offer.

import { publish } from "torpor:channels";

/** @type {Service<{ count: number, note: string } | undefined>} */
export default {
  fetch: () => new Response("plain"),

  websocket: {
    open(socket, request) {
      socket.protocol = request.headers.get("sec-websocket-protocol")?.split(",").at(-1)?.trim() ?? "";
      socket.attachment = { count: 0, note: " né\n😀 " };
      socket.subscribe("né/ü ?");
      socket.send("welcome");
    },

    async message(socket, data) {
      if (typeof data !== "string") {
        return socket.send(data.reverse());
      }
      if (data === "count" && socket.attachment) {
        socket.send(`${++socket.attachment.count}${socket.attachment.note}`);
      } else if (data === "burst") {
        Array.from({ length: 30 }, (_, number) => publish("né/ü ?", `${number}`));
      } else if (data === "large") {
        await publish("a", "x".repeat(200_000)).catch((error) => socket.send(error.code));
      } else if (data === "bye") {
        socket.close(4002, "as you wish");
      } else {
        throw new Error(`${data} is no command`);
      }
    },

    close(socket, { code, reason }) {
      console.log(`closed after ${socket.attachment?.count} with ${code} ${reason}`);
    },
  },
};
