// A chat with rooms. The service runs only while it takes a message: its node holds the connections.

import { publish, subscribe } from "torpor:channels";

/** @typedef {{ room: string, name: string }} Member */

/** The room in `/rooms/ROOM`. @param {Request} request */
function roomOf(request) {
  return /^\/rooms\/([\w-]{1,40})$/.exec(new URL(request.url).pathname)?.[1];
}

/** @param {Member} member @param {"joined" | "said" | "left"} kind */
function tell({ room, name }, kind, text = "") {
  return publish(room, JSON.stringify({ name, kind, text }));
}

/** @type {Service<Member>} */
export default {
  // A plain request listens to the room, as an event stream.
  fetch(request) {
    const room = roomOf(request);
    return room ? subscribe(room) : new Response("There is no such room.\n", { status: 404 });
  },

  websocket: {
    async open(socket, request) {
      const [room, name] = [roomOf(request), new URL(request.url).searchParams.get("name")];
      if (!room || !name || name.length > 40) {
        return new Response("Ask for /rooms/ROOM?name=NAME.\n", { status: 400 });
      }
      socket.attachment = { room, name };
      socket.subscribe(room);
      await tell(socket.attachment, "joined");
    },

    async message(socket, data) {
      if (typeof data !== "string" || data.length > 2000) {
        return socket.close(1009, "a message is text of up to 2,000 characters");
      }
      await tell(socket.attachment, "said", data);
    },

    async close(socket) {
      await tell(socket.attachment, "left");
    },
  },
};
