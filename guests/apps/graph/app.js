// A library's catalogue, in GraphQL.

import { buildSchema, graphql } from "graphql";

const schema = buildSchema(`
  type Author { name: String!, books: [Book!]! }
  type Book { id: ID!, title: String!, year: Int!, author: Author! }
  type Query { book(id: ID!): Book, books(since: Int = 0, first: Int = 5): [Book!]! }
`);

/** @type {{ id: number, title: string, year: number, author: object }[]} */
const books = Array.from({ length: 120 }, (_, id) => ({
  id,
  title: `Volume ${id}`,
  year: 1900 + id,
  author: { name: `Author ${id % 40}`, books: () => books.filter((it) => it.id % 40 === id % 40) },
}));

const rootValue = {
  book: (/** @type {{ id: string }} */ { id }) => books[Number(id)],
  books: (/** @type {{ since: number, first: number }} */ { since, first }) => books.filter((it) => it.year >= since).slice(0, first),
};

export default {
  /** @param {Request} request */
  async fetch(request) {
    return Response.json(await graphql({ schema, rootValue, source: await request.text() }));
  },
};
