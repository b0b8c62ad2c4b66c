// Passes on the words of a language model as they come. The query is the address of its API.

import OpenAI from "openai";

/** @param {string} baseURL */
async function answer(baseURL) {
  const model = new OpenAI({ baseURL, apiKey: "none", maxRetries: 0 });
  const chunks = await model.chat.completions.create({
    model: "mock",
    messages: [{ role: "user", content: "Hello" }],
    stream: true,
  });
  const words = new ReadableStream({
    async start(controller) {
      for await (const chunk of chunks) {
        controller.enqueue(new TextEncoder().encode(chunk.choices[0].delta.content ?? ""));
      }
      controller.close();
    },
  });
  return new Response(words);
}

addEventListener("fetch", (event) => {
  const fetched = /** @type {FetchEvent} */ (event);
  fetched.respondWith(answer(new URL(fetched.request.url).search.slice(1)));
});
