const { ClientRequest, clientFor } = require("internal/http-client");
const { Server } = require("internal/http-server");
const { OutgoingMessage, validateHeaderName, validateHeaderValue } = require("_http_outgoing");
const { STATUS_CODES, ServerResponse } = require("_http_server");

export = {
  ...clientFor("http:"),
  ClientRequest,
  IncomingMessage: require("_http_incoming").IncomingMessage,
  METHODS: engine.native.packed("fact:methods"),
  OutgoingMessage,
  STATUS_CODES,
  Server,
  ServerResponse,
  createServer: (...given: unknown[]) => new Server(...given),
  validateHeaderName,
  validateHeaderValue,
};
