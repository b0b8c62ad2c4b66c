// A wiki on itty-router, which renders Markdown with marked.

import { AutoRouter, html } from "itty-router";
import { marked } from "marked";

/** @param {string} topic */
const article = (topic) =>
  Array.from(
    { length: 6 },
    (_, step) => `## ${topic}, step ${step}

Fill the kettle with *cold* water, and see [the manual](/pages/manual#${step}) if it is **new**.

- Use \`${step * 250} ml\`
- Wait until it clicks

| Tea | °C |
|---|---|
| Green | ${70 + step} |
`,
  ).join("\n");

export default AutoRouter()
  .get("/pages/:topic", ({ topic }) => html(marked(article(topic))))
  .get("/pages/:topic/outline", ({ topic }) => marked.lexer(article(topic)).flatMap((it) => (it.type === "heading" ? it.text : [])))
  .post("/preview", async (request) => html(marked(await request.text())));
