// A service on GRIP's public library, as it would be written for Pushpin or Fastly Fanout.

import { encodeWebSocketEvents, getWebSocketContextFromReq, GripInstruct, isWsOverHttp, Publisher, WebSocketMessageFormat } from "@fanoutio/grip";

const publisher = new Publisher({ control_uri: "http://channels.self.torpor.internal/" });

/** @type {Service} */
export default {
  async fetch(request) {
    if (!(await publisher.validateGripSig(request.headers.get("grip-sig"))).isProxied) {
      return new Response("no proxy", { status: 500 });
    }
    if (!isWsOverHttp(request)) {
      const hold = new GripInstruct("room");
      hold.setHoldStream();
      hold.setKeepAlive(": alive\n\n", 1);
      return new Response(": held\n\n", { headers: { ...hold.toHeaders(), "content-type": "text/event-stream" } });
    }
    const socket = await getWebSocketContextFromReq(request);
    if (socket.isOpening()) {
      socket.accept();
      socket.subscribe("room");
      socket.meta.name = "ann";
    }
    while (socket.canRecv()) {
      const text = socket.recv();
      if (text === null) {
        socket.close();
        break;
      }
      await publisher.publishFormats("room", new WebSocketMessageFormat(`${socket.meta.name}: ${text}`));
      await publisher.publishHttpStream("room", `data: ${text}\n\n`);
    }
    const body = /** @type {Uint8Array<ArrayBuffer>} */ (encodeWebSocketEvents(socket.getOutgoingEvents()));
    return new Response(body, { headers: socket.toHeaders() });
  },
};
